package ociimage

import (
	"fmt"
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

func readLocal(path string) (v1.Image, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return tarball.ImageFromPath(path, nil)
	}
	index, err := layout.ImageIndexFromPath(path)
	if err != nil {
		return nil, fmt.Errorf("the directory is not an OCI layout: %w", err)
	}
	return selectImage(index)
}
