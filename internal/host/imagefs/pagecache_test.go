package imagefs

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
)

// A kernel without the fix for CVE-2024-44947 exposes stale memory in the rest of a partial page.
func TestStoreNotificationsHoldOnlyWholePages(t *testing.T) {
	for _, fileSize := range []int{1, manifest.PageSize - 1, manifest.PageSize, manifest.PageSize + 1, 3*manifest.PageSize + 123} {
		snapshot := manifesttest.Build(t, manifesttest.WriteFiles(t, map[string][]byte{"file": manifesttest.GenerateBytes(1, fileSize)}))
		volume := &Volume{fileSystem: &FileSystem{directory: t.TempDir()}, manifest: snapshot.Manifest}
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK, 0)
		require.NoError(t, err)
		volume.storeRun(notifyDevice(descriptors[0]), snapshot.ListPages(t, "file", 0)[0], make([]byte, 4*manifest.PageSize))
		require.NoError(t, unix.Close(descriptors[0]))

		storedBytes, message := 0, make([]byte, 5*manifest.PageSize)
		for length, _ := unix.Read(descriptors[1], message); length > 0; length, _ = unix.Read(descriptors[1], message) {
			storedBytes += int(binary.LittleEndian.Uint32(message[outHeaderSize+16:])) // fuse_notify_store_out's size
		}
		require.NoError(t, unix.Close(descriptors[1]))
		require.Equal(t, fileSize/manifest.PageSize*manifest.PageSize, storedBytes, "file of %d bytes", fileSize)
	}
}
