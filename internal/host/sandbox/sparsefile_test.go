package sandbox

import "testing"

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
