package bundle

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"
)

const maxWindowBytes = 16 << 20

// NewBundleSource returns the source of a bundle of either format. It reads r to its end. A malformed bundle is an *InvalidError.
func NewBundleSource(ctx context.Context, r io.Reader) Source {
	return func(sink Sink) error {
		source := &sourceReader{reader: contextReader{ctx, r}}
		decompressor, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
		if err != nil {
			return fmt.Errorf("create decompressor: %w", err)
		}
		defer decompressor.Close()

		err = readArchive(decompressor, sink)
		_, isFileError := errors.AsType[*fs.PathError](err)
		_, isLinkError := errors.AsType[*os.LinkError](err)
		_, isInvalid := errors.AsType[*InvalidError](err)
		switch {
		case source.err != nil:
			return fmt.Errorf("receive bundle: %w", source.err)
		case isFileError || isLinkError:
			return fmt.Errorf("extract bundle: %w", err)
		case err != nil && !isInvalid:
			return newInvalidError("the bundle is malformed: %v", err)
		default:
			return err
		}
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

func readArchive(stream io.Reader, sink Sink) error {
	archive := tar.NewReader(stream)
	isSectioned, err := readFormat(archive)
	if err == nil && !isSectioned {
		err = sink.BeginSection(sectionFormat1)
	}
	for err == nil {
		header, nextErr := archive.Next()
		if errors.Is(nextErr, io.EOF) {
			return checkEnd(stream)
		} else if nextErr != nil {
			return nextErr
		}
		switch section := Section(header.Name); {
		case !isSectioned:
			err = sink.AddEntry(header, archive)
		case strings.HasPrefix(header.Name, entryPrefix):
			header.Name = header.Name[len(entryPrefix):]
			err = sink.AddEntry(header, archive)
		case section == SectionRoot || section == SectionLayer || section == SectionPackage:
			err = sink.BeginSection(section)
		default:
			err = newInvalidError("the bundle has the unknown section %.80q", header.Name)
		}
	}
	return err
}

func readFormat(archive *tar.Reader) (isSectioned bool, err error) {
	header, err := archive.Next()
	if err != nil {
		return false, err
	}
	version, err := io.ReadAll(io.LimitReader(archive, 16))
	if err == nil && (header.Name != formatFile || string(version) != formatVersion && string(version) != sectionedFormatVersion) {
		return false, newInvalidError("the upload is not a bundle of format 1 or 2; deploy with the cluster's version of burst, or send a zip file as the part \"package\"")
	}
	return string(version) == sectionedFormatVersion, err
}

// checkEnd also verifies the stream's checksum.
func checkEnd(stream io.Reader) error {
	if _, err := io.CopyN(io.Discard, stream, 1); err == nil {
		return newInvalidError("the bundle has data after its last entry")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
