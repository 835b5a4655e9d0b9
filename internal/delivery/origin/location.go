package origin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

// diskLocation is the location of an origin without a URL.
const diskLocation = "the stores' disks"

// checkLocation refuses a URL that would hide the chunks which the data directory has used. A directory that has
// used both kinds of origin, as earlier releases allowed, is left to the audit.
func checkLocation(config Config) error {
	replicaPath, recordPath := filepath.Join(config.DataDirectory, replicaDirectoryName), filepath.Join(config.DataDirectory, checkedBucketFile)
	record, recordErr := os.ReadFile(recordPath)
	const remedy = "To move the chunks, take a backup and restore it with the new value"
	switch hasChunks := chunklog.HasSegments(replicaPath); {
	case config.URL != "" && hasChunks && os.IsNotExist(recordErr):
		return fmt.Errorf("--origin names a bucket, but this store keeps its chunks in %s. %s; to give them up, delete that directory", replicaPath, remedy)
	case config.URL == "" && !hasChunks && recordErr == nil:
		return fmt.Errorf("--origin is empty, but this store has used the bucket %s. %s; to give them up, delete %s", strings.TrimSpace(string(record)), remedy, recordPath)
	}
	return nil
}
