// Package rootfs assembles the root file system of a build from the parts that its request names.
package rootfs

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/ociimage"
	"github.com/burst-runtime/burst/internal/wire"
)

var zipMagic = []byte("PK")

// Request names the parts of a root.
type Request struct {
	// Config gets the digest of an image that is pulled.
	Config *wire.FunctionConfig
	Source *wire.BuildSource
	// Upload is a bundle, the zip file of a package, or empty.
	Upload io.Reader
	// Chunks has the base of Source.
	Chunks chunk.Source
}

// GetLanguage returns the runtime whose interpreter a function has, which for the rest of a host may be a provided one.
func GetLanguage(config *wire.FunctionConfig) string {
	return cmp.Or(api.GetRuntimeLanguage(config.GetRuntimeName()), config.GetRuntime())
}

// Assemble creates rootDirectory. It first reads from Upload, and may put a temporary file beside rootDirectory.
func (r Request) Assemble(ctx context.Context, rootDirectory string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	upload := bufio.NewReader(r.Upload)
	prefix, err := upload.Peek(len(zipMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("receive bundle: %w", err)
	}
	var sources []bundle.Source
	for _, stored := range []struct {
		manifest  []byte
		directory string
	}{{r.Source.GetBaseManifest(), "/"}, {r.Source.GetPackageManifest(), bundle.TaskRoot}} {
		if len(stored.manifest) > 0 {
			input, err := buildinput.Load(ctx, r.Chunks, chunk.Hash(stored.manifest))
			if err != nil {
				return err
			}
			sources = append(sources, input.NewSource(ctx, stored.directory))
		}
	}
	if r.Source.GetPull() != nil {
		image, err := r.pullImage(ctx)
		if err != nil {
			return err
		}
		sources = append(sources, image)
	}
	switch {
	case len(sources) > 0 && len(prefix) == 0:
	case len(sources) > 0 && bytes.Equal(prefix, zipMagic):
		files, err := r.openZip(ctx, upload, filepath.Dir(rootDirectory))
		if err != nil {
			return err
		}
		sources = append(sources, files.AddTo)
	default:
		sources = append(sources, bundle.NewBundleSource(ctx, upload))
	}
	return bundle.Assemble(rootDirectory, GetLanguage(r.Config), sources...)
}

func (r Request) pullImage(ctx context.Context) (bundle.Source, error) {
	pull := r.Source.Pull
	credentials := api.RegistryCredentials{Username: pull.Username, Password: pull.Password, IdentityToken: pull.IdentityToken, RegistryToken: pull.RegistryToken}
	image, err := ociimage.Pull(ctx, r.Config.Image, credentials, pull.AllowedRegistries)
	if err != nil {
		return nil, err
	}
	if r.Config.Image = image.Reference; r.Source.IsRuntime {
		return image.AddRuntimeTo, nil
	}
	return image.AddTo, nil
}

// openZip copies the upload to a file in directory, which has no name once it is open.
func (r Request) openZip(ctx context.Context, upload io.Reader, directory string) (*bundle.Package, error) {
	zipPath := filepath.Join(directory, "package.zip")
	file, err := os.Create(zipPath)
	if err != nil {
		return nil, err
	}
	defer os.Remove(zipPath)
	_, err = io.Copy(file, upload)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("receive package: %w", err)
	}
	return bundle.OpenPackage(ctx, bundle.Options{Path: zipPath, Runtime: GetLanguage(r.Config), Handler: r.Config.Handler, IsServer: r.Config.Port != 0})
}
