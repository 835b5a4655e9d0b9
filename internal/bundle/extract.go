//go:build linux

package bundle

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

const maxWindowBytes = 16 << 20

// Extract unpacks a bundle into rootDirectory, which must be absent or empty,
// and reads r to its end. It writes nothing outside rootDirectory and follows no
// link. Everything that it creates is readable by all users. The package's entries have the
// current time, and the others a fixed one. A malformed or oversized bundle is an *InvalidError. After
// an error, the caller removes rootDirectory. The bundle's bootstrap is replaced with that of this release.
func Extract(ctx context.Context, r io.Reader, rootDirectory string) error {
	source := &sourceReader{reader: contextReader{ctx, r}}
	decompressor, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return fmt.Errorf("create decompressor: %w", err)
	}
	defer decompressor.Close()

	x := &extractor{
		rootDirectory: rootDirectory,
		directories:   map[string]bool{".": true},
		quota:         quota{maxEntryCount: MaxEntryCount + maxRuntimeEntryCount, maxBytes: MaxUnpackedBytes + maxRuntimeBytes},
		buffer:        make([]byte, copyBufferBytes),
		startedAt:     time.Now(),
	}
	err = x.extractAll(decompressor)
	_, isFileError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	_, isInvalid := errors.AsType[*InvalidError](err)
	switch {
	case source.err != nil:
		return fmt.Errorf("receive bundle: %w", source.err)
	case errors.Is(err, fs.ErrExist):
		return newInvalidError("the bundle has an entry twice: %v", err)
	case isFileError || isLinkError:
		return fmt.Errorf("extract bundle: %w", err)
	case err != nil && !isInvalid:
		return newInvalidError("the bundle is malformed: %v", err)
	default:
		return err
	}
}

// sourceReader tells a failed transfer from a malformed bundle.
type sourceReader struct {
	reader io.Reader
	err    error
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return byteCount, err
}

type extractor struct {
	rootDirectory string
	// directories were created by this extractor. Every entry's parent must be
	// one of them and no directory is replaced, so no path leads through a link.
	directories map[string]bool
	quota       quota
	buffer      []byte
	startedAt   time.Time
}

func (x *extractor) extractAll(stream io.Reader) error {
	archive := tar.NewReader(stream)
	if err := checkFormat(archive); err != nil {
		return err
	}
	if err := os.MkdirAll(x.rootDirectory, 0o755); err != nil {
		return err
	}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := x.extractEntry(header, archive); err != nil {
			return err
		}
	}
	// Reading to the end verifies the stream's checksum.
	if _, err := io.CopyN(io.Discard, stream, 1); err == nil {
		return newInvalidError("the bundle has data after its last entry")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	if err := x.installBootstrap(); err != nil {
		return err
	}

	for name := range x.directories {
		directory := filepath.Join(x.rootDirectory, name)
		if err := errors.Join(os.Chmod(directory, 0o755), x.setModificationTime(name)); err != nil {
			return err
		}
	}
	return nil
}

func checkFormat(archive *tar.Reader) error {
	header, err := archive.Next()
	if err != nil {
		return err
	}
	version, err := io.ReadAll(io.LimitReader(archive, 16))
	if err == nil && (header.Name != formatFile || string(version) != formatVersion) {
		return newInvalidError("the bundle does not have format %s; deploy with the cluster's version of burst", strings.TrimSpace(formatVersion))
	}
	return err
}

func (x *extractor) extractEntry(header *tar.Header, content io.Reader) error {
	name := header.Name
	if err := errors.Join(checkName(strings.TrimPrefix(name, TaskRoot[1:]+"/")), x.quota.charge(name, uint64(header.Size))); err != nil {
		return err
	}
	if name != path.Clean(name) || !x.directories[path.Dir(name)] {
		return newInvalidError("entry %q is not in a directory of the bundle", name)
	}

	filePath := filepath.Join(x.rootDirectory, name)
	var err error
	switch header.Typeflag {
	case tar.TypeDir:
		x.directories[name] = true
		return os.Mkdir(filePath, 0o755)
	case tar.TypeSymlink:
		if header.Linkname == "" || len(header.Linkname) > maxPathBytes {
			return newInvalidError("entry %q is a symbolic link with an invalid target", name)
		}
		err = os.Symlink(header.Linkname, filePath)
	case tar.TypeReg:
		err = x.writeFile(filePath, header.Mode&0o111 != 0, content)
	default:
		return newInvalidError("entry %q has the unsupported type %q", name, header.Typeflag)
	}
	if err != nil {
		return err
	}
	return x.setModificationTime(name)
}

func (x *extractor) writeFile(filePath string, isExecutable bool, content io.Reader) error {
	mode := fs.FileMode(0o644)
	if isExecutable {
		mode = 0o755
	}
	file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	// Hiding File.ReadFrom makes CopyBuffer use x.buffer.
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, x.buffer)
	return errors.Join(err, file.Chmod(mode), file.Close())
}

// setModificationTime dates the package later than every earlier deploy's, because servers of static files derive
// their validators from that time.
func (x *extractor) setModificationTime(name string) error {
	filePath, timestamp := filepath.Join(x.rootDirectory, name), unix.NsecToTimeval(modificationTime.UnixNano())
	if strings.HasPrefix("/"+name+"/", TaskRoot+"/") {
		timestamp = unix.NsecToTimeval(x.startedAt.UnixNano())
	}
	if err := unix.Lutimes(filePath, []unix.Timeval{timestamp, timestamp}); err != nil {
		return &fs.PathError{Op: "lutimes", Path: filePath, Err: err}
	}
	return nil
}
