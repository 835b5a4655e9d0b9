// Package ociimagetest builds images, and serves them from a registry on the loopback interface.
package ociimagetest

import (
	"archive/tar"
	"bytes"
	"io"
	"io/fs"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"
)

// The credentials that a Registry requires.
const (
	Username = "deployer"
	Password = "registry-password"
)

// Entry is a member of a layer. The zero Typeflag is a regular file.
type Entry struct {
	tar.Header
	Content string
}

// NewFile returns a regular file.
func NewFile(name, content string, mode int64) Entry {
	return Entry{Header: tar.Header{Name: name, Mode: mode}, Content: content}
}

// NewEntry returns an entry without content.
func NewEntry(typeflag byte, name, linkName string) Entry {
	return Entry{Header: tar.Header{Typeflag: typeflag, Name: name, Linkname: linkName, Mode: 0o755}}
}

// NewLayer returns a layer with entries in their order.
func NewLayer(t require.TestingT, entries ...Entry) v1.Layer {
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	for _, entry := range entries {
		entry.Size = int64(len(entry.Content))
		require.NoError(t, archive.WriteHeader(&entry.Header))
		_, err := io.WriteString(archive, entry.Content)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil }, tarball.WithCompressedCaching)
	require.NoError(t, err)
	return layer
}

var libraryPath = regexp.MustCompile(`(/\S+) \(0x`)

// NewMachineLayer returns a layer with files and directories of this machine, the shared libraries that they need, and the links that lead to them.
func NewMachineLayer(t *testing.T, paths ...string) v1.Layer {
	entries := map[string]Entry{}
	var add func(filePath string)
	add = func(filePath string) {
		directory, err := filepath.EvalSymlinks(path.Dir(filePath))
		resolved := path.Join(directory, path.Base(filePath))
		info, statErr := os.Lstat(resolved)
		if filePath == "/" || err != nil || statErr != nil {
			return // A distribution has links to packages that are not installed.
		}
		add(path.Dir(filePath))
		if _, isAdded := entries[resolved]; isAdded {
			return
		}
		target, _ := os.Readlink(resolved) // empty for any other type
		header, err := tar.FileInfoHeader(info, target)
		require.NoError(t, err)
		header.Name, header.Format = resolved[1:], tar.FormatPAX
		content, _ := os.ReadFile(resolved) // empty for a directory
		if target != "" {
			content = nil
		}
		entries[resolved] = Entry{Header: *header, Content: string(content)}
		switch {
		case path.IsAbs(target):
			add(target)
		case target != "":
			add(path.Join(directory, target))
		case bytes.HasPrefix(content, []byte("\x7fELF")) && !strings.Contains(resolved, "x86_64-linux-gnu/"): // ldd has listed those libraries' needs.
			output, _ := exec.CommandContext(t.Context(), "ldd", resolved).Output() // fails for a static program
			for _, match := range libraryPath.FindAllSubmatch(output, -1) {
				add(path.Clean(string(match[1])))
			}
		}
	}
	for _, top := range paths {
		require.NoError(t, filepath.WalkDir(top, func(filePath string, item fs.DirEntry, err error) error {
			if err == nil && item.IsDir() && (item.Name() == "test" || strings.HasPrefix(item.Name(), "config-")) {
				return fs.SkipDir
			}
			add(filePath)
			return err
		}))
	}
	var sorted []Entry
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		sorted = append(sorted, entries[name])
	}
	return NewLayer(t, sorted...)
}

// NewImage returns an image for linux/amd64.
func NewImage(t require.TestingT, config v1.Config, layers ...v1.Layer) v1.Image {
	return NewForeignImage(t, "amd64", config, layers...)
}

// NewForeignImage returns an image for Linux on any architecture.
func NewForeignImage(t require.TestingT, architecture string, config v1.Config, layers ...v1.Layer) v1.Image {
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: architecture, Config: config, RootFS: v1.RootFS{Type: "layers"}})
	require.NoError(t, err)
	image, err = mutate.AppendLayers(image, layers...)
	require.NoError(t, err)
	return image
}

// WriteLayout returns a new layout directory with images.
func WriteLayout(t *testing.T, images ...v1.Image) string {
	directory, err := layout.Write(t.TempDir(), empty.Index)
	require.NoError(t, err)
	for _, image := range images {
		require.NoError(t, directory.AppendImage(image))
	}
	return string(directory)
}

// Registry serves until its test ends.
type Registry struct {
	// Host is HOST:PORT.
	Host string
	// Handler serves the registry without authentication.
	Handler http.Handler
}

// StartRegistry starts a registry that requires Username and Password.
func StartRegistry(t *testing.T) *Registry {
	handler := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if username, password, _ := r.BasicAuth(); username != Username || password != Password {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return &Registry{Host: server.Listener.Addr().String(), Handler: handler}
}

// Push stores an image or an index as REPOSITORY:TAG, and returns its whole reference.
func (r *Registry) Push(t *testing.T, tag string, image remote.Taggable) string {
	reference, err := name.ParseReference(r.Host + "/" + tag)
	require.NoError(t, err)
	require.NoError(t, remote.Push(reference, image, remote.WithAuth(&authn.Basic{Username: Username, Password: Password})))
	return reference.String()
}
