package bundle

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/zstd"
)

// The compressor count is fixed, so that the bytes do not depend on the machine.
const (
	compressorCount       = 8
	compressorWindowBytes = 512 << 10
)

// A bundle of format 1 is one tar archive in one or more zstd frames.
type frame struct {
	// isFirst begins the archive with formatFile, and isLast ends it.
	isFirst, isLast bool
	// entries yields parents first.
	entries iter.Seq2[string, entry]
}

func (f frame) write(ctx context.Context, w io.Writer) error {
	return writeArchive(w, func(archive *tar.Writer) error {
		buffer := make([]byte, copyBufferBytes)
		if f.isFirst {
			if err := writeEntry(ctx, archive, formatFile, newContentEntry([]byte(formatVersion)), buffer); err != nil {
				return err
			}
		}
		for name, file := range f.entries {
			if err := writeEntry(ctx, archive, name, file, buffer); err != nil {
				return fmt.Errorf("bundle /%s: %w", name, err)
			}
		}
		if f.isLast {
			return archive.Close()
		}
		return archive.Flush()
	})
}

// writeArchive writes one zstd frame with what fill writes.
func writeArchive(w io.Writer, fill func(*tar.Writer) error) error {
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(compressorWindowBytes))
	if err != nil {
		return fmt.Errorf("create compressor: %w", err)
	}
	// On failure, stop the compressor's goroutines without ending the stream.
	defer compressor.Reset(nil)
	if err := fill(tar.NewWriter(compressor)); err != nil {
		return err
	}
	return compressor.Close()
}

func writeEntry(ctx context.Context, archive *tar.Writer, name string, file entry, buffer []byte) error {
	if err := archive.WriteHeader(file.newHeader(name)); err != nil || file.kind != tar.TypeReg {
		return err
	}
	content, err := file.open()
	if err != nil {
		return err
	}
	defer content.Close()
	copiedBytes, err := io.CopyBuffer(archive, contextReader{ctx, content}, buffer)
	if err == nil && copiedBytes != file.size {
		return fmt.Errorf("the file changed from %d to %d bytes while it was read", file.size, copiedBytes)
	}
	return err
}

const copyBufferBytes = 256 << 10

// contextReader fails once ctx has ended.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	return r.reader.Read(buffer)
}
