package bundle

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// member is a zip entry. A zero mode means that the zip stores none.
type member struct {
	name, content string
	mode          fs.FileMode
}

func newLink(name, target string) member { return member{name, target, fs.ModeSymlink | 0o777} }

func writeZipWith(t testing.TB, fill func(*zip.Writer)) string {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	fill(archive)
	require.NoError(t, archive.Close())
	zipPath := filepath.Join(t.TempDir(), "function.zip")
	require.NoError(t, os.WriteFile(zipPath, content.Bytes(), 0o644))
	return zipPath
}

func writeZip(t testing.TB, members ...member) string {
	return writeZipWith(t, func(archive *zip.Writer) {
		for _, m := range members {
			header := &zip.FileHeader{Name: m.name}
			if m.mode != 0 {
				header.SetMode(m.mode)
			}
			w, err := archive.CreateHeader(header)
			require.NoError(t, err)
			_, err = w.Write([]byte(m.content))
			require.NoError(t, err)
		}
	})
}

func writeDirectory(t testing.TB, members ...member) string {
	directory := t.TempDir()
	for _, m := range members {
		filePath := filepath.Join(directory, m.name)
		require.NoError(t, os.MkdirAll(filepath.Dir(filePath), 0o755))
		if m.mode&fs.ModeSymlink != 0 {
			require.NoError(t, os.Symlink(strings.ReplaceAll(m.content, "$PACKAGE", directory), filePath))
		} else {
			require.NoError(t, os.WriteFile(filePath, []byte(m.content), cmp.Or(m.mode, 0o644)))
		}
	}
	return directory
}

// describeTask returns each file and link that the package puts in TaskRoot.
func describeTask(t *testing.T, packagePath, runtime, handler string) map[string]string {
	point, err := parseEntryPoint(runtime, handler)
	require.NoError(t, err)
	files, err := readPackage(t.Context(), packagePath, newPackageQuota())
	require.NoError(t, err)
	files, err = point.findTaskRoot(files)
	require.NoError(t, err)
	_, err = repairExecutables(t.Context(), files)
	require.NoError(t, err)

	description := map[string]string{}
	for name, file := range files {
		switch file.kind {
		case tar.TypeSymlink:
			description[name] = "-> " + file.target
		case tar.TypeReg:
			content, err := file.readPrefix(file.size)
			require.NoError(t, err)
			description[name] = map[bool]string{true: "executable "}[file.isExecutable] + string(content)
		}
	}
	return description
}

func requireRefusal(t *testing.T, options Options, expectedTexts ...string) {
	t.Helper()
	var output bytes.Buffer
	err := Write(t.Context(), &output, options)
	var invalid *InvalidError
	require.ErrorAs(t, err, &invalid)
	for _, expected := range expectedTexts {
		assert.ErrorContains(t, err, expected)
	}
	assert.Zero(t, output.Len())
}

