// Package ociimage reads OCI images from registries and layout directories, and passes their layers to a bundle.Sink.
package ociimage

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"

	"github.com/burst-runtime/burst/internal/bundle"
)

var hostPlatform = v1.Platform{OS: "linux", Architecture: "amd64"}

// Image is an image for the hosts' platform, whose layers have not been read yet.
type Image struct {
	// Reference names the image by the digest of its manifest.
	Reference string
	image     v1.Image
	config    configuration
}

// maxConfigBytes leaves room for the labels in which buildpacks describe an image.
const maxConfigBytes = 4 << 20

// configuration is the part of v1.ConfigFile that applies. A decoded history would take 100 times the size of its JSON.
type configuration struct {
	OS, Architecture string
	RootFS           v1.RootFS
	Config           struct {
		Env, Entrypoint, Cmd []string
		WorkingDir           string
	}
}

// readConfiguration relies on the library, which reads no more from a registry than the manifest declares.
func readConfiguration(image v1.Image) (config configuration, err error) {
	manifest, err := image.Manifest()
	if err != nil {
		return config, err
	}
	if size := manifest.Config.Size; size < 0 || size > maxConfigBytes {
		return config, fmt.Errorf("its configuration has %d bytes, and the limit is %d MiB; remove history or labels", size, maxConfigBytes>>20)
	}
	encoded, err := image.RawConfigFile()
	if err == nil {
		err = json.Unmarshal(encoded, &config)
	}
	return config, err
}

func newImage(repository string, image v1.Image) (*Image, error) {
	digest, err := image.Digest()
	if err != nil {
		return nil, err
	}
	config, err := readConfiguration(image)
	if err != nil {
		return nil, err
	}
	if platform := (v1.Platform{OS: config.OS, Architecture: config.Architecture}); !platform.Equals(hostPlatform) {
		return nil, newPlatformError([]string{platform.String()})
	}
	return &Image{Reference: repository + "@" + digest.String(), image: image, config: config}, nil
}

func newPlatformError(platforms []string) error {
	return fmt.Errorf("it is for %.40q, but hosts run %s; build it with --platform %[2]s", platforms, hostPlatform)
}

