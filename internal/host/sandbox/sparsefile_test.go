package sandbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

func TestSparseTemporaryFilesKeepTheirHolesWhenACopyWritesThem(t *testing.T) {
	t.Parallel()
	image := python.withInit(`
offsets = {"/tmp/empty": [0], "/tmp/scattered": range(0, 1 << 30, 1 << 20)}
for path in offsets:
    with open(path, "wb") as file:
        file.truncate(1 << 30)
        for offset in offsets[path]:
            os.pwrite(file.fileno(), b"x", offset)`).openImage(t)
	invoke[any](t, restore(t, image), `
for path in offsets:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"y", 1)
        assert os.pread(file.fileno(), 3, 0) == b"xy\0" and os.pread(file.fileno(), 1, offsets[path][-1]) == b"x"
    assert os.stat(path).st_size == 1 << 30 and os.stat(path).st_blocks * 512 <= 4096 * len(offsets[path])`)
}

func TestSparseLargeFileOfAnEarlierReleaseIsNotCopiedAtTheStart(t *testing.T) {
	t.Parallel()
	const sparseSize = 1 << 30 // larger than /tmp
	directory := python.withInit(`
with open("/tmp/table", "wb") as file:
    file.write(b"x" * (1 << 20))`).snapshot(t)
	editSnapshot(t, directory, func(process *checkpoint.Process) {
		require.Len(t, process.TemporaryFiles, 1)
		file := &process.TemporaryFiles[0]
		file.Size, file.IsDense = sparseSize, false
		require.NoError(t, os.Truncate(filepath.Join(directory, checkpoint.LargeFileDirectory, file.LargeFile), sparseSize))
	})
	invoke[any](t, restore(t, openImage(t, sharedManager, directory)), `
assert os.stat("/tmp/table").st_size == 1 << 30 and open("/tmp/table", "rb").read(1) == b"x"
usage = os.statvfs("/tmp") # a copy of this file keeps its holes, and one from a host's image does not
assert (usage.f_blocks - usage.f_bfree) * usage.f_frsize < 1 << 20`)
}
