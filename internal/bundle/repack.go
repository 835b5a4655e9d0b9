package bundle

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
)

// Repack writes a bundle of a root file system that Extract has created. headers lists parents first, and
// contents is the concatenation of the regular files.
func Repack(ctx context.Context, w io.Writer, headers []*tar.Header, contents io.Reader) error {
	if err := (tree{}).writeFrame(ctx, w, firstFrame); err != nil {
		return err
	}
	compressor, err := newCompressor(w)
	if err != nil {
		return err
	}
	defer compressor.Reset(nil)
	archive, buffer := tar.NewWriter(compressor), make([]byte, copyBufferBytes)
	for _, header := range headers {
		file := entry{kind: header.Typeflag, isExecutable: header.Mode&0o111 != 0, size: header.Size, target: header.Linkname}
		file.open = func() (io.ReadCloser, error) { return io.NopCloser(io.LimitReader(contents, header.Size)), nil }
		if err := writeEntry(ctx, archive, header.Name, file, buffer); err != nil {
			return fmt.Errorf("bundle /%s: %w", header.Name, err)
		}
	}
	if err := archive.Close(); err != nil {
		return fmt.Errorf("finish bundle: %w", err)
	}
	return compressor.Close()
}
