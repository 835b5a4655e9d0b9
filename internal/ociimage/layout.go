package ociimage

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// localRepository stands for the repository in the reference of an image that no registry has sent.
const localRepository = "local"

// IsLocal reports whether reference is the path of a layout directory or a file, and so no name in a registry.
func IsLocal(reference string) bool {
	info, err := os.Stat(reference)
	if err == nil && info.IsDir() {
		_, err = os.Stat(filepath.Join(reference, "oci-layout"))
	}
	return err == nil || filepath.IsAbs(reference) || reference != "" && reference[0] == '.'
}

// OpenLocal opens an OCI layout directory, or an archive of `docker save`, that has one image.
func OpenLocal(path string) (*Image, error) {
	image, err := readLocal(path)
	var opened *Image
	if err == nil {
		opened, err = newImage(localRepository, image)
	}
	if err != nil {
		return nil, classifyError(path, err)
	}
	return opened, nil
}

type compressedFile struct {
	io.Reader
	io.Closer
}

// readArchive accepts gzip, as `docker load` does.
func readArchive(path string) (v1.Image, error) {
	image, err := tarball.Image(func() (io.ReadCloser, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if content, err := gzip.NewReader(file); err == nil {
			return compressedFile{content, file}, nil
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}, nil)
	if err != nil {
		//nolint:errorlint // A truncated file must not count as a temporary failure.
		return nil, fmt.Errorf("the file is not an archive of `docker save` with one image (%v); unpack an OCI archive, and pass its directory", err)
	}
	return image, nil
}

func readLocal(path string) (v1.Image, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return readArchive(path)
	}
	index, err := layout.ImageIndexFromPath(path)
	if err != nil {
		return nil, fmt.Errorf("the directory is not an OCI layout: %w", err)
	}
	return selectImage(index)
}
