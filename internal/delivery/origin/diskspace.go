package origin

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// checkDiskSpace refuses byteCount bytes of new chunks if they would take the space that invocations need.
func checkDiskSpace(config Config, byteCount int64, isRecovery bool) error {
	if config.GetReservedBytes == nil {
		return nil
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(config.DataDirectory, &stat); err != nil {
		return fmt.Errorf("read the free space of %q: %w", config.DataDirectory, err)
	}
	if reservedBytes := config.GetReservedBytes(isRecovery); int64(stat.Bavail)*stat.Frsize-byteCount < reservedBytes {
		return refusalError{fmt.Errorf("the disk of store %s has no room for new chunks, as it keeps %s free for invocations; add space, or delete functions and wait up to 3 hours for their collection",
			config.Endpoint.Name(), humanize.IBytes(uint64(reservedBytes)))}
	}
	return nil
}
