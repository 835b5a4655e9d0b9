package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func writeBundle(t testing.TB, options Options) []byte {
	var output bytes.Buffer
	require.NoError(t, Write(t.Context(), &output, options))
	return output.Bytes()
}

func extractBundle(t testing.TB, options Options) string {
	root := filepath.Join(t.TempDir(), "root")
	require.NoError(t, Extract(t.Context(), bytes.NewReader(writeBundle(t, options)), root))
	return root
}

// runInRoot runs a program as an unprivileged user who sees only root.
func runInRoot(t *testing.T, root string, argv ...string) string {
	program, err := Command(root, Function{Runtime: RuntimePython, Handler: "app.handler"})
	require.NoError(t, err)
	command := &exec.Cmd{Path: argv[0], Args: argv, Env: program.Environment, Dir: TaskRoot}
	command.SysProcAttr = &syscall.SysProcAttr{Chroot: root, Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestPythonRootIsSelfContained(t *testing.T) {
	directory := writeDirectory(t, member{"app.py", "NAME = 'private'", 0o600})
	root := extractBundle(t, Options{Path: directory, Runtime: RuntimePython, Handler: "app.handler"})
	output := runInRoot(t, root, pythonExecutable, "-c", `
import app, ctypes, getpass, importlib.util, sqlite3, ssl, subprocess, zlib, zoneinfo
print(app.NAME, getpass.getuser(), zoneinfo.ZoneInfo("Asia/Tokyo"), bool(ssl.create_default_context().get_ca_certs()))
print(importlib.util.find_spec("pip"), importlib.util.find_spec("test"), subprocess.getoutput("echo a | sed s/a/b/"))`)
	assert.Equal(t, "private sandbox Asia/Tokyo True\nNone None b\n", output)
}

// The expected values are those of glibc's en_US.UTF-8.
func TestRootHasLambdasLocale(t *testing.T) {
	root := extractBundle(t, Options{Path: writeDirectory(t, member{"app.py", "", 0}), Runtime: RuntimePython, Handler: "app.handler"})
	script := `
import datetime, locale
print(locale.setlocale(locale.LC_ALL, ""), locale.getpreferredencoding(), f"{1234567.5:.10n}")
print(locale.currency(-1234.5, grouping=True), locale.currency(1, international=True))
print(datetime.datetime(2030, 1, 2, 15, 4, 5, tzinfo=datetime.timezone.utc).strftime("%x|%X|%a %b"))`
	assert.Equal(t, "en_US.UTF-8 UTF-8 1,234,567.5\n-$1,234.50 USD 1.00\n01/02/2030|03:04:05 PM|Wed Jan\n", runInRoot(t, root, pythonExecutable, "-c", script))
	assert.Equal(t, "Thu Jan  1 12:00:00 AM UTC 1970\n", runInRoot(t, root, "/bin/date", "-d@0"))

	require.NoError(t, os.RemoveAll(filepath.Join(root, lambdaLocaleDirectory)))
	assert.Equal(t, "C.UTF-8\n", runInRoot(t, root, "/bin/sh", "-c", "echo $LANG"))
}

func TestScriptBootstrapGetsItsInterpreter(t *testing.T) {
	for _, script := range []string{
		"\uFEFF#!/bin/bash\r\nif true; then\r\necho ran\r\nfi\r\n",
		"#!/bin/sh\recho ran\r",
		"#!/usr/bin/env python3\nprint('ran')",
		"#!/usr/local/bin/node\nconsole.log('ran')",
	} {
		root := extractBundle(t, Options{Path: writeZip(t, member{"bootstrap", script, 0}), Runtime: RuntimeProvided})
		assert.Equal(t, "ran\n", runInRoot(t, root, TaskRoot+"/bootstrap"))
	}
}

func TestDynamicBootstrapGetsItsLibraries(t *testing.T) {
	// gzip is on every machine and is not among basicTools.
	executable, err := os.ReadFile("/bin/gzip")
	require.NoError(t, err)
	root := extractBundle(t, Options{Path: writeZip(t, member{"bootstrap", string(executable), 0o644}), Runtime: RuntimeProvided})
	assert.Contains(t, runInRoot(t, root, TaskRoot+"/bootstrap", "--help"), "compress")
}

func TestBundleDependsOnlyOnContent(t *testing.T) {
	members := []member{{"app.py", "code", 0o600}, {"lib/data", "data", 0}}
	options := Options{Path: writeDirectory(t, members...), Runtime: RuntimePython, Handler: "app.handler"}
	expected := writeBundle(t, options)
	options.Path = writeZip(t, members[1], members[0])
	assert.True(t, bytes.Equal(expected, writeBundle(t, options)))
}

func TestCachedLayerCarriesNothingOver(t *testing.T) {
	cache := &Cache{}
	for _, script := range []string{"#!/usr/local/bin/bash\ncurl", "#!/bin/sh", "#!/usr/bin/python3", "#!/bin/sh\ncurl"} {
		options := Options{Path: writeZip(t, member{"bootstrap", script, 0}), Runtime: RuntimeProvided}
		expected := writeBundle(t, options)
		options.Cache = cache
		assert.True(t, bytes.Equal(expected, writeBundle(t, options)), script)
	}
}

func TestConcurrentWritesBuildOneLayer(t *testing.T) {
	shim := filepath.Join(t.TempDir(), "python")
	require.NoError(t, os.WriteFile(shim, []byte("#!/bin/sh\necho probed >> \"$0.log\"\nexec python3 \"$@\"\n"), 0o755))
	options := Options{
		Path: writeDirectory(t, member{"app.py", "", 0o644}), Runtime: RuntimePython, Handler: "app.handler", Interpreter: shim, Cache: &Cache{},
	}
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() { assert.NoError(t, Write(t.Context(), io.Discard, options)) })
	}
	writers.Wait()
	probes, err := os.ReadFile(shim + ".log")
	require.NoError(t, err)
	assert.Equal(t, "probed\n", string(probes))
}

func TestWriteStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := Write(ctx, io.Discard, Options{Path: writeZip(t, member{"bootstrap", "#!/bin/sh", 0}), Runtime: RuntimeProvided})
	assert.ErrorIs(t, err, context.Canceled)
}

// encodeTar returns an uncompressed bundle that ends after the last header.
func encodeTar(t testing.TB, headers ...tar.Header) []byte {
	var output bytes.Buffer
	archive := tar.NewWriter(&output)
	require.NoError(t, writeEntry(t.Context(), archive, formatFile, newContentEntry([]byte(formatVersion)), nil))
	require.NoError(t, archive.Flush())
	for _, header := range headers {
		require.NoError(t, archive.WriteHeader(&header))
	}
	return output.Bytes()
}

func compress(content []byte) []byte { return zstd.EncodeTo(nil, content) }

func TestExtractRefusesMalformedBundles(t *testing.T) {
	outside := t.TempDir()
	link := tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: outside}
	fileLink := tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: outside + "/file"}
	valid := compress(encodeTar(t, link))
	for name, stream := range map[string][]byte{
		"parent":          compress(encodeTar(t, tar.Header{Name: "../file"})),
		"absolute":        compress(encodeTar(t, tar.Header{Name: outside + "/file"})),
		"through a link":  compress(encodeTar(t, link, tar.Header{Name: "link/file"})),
		"over a link":     compress(encodeTar(t, fileLink, tar.Header{Name: "link"})),
		"link, directory": compress(encodeTar(t, link, tar.Header{Typeflag: tar.TypeDir, Name: "link"})),
		"hard link":       compress(encodeTar(t, tar.Header{Typeflag: tar.TypeLink, Name: "file", Linkname: outside})),
		"device":          compress(encodeTar(t, tar.Header{Typeflag: tar.TypeChar, Name: "file"})),
		"oversized":       compress(encodeTar(t, tar.Header{Name: "file", Size: 1 << 40})),
		"short file":      compress(encodeTar(t, tar.Header{Name: "file", Size: 1})),
		"other format":    compress(bytes.Replace(encodeTar(t), []byte(formatVersion), []byte("3\n"), 1)),
		"truncated":       valid[:len(valid)-1],
		"empty":           nil,
	} {
		var invalid *InvalidError
		assert.ErrorAs(t, Extract(t.Context(), bytes.NewReader(stream), t.TempDir()), &invalid, name)
	}
	assert.NoError(t, os.Remove(outside), "the outside directory must still be empty")
}

func TestFailedTransferIsNotTheUsersFault(t *testing.T) {
	cause := errors.New("connection reset")
	err := Extract(t.Context(), io.MultiReader(bytes.NewReader(compress(encodeTar(t))[:20]), iotest.ErrReader(cause)), t.TempDir())
	assert.ErrorIs(t, err, cause)
}

// FuzzExtract checks that any tar stream is either extracted or invalid, and
// that nothing appears beside the root.
func FuzzExtract(f *testing.F) {
	f.Add(encodeTar(f, tar.Header{Typeflag: tar.TypeDir, Name: "a"}, tar.Header{Name: "a/b"}))
	f.Add(encodeTar(f, tar.Header{Typeflag: tar.TypeSymlink, Name: "é", Linkname: ".."}, tar.Header{Name: "é/b"}))
	f.Fuzz(func(t *testing.T, archive []byte) {
		parent := t.TempDir()
		root := filepath.Join(parent, "root")
		if err := Extract(t.Context(), bytes.NewReader(compress(archive)), root); err != nil {
			var invalid *InvalidError
			require.ErrorAs(t, err, &invalid)
		}
		require.NoError(t, os.RemoveAll(root))
		require.NoError(t, os.Remove(parent))
	})
}

func BenchmarkWrite(b *testing.B) {
	directory := writeDirectory(b, member{"app.py", "", 0}, member{"app.js", "", 0}, member{"bootstrap", "#!/bin/sh", 0})
	for _, runtime := range []string{RuntimePython, RuntimeNode, RuntimeProvided} {
		for name, cache := range map[string]*Cache{"first": nil, "cached": {}} {
			b.Run(runtime+"/"+name, func(b *testing.B) {
				options := Options{Path: directory, Runtime: runtime, Handler: "app.handler", Cache: cache}
				bundleBytes := len(writeBundle(b, options))
				for b.Loop() {
					require.NoError(b, Write(b.Context(), io.Discard, options))
				}
				b.ReportMetric(float64(bundleBytes)/1e6, "MB")
			})
		}
	}
}
