package ociimage_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/ociimage"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
)

var credentials = api.RegistryCredentials{Username: images.Username, Password: images.Password}

func newFile(name, content string) images.Entry { return images.NewFile(name, content, 0o644) }

// assembleLocal sends an image through a bundle, as a deploy of a layout does.
func assembleLocal(t *testing.T, imagePath string) (root string, err error) {
	image, err := ociimage.OpenLocal(imagePath)
	if err != nil {
		return "", err
	}
	var stream bytes.Buffer
	if err := bundle.WriteSource(t.Context(), &stream, image.AddTo); err != nil {
		return "", err
	}
	root = filepath.Join(t.TempDir(), "root")
	return root, bundle.Extract(t.Context(), &stream, root)
}

// describeFiles maps each name under directory to its content, its target or "/".
func describeFiles(t require.TestingT, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, item fs.DirEntry, err error) error {
		if target, linkErr := os.Readlink(filepath.Join(directory, name)); linkErr == nil {
			files[name] = "-> " + target
		} else if content, readErr := os.ReadFile(filepath.Join(directory, name)); readErr == nil {
			files[name] = string(content)
		} else if name != "." {
			files[name] = "/"
		}
		return err
	}))
	return files
}

func requireInvalid(t *testing.T, err error, expected string) {
	t.Helper()
	var invalid *bundle.InvalidError
	require.ErrorAs(t, err, &invalid)
	require.ErrorContains(t, err, expected)
}

func TestLayersApplyInTheirOrder(t *testing.T) {
	t.Parallel()
	outside := t.TempDir()
	dated := images.NewFile("./app/tool", "tool", 0o4700)
	dated.ModTime = time.Unix(1_700_000_000, 0)
	image := images.NewImage(t, v1.Config{},
		images.NewLayer(t, images.NewEntry(tar.TypeDir, "./", ""), dated, images.NewFile("app/secret", "secret", 0o600),
			newFile("app/deleted/file", ""), newFile("app/opaque/old", ""), newFile("app/opaque/nested/old", ""), newFile("app/file", ""), newFile("app/directory/file", ""),
			newFile("app/original", "first"), images.NewEntry(tar.TypeLink, "app/alias", "app/original"), images.NewEntry(tar.TypeChar, "app/device", ""),
			images.NewEntry(tar.TypeSymlink, "absolute", "/app"), images.NewEntry(tar.TypeSymlink, "parent", "../../app"), images.NewEntry(tar.TypeSymlink, "outside", outside)),
		images.NewLayer(t, newFile("app/.wh.deleted", ""), newFile("app/opaque/nested/new", "new"), newFile("app/opaque/.wh..wh..opq", ""),
			images.NewEntry(tar.TypeDir, "app/file/", ""), newFile("app/directory", "replaced"), newFile("app/original", "second"),
			newFile("absolute/a", "a"), newFile("parent/b", "b"), newFile("outside/c", "c")))
	archivePath := filepath.Join(t.TempDir(), "image.tar")
	require.NoError(t, tarball.WriteToFile(archivePath, name.MustParseReference("shop:1"), image))

	for _, imagePath := range []string{images.WriteLayout(t, image), archivePath} {
		root, err := assembleLocal(t, imagePath)
		require.NoError(t, err)
		assert.Equal(t, map[string]string{
			"tool": "tool", "secret": "secret", "opaque": "/", "opaque/nested": "/", "opaque/nested/new": "new", "file": "/", "directory": "replaced",
			"original": "second", "alias": "first", "a": "a", "b": "b",
		}, describeFiles(t, filepath.Join(root, "app")))
		assert.Empty(t, describeFiles(t, outside))
		tool, toolErr := os.Stat(filepath.Join(root, "app/tool"))
		secret, secretErr := os.Stat(filepath.Join(root, "app/secret"))
		require.NoError(t, errors.Join(toolErr, secretErr))
		assert.Equal(t, []any{fs.FileMode(0o755), dated.ModTime, fs.FileMode(0o644)}, []any{tool.Mode(), tool.ModTime(), secret.Mode()})
	}
}

