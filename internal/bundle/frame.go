package bundle

import (
	"archive/tar"
	"context"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// The compressor count is fixed, so that the bytes do not depend on the machine.
const (
	compressorCount       = 8
	compressorWindowBytes = 512 << 10
)

// framePosition tells which of a bundle's two zstd frames is written. Together
// they hold one tar archive.
type framePosition int

const (
	firstFrame framePosition = iota // starts with formatFile
	lastFrame                       // ends the archive
)

func newCompressor(w io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(compressorWindowBytes))
}

// writeFrame writes every entry, parents first.
func (t tree) writeFrame(ctx context.Context, w io.Writer, position framePosition) error {
	compressor, err := newCompressor(w)
	if err != nil {
		return fmt.Errorf("create compressor: %w", err)
	}
	// On failure, stop the compressor's goroutines without ending the stream.
	defer compressor.Reset(nil)

	archive := tar.NewWriter(compressor)
	buffer := make([]byte, copyBufferBytes)
	finish := archive.Close
	if position == firstFrame {
		finish = archive.Flush
		if err := writeEntry(ctx, archive, formatFile, newContentEntry([]byte(formatVersion)), buffer); err != nil {
			return err
		}
	}
	for _, name := range t.listNames() {
		if err := writeEntry(ctx, archive, name, t[name], buffer); err != nil {
			return fmt.Errorf("bundle /%s: %w", name, err)
		}
	}
	if err := finish(); err != nil {
		return fmt.Errorf("finish bundle: %w", err)
	}
	return compressor.Close()
}

func writeEntry(ctx context.Context, archive *tar.Writer, name string, file entry, buffer []byte) error {
	header := &tar.Header{Typeflag: file.kind, Name: name, Linkname: file.target, Size: file.size, Mode: 0o644}
	if file.isExecutable {
		header.Mode = 0o755
	}
	if err := archive.WriteHeader(header); err != nil || file.kind != tar.TypeReg {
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
