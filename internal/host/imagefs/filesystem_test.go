package imagefs

import (
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

// Concurrent mounts compete for the processors, which delays the replies to FUSE_INIT.
func TestNewMountAcceptsNotifications(t *testing.T) {
	const workerCount, mountsPerWorker = 8, 25
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range mountsPerWorker {
				fileSystem, err := Mount(Config{Directory: t.TempDir()})
				if !assert.NoError(t, err) {
					return
				}
				fileSystem.notifier.run(func(device notifyDevice) { err = device.invalidateEntry(fuse.FUSE_ROOT_ID, "absent") })
				assert.ErrorIs(t, err, unix.ENOENT, "EINVAL means that the connection is not initialized")
				assert.NoError(t, fileSystem.Close())
			}
		})
	}
	workers.Wait()
}