// The model applies a layer's whiteouts first, which the specification allows at any position.
func TestRandomLayersMatchAModel(t *testing.T) {
	t.Parallel()
	names := []string{"a", "a/a", "a/a/a", "a/a/b", "a/b", "a/b/a", "b", "b/a"}
	root := filepath.Join(t.TempDir(), "root")
	rapid.Check(t, func(rt *rapid.T) {
		model := map[string]string{}
		removeTree := func(prefix string) {
			maps.DeleteFunc(model, func(name, _ string) bool { return strings.HasPrefix(name+"/", prefix+"/") })
		}
		var layers [][]images.Entry
		for index := range rapid.IntRange(1, 3).Draw(rt, "layer count") {
			isDirectory := map[string]bool{".": true}
			entries, added := []images.Entry{images.NewEntry(tar.TypeDir, "app", "")}, map[string]string{}
			var opaqueEntries []images.Entry
			for _, name := range names {
				if !isDirectory[path.Dir(name)] {
					continue
				}
				switch kind := rapid.SampledFrom([]string{"absent", "file", "directory", "directory", "opaque", "whiteout"}).Draw(rt, name); kind {
				case "file":
					removeTree(name)
					added[name] = strings.Repeat("x", index+1)
					entries = append(entries, newFile("app/"+name, added[name]))
				case "directory", "opaque":
					isDirectory[name], added[name] = true, "/"
					entries = append(entries, images.NewEntry(tar.TypeDir, "app/"+name, ""))
					if kind == "opaque" {
						removeTree(name)
						opaqueEntries = append(opaqueEntries, newFile("app/"+name+"/.wh..wh..opq", ""))
					}
				case "whiteout":
					removeTree(name)
					entries = append(entries, newFile(path.Join("app", path.Dir(name), ".wh."+path.Base(name)), ""))
				}
			}
			maps.Copy(model, added)
			layers = append(layers, append(entries, opaqueEntries...))
		}
		require.NoError(rt, os.RemoveAll(root))
		require.NoError(rt, bundle.Assemble(root, bundle.RuntimeProvided, func(sink bundle.Sink) (err error) {
			for _, entries := range layers {
				err = errors.Join(err, sink.BeginSection(bundle.SectionLayer))
				for _, entry := range entries {
					if entry.Size = int64(len(entry.Content)); entry.Typeflag == 0 {
						entry.Typeflag = tar.TypeReg
					}
					err = errors.Join(err, sink.AddEntry(&entry.Header, strings.NewReader(entry.Content)))
				}
			}
			return err
		}))
		require.Equal(rt, model, describeFiles(rt, filepath.Join(root, "app")))
	})
}

func TestBadImagesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	for expected, entries := range map[string][]images.Entry{
		`"../file" leaves the root`:        {newFile("../file", "")},
		`"a/../../file" leaves the root`:   {newFile("a/../../file", "")},
		"which leaves the root":            {images.NewEntry(tar.TypeLink, "link", "../file")},
		"which is not a file of the image": {images.NewEntry(tar.TypeLink, "link", "absent")},
		"names no entry":                   {newFile("a/.wh...", "")},
		`"file" is a file or a loop`:       {newFile("file", ""), newFile("file/child", "")},
		`"loop" is a file or a loop`:       {images.NewEntry(tar.TypeSymlink, "loop", "loop"), newFile("loop/child", "")},
		"/etc of the image is a symbolic":  {images.NewEntry(tar.TypeSymlink, "etc", "/other")},
	} {
		_, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, v1.Config{}, images.NewLayer(t, entries...))))
		requireInvalid(t, err, expected)
	}
	layer := images.NewLayer(t, newFile("file", "content"))
	image := images.NewImage(t, v1.Config{}, layer)
	for expected, imagePath := range map[string]string{
		`it is for ["linux/arm64"]`: images.WriteLayout(t, images.NewForeignImage(t, "arm64", v1.Config{}, layer)),
		"it lists 2 images":         images.WriteLayout(t, image, images.NewImage(t, v1.Config{})),
		"not an OCI layout":         t.TempDir(),
	} {
		_, err := assembleLocal(t, imagePath)
		requireInvalid(t, err, expected)
	}

	directory := images.WriteLayout(t, image)
	digest, err := layer.Digest()
	require.NoError(t, err)
	other := images.NewLayer(t, newFile("file", "changed"))
	stream, err := other.Compressed()
	require.NoError(t, err)
	var changed bytes.Buffer
	_, err = changed.ReadFrom(stream)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "blobs/sha256", digest.Hex), changed.Bytes(), 0o644)))
	_, err = assembleLocal(t, directory)
	requireInvalid(t, err, "its content has the digest")
}