func TestZipsFromEveryToolGiveTheSameFiles(t *testing.T) {
	expected := map[string]string{"main.py": "code", "lib/é.txt": "data"}
	for name, members := range map[string][]member{
		"clean":           {{"main.py", "code", 0o644}, {"lib/", "", fs.ModeDir | 0o755}, {"lib/é.txt", "data", 0o600}},
		"backslashes":     {{"main.py", "code", 0}, {`lib\`, "", 0}, {`lib\é.txt`, "data", 0}},
		"code page 437":   {{"main.py", "code", 0}, {"lib/\x82.txt", "data", 0}},
		"dot prefix":      {{"./", "", 0}, {"./main.py", "code", 0}, {"./lib//é.txt", "data", 0}},
		"leading slash":   {{"/main.py", "code", 0}, {"/lib/é.txt", "data", 0}},
		"appended update": {{"main.py", "old", 0}, {"lib/é.txt", "data", 0}, {"main.py", "code", 0}},
		"wrapped twice":   {{"a/b/main.py", "code", 0}, {"a/b/lib/é.txt", "data", 0}},
		"macOS Finder": {
			{"app/main.py", "code", 0}, {"app/lib/é.txt", "data", 0}, {".DS_Store", "x", 0},
			{"__MACOSX/app/._main.py", "x", 0}, {"app/.git/HEAD", "x", 0},
		},
	} {
		assert.Equal(t, expected, describeTask(t, writeZip(t, members...), RuntimePython, "main.handler"), name)
	}
}

func TestHandlerMayNameTheWrappingDirectory(t *testing.T) {
	zipPath := writeZip(t, member{"app/main.py", "code", 0}, member{"app/main.mjs", "code", 0})
	for handler, runtime := range map[string]string{
		"app/main.handler": RuntimePython, "app.main.handler": RuntimePython, "./app/main.routes.get": RuntimeNode,
	} {
		assert.Contains(t, describeTask(t, zipPath, runtime, handler), "app/main.py")
	}
}

func TestInnerLinksStayLinks(t *testing.T) {
	members := []member{
		{"src/index.js", "code", 0o644},
		newLink("index.js", "src/index.js"),
		{"node_modules/.pnpm/a@1/node_modules/a/index.js", "a", 0o644},
		newLink("node_modules/a", ".pnpm/a@1/node_modules/a"),
		newLink("through", "node_modules/a/../../../../../src"),
		newLink("absolute", "/var/task/src"),
		newLink("cache", "/tmp/cache"),
		newLink("dangling", "absent"),
		{".venv/pyvenv.cfg", "", 0o644},
		newLink(".venv/bin/python3", "/usr/bin/python3"),
		newLink(".venv/bin/python", "python3"),
	}
	actual := describeTask(t, writeZip(t, members...), RuntimeNode, "index.handler")
	assert.Equal(t, actual, describeTask(t, writeDirectory(t, members...), RuntimeNode, "index.handler"))
	assert.Equal(t, "-> .pnpm/a@1/node_modules/a", actual["node_modules/a"])
	assert.Len(t, actual, len(members)-2)

	directory := writeDirectory(t, member{"index.js", "", 0}, newLink("lib/alias.js", "$PACKAGE/index.js"))
	assert.Equal(t, "-> ../index.js", describeTask(t, directory, RuntimeNode, "index.handler")["lib/alias.js"])
}

func TestScriptsAndBinariesBecomeExecutable(t *testing.T) {
	members := []member{
		{"bootstrap", "\uFEFF#!/bin/sh\r\necho\r\n", 0}, {"tool", elf.ELFMAG, 0o644},
		{"marked", "data", 0o700}, {"data.csv", "\uFEFFa\r\n", 0},
	}
	expected := map[string]string{
		"bootstrap": "executable #!/bin/sh\necho\n", "tool": "executable " + elf.ELFMAG,
		"marked": "executable data", "data.csv": "\uFEFFa\r\n",
	}
	assert.Equal(t, expected, describeTask(t, writeZip(t, members...), RuntimeProvided, ""))
	assert.Equal(t, expected, describeTask(t, writeDirectory(t, members...), RuntimeProvided, ""))
}

func TestBinaryDataAfterAShebangKeepsItsBytes(t *testing.T) {
	main := member{"main.py", "", 0}
	for _, content := range []string{
		"#!/usr/bin/env python3\r\nPK\x03\x04\r\n\r\x00", // a zipapp
		"\uFEFF#!/bin/sh\nexit\n\x1f\x8b\x08\r\n",
		"#!/bin/sh\r\nexit\r\n\xff\r\xfe\r\n",
		"#!SILK_V3\r\n\r", // audio
		"#![doc = include_str!(\"../README\")]\r\n",
	} {
		assert.Equal(t, "executable "+content, describeTask(t, writeZip(t, main, member{"data", content, 0}), RuntimePython, "main.handler")["data"])
	}
	requireRefusal(t, Options{Path: writeZip(t, member{"bootstrap", "#!/bin/sh\r\n\x00", 0}), Runtime: RuntimeProvided}, "carriage return")
}

func TestOnlyLineEndingsOfAScriptAreConverted(t *testing.T) {
	for content, expected := range map[string]string{
		"#!/bin/sh\r\nprintf 'a\rb'\r\necho\n": "#!/bin/sh\nprintf 'a\rb'\necho\n",
		"#! /bin/sh\r\n# caf\xe9\r\n":          "#! /bin/sh\n# caf\xe9\n",
		"#!/bin/sh\recho\r\n":                  "#!/bin/sh\necho\n",
	} {
		assert.Equal(t, "executable "+expected, describeTask(t, writeZip(t, member{"bootstrap", content, 0}), RuntimeProvided, "")["bootstrap"])
	}
}

func TestBadPackagesAreRefusedWithTheirCause(t *testing.T) {
	main := member{"main.py", "", 0}
	for expected, members := range map[string][]member{
		`"secret" is a symbolic link to "/etc/hostname"`: {main, newLink("secret", "/etc/hostname")},
		`"lib/up" is a symbolic link to "../../x"`:       {main, newLink("lib/up", "../../x")},
		`"b" is a symbolic link to "a/.."`:               {main, newLink("a", "."), newLink("b", "a/..")},
		`"loop" is a symbolic link`:                      {main, newLink("loop", "loop")},
		`"link/file" is inside "link"`:                   {main, newLink("link", "/tmp"), {"link/file", "", 0}},
		`"lib" is both a directory and a file`:           {main, {"lib/file", "", 0}, {"lib", "", 0}},
		`"../file" does not name a path inside`:          {main, {`..\file`, "", 0}},
		`is too long`:                                    {main, {strings.Repeat("a/", 600), "", 0}},
		`it has "src/main.py"`:                           {{"src/main.py", "", 0}, {"README", "", 0}},
		`it has "Main.py"`:                               {{"Main.py", "", 0}},
		`the package is empty`:                           nil,
	} {
		requireRefusal(t, Options{Path: writeZip(t, members...), Runtime: RuntimePython, Handler: "main.handler"}, expected)
	}
}

func TestBadBootstrapsAreRefusedWithTheFix(t *testing.T) {
	arm64 := elf.ELFMAG + strings.Repeat("\x00", 14) + "\xb7" + strings.Repeat("\x00", 45)
	for expected, file := range map[string]member{
		"Windows executable":             {"bootstrap", "MZ", 0},
		"macOS executable":               {"bootstrap", "\xcf\xfa\xed\xfe", 0},
		"built for EM_AARCH64":           {"bootstrap", arm64, 0},
		"starts with #!":                 {"bootstrap", "echo", 0o755},
		`script for "ruby"`:              {"bootstrap", "#!/usr/bin/env -S ruby -w\n", 0},
		`rename or move "bootstrap.exe"`: {"bootstrap.exe", "MZ", 0},
		"go build -o bootstrap":          {"main.go", "", 0},
	} {
		requireRefusal(t, Options{Path: writeZip(t, file), Runtime: RuntimeProvided}, expected)
	}
}

func TestBadOptionsAreRefusedWithTheFix(t *testing.T) {
	directory := writeDirectory(t, member{"app.py", "", 0})
	requireRefusal(t, Options{Path: directory, Runtime: "python3.11"}, `unknown runtime "python3.11"`)
	for _, handler := range []string{"", "app", "app.", ".handler", "../app.handler"} {
		requireRefusal(t, Options{Path: directory, Runtime: RuntimePython, Handler: handler}, "MODULE.FUNCTION")
		requireRefusal(t, Options{Path: directory, Runtime: RuntimeNode, Handler: handler}, "MODULE.FUNCTION")
	}
	options := Options{Path: filepath.Join(directory, "app.py"), Runtime: RuntimePython, Handler: "app.handler"}
	requireRefusal(t, options, "neither a directory nor a complete zip file")
	options.Path = filepath.Join(directory, "absent")
	requireRefusal(t, options, "no such file")
	options.Path = directory
	t.Setenv("PATH", directory)
	requireRefusal(t, options, "apt-get install python3", "--interpreter")
}

func TestZipLimitsAreCheckedBeforeUnpacking(t *testing.T) {
	for expected, header := range map[string]zip.FileHeader{
		"more than 8 GiB":       {UncompressedSize64: MaxUnpackedBytes + 1},
		`"bootstrap" has 18446`: {UncompressedSize64: 1<<64 - 1},
		"encrypted":             {Flags: zipFlagEncrypted},
		"compression method 14": {Method: 14},
		"damaged":               {UncompressedSize64: 10, Method: zip.Deflate},
	} {
		header.Name = bootstrapName
		zipPath := writeZipWith(t, func(archive *zip.Writer) {
			_, err := archive.CreateRaw(&header)
			require.NoError(t, err)
		})
		requireRefusal(t, Options{Path: zipPath, Runtime: RuntimeProvided}, expected)
	}

	// Directories that the zip only implies count too.
	members := make([]member, MaxEntryCount/10+2)
	for index := range members {
		members[index].name = fmt.Sprintf("%d/a/b/c/d/e/f/g/h/file", index)
	}
	requireRefusal(t, Options{Path: writeZip(t, members...), Runtime: RuntimeProvided}, "more than 250000 entries")
}

func TestOnlyCurrentBytecodeIsPinned(t *testing.T) {
	source := newContentEntry([]byte("code"))
	source.modifiedAt = time.Unix(1000, 0)
	newBytecode := func(flags, timestamp, size uint32) entry {
		header, _ := binary.Append(nil, binary.LittleEndian, []uint32{7, flags, timestamp, size})
		return newContentEntry(append(header, "body"...))
	}
	files := tree{
		"current.py": source, "__pycache__/current.cpython-311.pyc": newBytecode(0, 1000, 4),
		"edited.py": source, "__pycache__/edited.cpython-311.pyc": newBytecode(0, 999, 4),
		"__pycache__/removed.cpython-311.pyc": newBytecode(0, 1000, 4),
	}
	require.NoError(t, pinBytecode(files))
	assert.Equal(t, []string{"__pycache__/current.cpython-311.pyc", "current.py", "edited.py"}, slices.Sorted(maps.Keys(files)))
	expected, _ := newBytecode(bytecodeFlagHashBased, 0, 0).readPrefix(100)
	actual, err := files["__pycache__/current.cpython-311.pyc"].readPrefix(100)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}
