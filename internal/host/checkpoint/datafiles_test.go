package checkpoint

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// failingReader gives zeros up to an offset, and then err.
type failingReader struct {
	end int64
	err error
}

func (r failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) <= r.end {
		return len(buffer), nil
	}
	return int(max(r.end-offset, 0)), r.err
}

func TestReadErrorIsNeverStoredAsZeros(t *testing.T) {
	for _, expected := range []error{unix.EIO, io.EOF} {
		data := &dataFiles{directory: t.TempDir()}
		_, err := data.store(t.Context(), 1, failingReader{3<<20 + 4096, expected}, Range{0, 4 << 20})
		require.ErrorIs(t, err, expected)
		require.ErrorContains(t, err, "read at 0x301000")
		require.NoError(t, data.close())
	}
}