func TestCommandFollowsTheImagesConfiguration(t *testing.T) {
	t.Parallel()
	config := v1.Config{Entrypoint: []string{"start", "--"}, Cmd: []string{"serve"}, Env: []string{"PATH=/tools", "HOME=/home/app"}, WorkingDir: "/srv"}
	root, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, config,
		images.NewLayer(t, images.NewFile("real/start", "", 0o755), images.NewEntry(tar.TypeSymlink, "tools", "/real")))))
	require.NoError(t, err)
	for handler, expected := range map[string][]string{"": {"/tools/start", "--", "serve"}, "other words": {"/tools/start", "--", "other", "words"}} {
		program, err := bundle.Command(root, bundle.Function{Runtime: bundle.RuntimeProvided, Handler: handler})
		require.NoError(t, err)
		assert.Equal(t, expected, program.Arguments)
		assert.Equal(t, "/srv", program.WorkingDirectory)
		assert.Greater(t, slices.Index(program.Environment, "HOME=/home/app"), slices.Index(program.Environment, "HOME=/tmp"))
	}
	assert.DirExists(t, filepath.Join(root, "srv"))
	_, err = bundle.Command(root, bundle.Function{Runtime: bundle.RuntimePython, Handler: "app.handler"})
	requireInvalid(t, err, `no executable "python3"`)
}

func TestPullSelectsThePlatformAndPinsItsDigest(t *testing.T) {
	t.Parallel()
	registry := images.StartRegistry(t)
	image := images.NewImage(t, v1.Config{}, images.NewLayer(t, newFile("file", "amd64")))
	describe := func(image v1.Image, architecture string) mutate.IndexAddendum {
		return mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}}}
	}
	armIndex := mutate.AppendManifests(empty.Index, describe(images.NewForeignImage(t, "arm64", v1.Config{}), "arm64"))
	reference, allowed := registry.Push(t, "shop:1", mutate.AppendManifests(armIndex, describe(image, "amd64"))), ociimage.Allowlist{"127.0.0.1:*"}
	pulled, err := ociimage.Pull(t.Context(), reference, credentials, allowed)
	require.NoError(t, err)
	digest, err := image.Digest()
	require.NoError(t, err)
	assert.Equal(t, registry.Host+"/shop@"+digest.String(), pulled.Reference)

	for expected, reference := range map[string]string{
		`it is for ["linux/arm64"]`: registry.Push(t, "shop:arm", armIndex), "MANIFEST_UNKNOWN": registry.Host + "/shop:2", "could not parse": "UPPER CASE",
	} {
		_, err := ociimage.Pull(t.Context(), reference, credentials, allowed)
		requireInvalid(t, err, expected)
	}
	_, err = ociimage.Pull(t.Context(), reference, api.RegistryCredentials{}, allowed)
	requireInvalid(t, err, "401 Unauthorized")
}

