package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/burst-runtime/burst/internal/durable"
)

// A restored cluster gets its ID at its first start. Until then, each store's restore has an owner object of its own,
// so that no other cluster collects its chunks.
const (
	restoreOwnerPrefix = "restore-"
	// RestoreOwnerFile, in the data directory, holds the name of that object for as long as the object may exist.
	RestoreOwnerFile = "restore-owner"
)

func isRestoreOwner(owner string) bool { return strings.HasPrefix(owner, restoreOwnerPrefix) }

// readRestoreOwner returns an empty string if dataDirectory names no owner.
func readRestoreOwner(dataDirectory string) (string, error) {
	content, err := os.ReadFile(filepath.Join(dataDirectory, RestoreOwnerFile))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !isRestoreOwner(string(content)) {
		return "", nil
	}
	return string(content), err
}

// addRestoreOwner reuses the owner of an interrupted restore into dataDirectory.
func (b *bucket) addRestoreOwner(ctx context.Context, dataDirectory string) error {
	owner, err := readRestoreOwner(dataDirectory)
	if err == nil && owner == "" {
		owner = restoreOwnerPrefix + rand.Text()
		err = durable.WriteFile(filepath.Join(dataDirectory, RestoreOwnerFile), []byte(owner), 0o600)
	}
	if err != nil {
		return err
	}
	return b.putObject(ctx, b.getOwnerPrefix()+owner, nil)
}

// removeRestoreOwner deletes the owner object of the restore into dataDirectory, if there is one.
func (b *bucket) removeRestoreOwner(ctx context.Context, dataDirectory string) error {
	owner, _ := readRestoreOwner(dataDirectory) // After a read error the object stays, and the status names it.
	if owner == "" {
		return nil
	}
	if err := b.client.RemoveObject(ctx, b.name, b.getOwnerPrefix()+owner, minio.RemoveObjectOptions{}); err != nil {
		return fmt.Errorf("delete %s, which prevents collection: %w", b.formatOwnerURL(owner), err)
	}
	return os.RemoveAll(filepath.Join(dataDirectory, RestoreOwnerFile))
}
