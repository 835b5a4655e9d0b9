package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

const (
	copyBlockBytes  = 1 << 20
	copyConcurrency = 4
)

var zeroPage [stub.PageSize]byte

// isZero reports whether data, of at most one page, holds only zeros.
func isZero(data []byte) bool { return bytes.Equal(data, zeroPage[:len(data)]) }

func roundUpToPage(byteCount uint64) uint64 {
	return (byteCount + stub.PageSize - 1) &^ (stub.PageSize - 1)
}

// dataFiles allocates and writes the data files of one checkpoint.
type dataFiles struct {
	directory string
	files     []*os.File
	sizes     [MaxDataFiles]uint64
}

// allocate reserves whole pages for length bytes in data file number, which is
// at most one above the highest so far, and returns their offset.
func (d *dataFiles) allocate(number int, length uint64) (uint64, error) {
	if number > len(d.files) {
		file, err := os.OpenFile(filepath.Join(d.directory, DataFileName(number)), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		if err != nil {
			return 0, err
		}
		d.files = append(d.files, file)
	}
	offset := d.sizes[number-1]
	d.sizes[number-1] += roundUpToPage(length)
	return offset, nil
}

// store copies a range of source to new space in data file number and returns
// its offset. Pages of zeros become holes.
func (d *dataFiles) store(ctx context.Context, number int, source io.ReaderAt, from Range) (uint64, error) {
	offset, err := d.allocate(number, from.Length())
	if err != nil {
		return 0, err
	}
	return offset, copySparse(ctx, d.files[number-1], offset, source, from)
}

// copySparse copies a range of source to offset in destination, except for pages of zeros.
func copySparse(ctx context.Context, destination *os.File, offset uint64, source io.ReaderAt, from Range) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(copyConcurrency, 1+from.Length()/copyBlockBytes) {
		group.Go(func() error {
			buffer := make([]byte, min(copyBlockBytes, from.Length()))
			for start := worker * copyBlockBytes; start < from.Length(); start += copyConcurrency * copyBlockBytes {
				block := buffer[:min(copyBlockBytes, from.Length()-start)]
				if byteCount, err := source.ReadAt(block, int64(from.Start+start)); byteCount < len(block) {
					return fmt.Errorf("read at %#x: %w", from.Start+start+uint64(byteCount), err)
				}
				if err := errors.Join(ctx.Err(), writeSparse(destination, block, int64(offset+start))); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func writeSparse(file *os.File, data []byte, offset int64) error {
	getPage := func(start int) []byte { return data[start:min(start+stub.PageSize, len(data))] }
	for start := 0; start < len(data); start += stub.PageSize {
		end := start
		for end < len(data) && !isZero(getPage(end)) {
			end += len(getPage(end))
		}
		if _, err := file.WriteAt(data[start:end], offset+int64(start)); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func (d *dataFiles) close() error {
	var err error
	for i, file := range d.files {
		err = errors.Join(err, file.Truncate(int64(d.sizes[i])), file.Close())
	}
	return err
}