func TestPullRequestsOnlyAllowedHosts(t *testing.T) {
	t.Parallel()
	registry := images.StartRegistry(t)
	registry.Push(t, "shop:1", images.NewImage(t, v1.Config{}, images.NewLayer(t, newFile("file", ""))))
	requests := make(chan string, 100)
	blobs := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests <- r.URL.Path
		registry.Handler.ServeHTTP(w, r)
	}))
	defer blobs.Close()
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/blobs/") {
			http.Redirect(w, r, blobs.URL+r.URL.Path, http.StatusTemporaryRedirect)
		} else {
			registry.Handler.ServeHTTP(w, r)
		}
	}))
	defer front.Close()
	frontHost, blobHost := front.Listener.Addr().String(), blobs.Listener.Addr().String()

	for _, reference := range []string{blobHost + "/shop:1", frontHost + "/shop:1"} {
		_, err := ociimage.Pull(t.Context(), reference, credentials, ociimage.Allowlist{frontHost})
		requireInvalid(t, err, `may not pull from "`+blobHost)
	}
	assert.Empty(t, requests)
	_, err := ociimage.Pull(t.Context(), frontHost+"/shop:1", credentials, ociimage.Allowlist{frontHost, blobHost})
	require.NoError(t, err)
	assert.NotEmpty(t, requests)
	assert.ErrorContains(t, ociimage.Allowlist{"https://registry.test"}.Validate(), "must be HOST")
}

func TestTruncatedLayerIsNotTheImagesFault(t *testing.T) {
	t.Parallel()
	registry := images.StartRegistry(t)
	layer := images.NewLayer(t, newFile("file", "content"))
	registry.Push(t, "shop:1", images.NewImage(t, v1.Config{}, layer))
	digest, err := layer.Digest()
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		registry.Handler.ServeHTTP(recorder, r)
		maps.Copy(w.Header(), recorder.Header())
		if strings.HasSuffix(r.URL.Path, digest.Hex) {
			recorder.Body.Truncate(recorder.Body.Len() / 2)
		}
		_, _ = w.Write(recorder.Body.Bytes())
	}))
	defer server.Close()
	image, err := ociimage.Pull(t.Context(), server.Listener.Addr().String()+"/shop:1", credentials, ociimage.Allowlist{"*"})
	require.NoError(t, err)
	err = bundle.Assemble(t.TempDir(), bundle.RuntimeProvided, image.AddTo)
	require.ErrorContains(t, err, "layer 1")
	var invalid *bundle.InvalidError
	assert.NotErrorAs(t, err, &invalid)
}

func TestShellFormReplacesTheShellOnlyWithASingleProgram(t *testing.T) {
	t.Parallel()
	layer := images.NewLayer(t, images.NewFile("bin/sh", "", 0o755), images.NewFile("bin/serve", "", 0o755))
	for command, prefix := range map[string]string{
		"serve --port ${PORT:-80}": "exec ", "/bin/serve": "exec ",
		"exec serve": "", "MODE=1 serve": "", "serve --migrate && serve": "", "serve | serve": "", "serve\nserve": "", "serve; serve": "",
	} {
		root, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, v1.Config{Cmd: []string{"/bin/sh", "-c", command}}, layer)))
		require.NoError(t, err)
		program, err := bundle.Command(root, bundle.Function{Runtime: bundle.RuntimeProvided})
		require.NoError(t, err)
		assert.Equal(t, []string{"/bin/sh", "-c", prefix + command}, program.Arguments)
	}
}

func TestEntryPointThatCannotRunIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	layer := images.NewLayer(t, images.NewFile("bin/sh", "", 0o755), images.NewFile("crlf", "#!/bin/sh\r\n", 0o755),
		images.NewFile("bash", "#! /bin/bash -e\n", 0o755), newFile("plain", "#!/bin/sh\n"))
	for expected, entryPoint := range map[string][]string{
		"CRLF": {"/crlf"}, `a script for "/bin/bash"`: {"/bash"}, "chmod": {"/plain"}, "no ENTRYPOINT": nil,
	} {
		root, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, v1.Config{Entrypoint: entryPoint}, layer)))
		require.NoError(t, err)
		_, err = bundle.Command(root, bundle.Function{Runtime: bundle.RuntimeProvided})
		requireInvalid(t, err, expected)
	}
}

func TestCompressedArchiveIsReadAndAnotherFileRefused(t *testing.T) {
	t.Parallel()
	var archive bytes.Buffer
	compressor, archivePath := gzip.NewWriter(&archive), filepath.Join(t.TempDir(), "shop.tar.gz")
	image := images.NewImage(t, v1.Config{}, images.NewLayer(t, newFile("srv/file", "content")))
	require.NoError(t, errors.Join(tarball.Write(nil, image, compressor), compressor.Close(), os.WriteFile(archivePath, archive.Bytes(), 0o644)))
	root, err := assembleLocal(t, archivePath)
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"file": "content"}, describeFiles(t, filepath.Join(root, "srv")))

	require.NoError(t, os.Truncate(archivePath, 100))
	_, err = assembleLocal(t, archivePath)
	requireInvalid(t, err, "not an archive of `docker save`")
}

func TestWhiteoutBelowALinkOrFileOfItsOwnLayerHidesNothing(t *testing.T) {
	t.Parallel()
	lower := images.NewLayer(t, newFile("app/config/prices", "old"), newFile("shared/prices", "new"), newFile("shared/deleted", ""),
		images.NewEntry(tar.TypeSymlink, "alias", "app"), images.NewEntry(tar.TypeSymlink, "lower", "shared"))
	for _, replacement := range []images.Entry{images.NewEntry(tar.TypeSymlink, "app/config", "/shared"), newFile("app/config", "")} {
		for _, whiteout := range []string{"app/config/.wh.prices", "./app/config/.wh..wh..opq", "alias/config/.wh.prices", "app/config/nested/.wh.file"} {
			upper := images.NewLayer(t, replacement, newFile(whiteout, ""), newFile("lower/.wh.deleted", ""))
			root, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, v1.Config{}, lower, upper)))
			require.NoError(t, err)
			assert.Equal(t, map[string]string{"prices": "new"}, describeFiles(t, filepath.Join(root, "shared")), whiteout)
		}
	}
}

func TestWhiteoutBelowALinkThatItsLayerRestatesAppliesToTheTarget(t *testing.T) {
	t.Parallel()
	link := images.NewEntry(tar.TypeSymlink, "lib", "usr/lib")
	lower := images.NewLayer(t, newFile("usr/lib/kept", "kept"), newFile("usr/lib/secret", ""), newFile("usr/lib/nested/secret", ""), link)
	upper := images.NewLayer(t, link, newFile("lib/.wh.secret", ""), newFile("lib/nested/.wh..wh..opq", ""))
	root, err := assembleLocal(t, images.WriteLayout(t, images.NewImage(t, v1.Config{}, lower, upper)))
	require.NoError(t, err)
	assert.FileExists(t, filepath.Join(root, "usr/lib/kept"))
	assert.NoFileExists(t, filepath.Join(root, "usr/lib/secret"))
	assert.NoFileExists(t, filepath.Join(root, "usr/lib/nested/secret"))
}

func TestIndexMayListOneImageInSeveralForms(t *testing.T) {
	t.Parallel()
	image := images.NewImage(t, v1.Config{}, images.NewLayer(t, newFile("srv/file", "content")))
	root, err := assembleLocal(t, images.WriteLayout(t, image, mutate.Annotations(image, map[string]string{"compression": "other"}).(v1.Image)))
	require.NoError(t, err)
	assert.Equal(t, map[string]string{"file": "content"}, describeFiles(t, filepath.Join(root, "srv")))
}