// selectImage returns the only image of an index that hosts can run.
func selectImage(index v1.ImageIndex) (v1.Image, error) {
	const maxDepth = 4
	for range maxDepth {
		manifest, err := index.IndexManifest()
		if err != nil {
			return nil, err
		}
		var candidates []v1.Descriptor
		var platforms []string
		for _, child := range manifest.Manifests {
			switch {
			case child.Platform != nil && (!child.Platform.Satisfies(hostPlatform) || child.Platform.Variant != "" && child.Platform.Variant != "v1"):
				platforms = append(platforms, child.Platform.String())
			case len(candidates) == 0 || candidates[0].Digest != child.Digest: // A layout lists an image once for each tag.
				candidates = append(candidates, child)
			}
		}
		switch {
		case len(candidates) == 0:
			return nil, newPlatformError(platforms)
		case len(candidates) > 1:
			return selectEquivalentImage(index, candidates)
		case !candidates[0].MediaType.IsIndex():
			return index.Image(candidates[0].Digest)
		}
		if index, err = index.ImageIndex(candidates[0].Digest); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("its indexes are nested more than %d deep", maxDepth)
}

// selectEquivalentImage returns the first of candidates if all have one configuration, and so differ only in how their layers are stored.
func selectEquivalentImage(index v1.ImageIndex, candidates []v1.Descriptor) (first v1.Image, _ error) {
	errAmbiguous := fmt.Errorf("it lists %d images for %s, expected one; name one as REPOSITORY@DIGEST, or export only that one", len(candidates), hostPlatform)
	var firstConfig v1.Hash
	for _, candidate := range candidates {
		if !candidate.MediaType.IsImage() {
			return nil, errAmbiguous
		}
		image, err := index.Image(candidate.Digest)
		if err != nil {
			return nil, err
		}
		manifest, err := image.Manifest()
		switch {
		case err != nil:
			return nil, err
		case first == nil:
			first, firstConfig = image, manifest.Config.Digest
		case manifest.Config.Digest != firstConfig:
			return nil, errAmbiguous
		}
	}
	return first, nil
}

// AddTo is the bundle.Source of an image that is a function.
func (i *Image) AddTo(sink bundle.Sink) error {
	config := i.config.Config
	return i.add(sink, bundle.ImageConfig{Env: config.Env, Entrypoint: config.Entrypoint, Cmd: config.Cmd, WorkingDirectory: config.WorkingDir})
}

// AddRuntimeTo is the bundle.Source of an image that is a runtime, whose functions bring their own entry points.
func (i *Image) AddRuntimeTo(sink bundle.Sink) error {
	return i.add(sink, bundle.ImageConfig{Env: i.config.Config.Env})
}

func (i *Image) add(sink bundle.Sink, config bundle.ImageConfig) error {
	layers, err := i.image.Layers()
	if err == nil && len(layers) != len(i.config.RootFS.DiffIDs) {
		err = fmt.Errorf("its manifest has %d layers, and its configuration %d", len(layers), len(i.config.RootFS.DiffIDs))
	}
	if err != nil {
		return classifyError(i.Reference, err)
	}
	for index, layer := range layers {
		if err := sink.BeginSection(bundle.SectionLayer); err != nil {
			return err
		}
		if err := addLayer(sink, layer, i.config.RootFS.DiffIDs[index]); err != nil {
			return classifyError(fmt.Sprintf("%s, layer %d", i.Reference, index+1), err)
		}
	}
	return bundle.AddImageConfig(sink, config)
}

// addLayer streams the layer, and verifies it against the digest in the image's configuration.
func addLayer(sink bundle.Sink, layer v1.Layer, diffID v1.Hash) error {
	stream, err := layer.Uncompressed()
	if err != nil {
		return err
	}
	defer stream.Close()
	hasher := sha256.New()
	source := &layerReader{reader: io.TeeReader(stream, hasher)}
	for archive := tar.NewReader(source); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		switch header.Typeflag {
		case tar.TypeChar, tar.TypeBlock, tar.TypeFifo, tar.TypeXGlobalHeader:
			continue // A sandbox has its own /dev, and its root is read-only.
		case tar.TypeGNUSparse:
			header.Typeflag = tar.TypeReg
		}
		if err := sink.AddEntry(header, archive); source.err != nil {
			return source.err
		} else if err != nil {
			return sinkError{err}
		}
	}
	const maxPaddingBytes = 1 << 20
	if _, err := io.Copy(io.Discard, io.LimitReader(source, maxPaddingBytes)); err != nil {
		return err
	}
	if digest := hex.EncodeToString(hasher.Sum(nil)); digest != diffID.Hex {
		return fmt.Errorf("its content has the digest sha256:%s, expected %s", digest, diffID)
	}
	return nil
}

// layerReader tells a failure of the layer from one of the sink.
type layerReader struct {
	reader io.Reader
	err    error
}

func (r *layerReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return byteCount, err
}

type sinkError struct{ error }

func (e sinkError) Unwrap() error { return e.error }

// classifyError returns a *bundle.InvalidError unless another try may succeed.
func classifyError(subject string, err error) error {
	// The library has no error types for these two refusals, which precede the allowlist.
	if text := err.Error(); strings.Contains(text, "SSRF protection: redirect") || strings.Contains(text, "is a private or link-local address") {
		err = refusalError(fmt.Sprintf("a registry may not redirect to a private IP address, or name one as its token server; "+
			"give that server a host name, and add the name to --allow-registry (%s)", text))
	}
	_, isRefused := errors.AsType[refusalError](err)
	_, isFromSink := errors.AsType[sinkError](err)
	_, isFileError := errors.AsType[*fs.PathError](err)
	_, isNetworkError := errors.AsType[net.Error](err)
	response, hasResponse := errors.AsType[*transport.Error](err)
	isTemporary := isFromSink || (isNetworkError && !isFileError || errors.Is(err, io.ErrUnexpectedEOF)) && !isRefused
	if hasResponse {
		isTemporary = response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests
	}
	if isTemporary {
		return fmt.Errorf("image %s: %w", subject, err)
	}
	return &bundle.InvalidError{Reason: fmt.Sprintf("image %s: %.1000v", subject, err)}
}
