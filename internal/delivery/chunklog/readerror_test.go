package chunklog

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// sectorFile fails every read of a byte at or after badOffset.
type sectorFile struct {
	*os.File
	badOffset int64
}

func (f sectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) > f.badOffset {
		return 0, &os.PathError{Op: "read", Path: f.Name(), Err: unix.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestBadSectorHidesOnlyTheRestOfItsSegment(t *testing.T) {
	for _, hasIndexFiles := range []bool{false, true} {
		directory := t.TempDir()
		log, err := open(directory, 1<<20, hasIndexFiles)
		require.NoError(t, err)
		firstHash, first := chunk.Encode([]byte("first"))
		secondHash, second := chunk.Encode([]byte("second"))
		require.NoError(t, log.Append(firstHash, first, 0))
		require.NoError(t, log.Append(secondHash, second, 0))
		require.NoError(t, log.Close())

		log = &Log{directory: directory, hasIndexFiles: hasIndexFiles, index: map[chunk.Hash]location{}}
		loaded, err := log.openSegment(1)
		require.NoError(t, err)
		require.NoError(t, log.indexSegment(loaded, sectorFile{loaded.file, int64(RecordOverhead + len(first))}))
		require.True(t, log.Has(firstHash))
		require.False(t, log.Has(secondHash))
		require.True(t, log.ListSegments()[0].HasIOError)
		require.NoError(t, log.Close())

		log, err = open(directory, 1<<20, hasIndexFiles)
		require.NoError(t, err)
		require.True(t, log.Has(secondHash), "an error that has passed hides nothing")
		require.NoError(t, log.Close())
	}
}

// A page that is clean but not on the disk, as after a failed write-back, must not pass a verification.
func TestOpenIndexedDropsCachedPages(t *testing.T) {
	directory := t.TempDir()
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &stat))
	if stat.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs has no copy other than its cached pages")
	}
	const byteCount = 32 << 20
	path := filepath.Join(directory, "0000000000000001"+segmentSuffix)
	require.NoError(t, os.WriteFile(path, make([]byte, byteCount), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())

	log, err := OpenIndexed(directory, byteCount)
	require.NoError(t, err)
	defer log.Close()
	mapping, err := unix.Mmap(int(file.Fd()), byteCount/2, byteCount/2, unix.PROT_READ, unix.MAP_SHARED) // beyond the scan's readahead
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	residency := make([]byte, len(mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	residentCount := 0
	for _, state := range residency {
		residentCount += int(state & 1)
	}
	require.Less(t, residentCount, len(residency)/2) // The kernel may skip a page that it is working on.
}

func TestFailedSyncDuringARewriteLosesNoChunk(t *testing.T) {
	log, err := OpenIndexed(t.TempDir(), 1<<20)
	require.NoError(t, err)
	defer log.Close()
	movedHash, moved := chunk.Encode([]byte("moved"))
	otherHash, other := chunk.Encode([]byte("other"))
	require.NoError(t, log.Append(movedHash, moved, 0))
	log.SealSegment(1)
	require.NoError(t, log.Append(otherHash, other, 0))
	require.NoError(t, log.Sync())

	// Appends use the descriptor, and syncs use the file.
	target := log.active
	file := target.file
	target.file, err = os.Open(os.DevNull)
	require.NoError(t, err)
	require.ErrorIs(t, log.RewriteSegment(1), unix.EINVAL)
	require.NoError(t, target.file.Close())
	target.file = file
	require.True(t, log.IsDurable(movedHash))
	require.True(t, log.ListSegments()[1].HasIOError)

	require.NoError(t, log.RewriteSegment(1))
	stored, err := log.Read(movedHash)
	require.NoError(t, err)
	require.Equal(t, moved, stored)
	require.True(t, log.IsDurable(movedHash))
}
