package bundle

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// countAllocatedBytes includes other goroutines, so its caller must not be a parallel test.
func countAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// writeRepeatedZip writes only a central directory, which lists one name entryCount times.
func writeRepeatedZip(t *testing.T, entryCount, extraBytes int) string {
	record := make([]byte, 46+1+extraBytes)
	copy(record, "PK\x01\x02")
	binary.LittleEndian.PutUint16(record[28:], 1)
	binary.LittleEndian.PutUint16(record[30:], uint16(extraBytes))
	record[46] = 'a'
	end := make([]byte, 22)
	copy(end, "PK\x05\x06")
	binary.LittleEndian.PutUint16(end[10:], uint16(entryCount)) // Readers compare only these 16 bits.
	binary.LittleEndian.PutUint32(end[12:], uint32(entryCount*len(record)))
	zipPath := filepath.Join(t.TempDir(), "function.zip")
	require.NoError(t, os.WriteFile(zipPath, append(slices.Repeat(record, entryCount), end...), 0o644))
	return zipPath
}

func TestZipDirectoryPastItsLimitsIsNotLoaded(t *testing.T) {
	for expected, zipPath := range map[string]string{
		"more than 250000 entries": writeRepeatedZip(t, 4*MaxEntryCount, 0),
		"extra fields":             writeRepeatedZip(t, 2*maxZipMetadataBytes/60_000, 60_000),
	} {
		assert.Less(t, countAllocatedBytes(func() { requireRefusal(t, Options{Path: zipPath, Runtime: RuntimeProvided}, expected) }), uint64(110<<20), expected)
	}
}

func TestDeeplyWrappedZipIsNotCopiedForEachLevel(t *testing.T) {
	members := make([]member, 2000)
	for index := range members {
		members[index].name = fmt.Sprint(strings.Repeat("a/", 500), index)
	}
	options := Options{Path: writeZip(t, members...), Runtime: RuntimePython, Handler: "app.handler"}
	assert.Less(t, countAllocatedBytes(func() { requireRefusal(t, options, "not in the package") }), uint64(100<<20))
}

func TestUnicodePathFieldAppliesIfItMatchesTheName(t *testing.T) {
	zipPath := writeZipWith(t, func(archive *zip.Writer) {
		for _, names := range []struct{ stored, checked, unicode string }{
			{"main.py", "main.py", ""},
			{"dir\\S\xc6o.json", "dir\\S\xc6o.json", `dir\São.json`}, // code page 850
			{"\x95\x5c.csv", "\x95\x5c.csv", "表.csv"},                // Shift JIS, with a backslash as the second byte
			{"renamed.txt", "original.txt", "original.txt"},
		} {
			extra := []byte{0xfe, 0xca, 0, 0, 0x75, 0x70, byte(5 + len(names.unicode)), 0, 1}
			extra = append(binary.LittleEndian.AppendUint32(extra, crc32.ChecksumIEEE([]byte(names.checked))), names.unicode...)
			_, err := archive.CreateHeader(&zip.FileHeader{Name: names.stored, NonUTF8: true, Extra: extra})
			require.NoError(t, err)
		}
	})
	actual := describeTask(t, zipPath, RuntimePython, "main.handler")
	assert.Equal(t, []string{"dir/São.json", "main.py", "renamed.txt", "表.csv"}, slices.Sorted(maps.Keys(actual)))
}

func TestLinksOfAWrappedPackageResolveInItsTaskRoot(t *testing.T) {
	zipPath := writeZip(t, member{"shop/src/main.py", "code", 0o644}, member{"shop/main.py", "/var/task/src/main.py", fs.ModeSymlink | 0o777})
	assert.Contains(t, describeTask(t, zipPath, RuntimePython, "main.handler"), "src/main.py")
}

func TestServerLosesAWrappingDirectoryUnlessItsArgumentsNameIt(t *testing.T) {
	for _, c := range []struct{ handler, stored, expected string }{
		{"server.py", "shop/server.py", "server.py"},
		{"-u ./src/server.py --port 80", "a/shop/src/server.py", "src/server.py"},
		{"/var/task/server.py", "shop/server.py", "server.py"},
		{"-m gunicorn shop.wsgi:application", "shop/shop/wsgi.py", "shop/wsgi.py"},
		{".", "shop/package.json", "package.json"},
		{"-cp lib/* com.example.Main", "shop/lib/shop.jar", "lib/shop.jar"},
		{"-cp . com.example.Main", "com/example/Main.class", "com/example/Main.class"},
		{"shop/server.py", "shop/server.py", "shop/server.py"},
		{"-m shop", "shop/__main__.py", "shop/__main__.py"},
		{"-m uvicorn --app-dir=shop app:app", "shop/app.py", "shop/app.py"},
		{"-m uvicorn main:app", "app/main.py", "main.py"},
		{"-m gunicorn app:app", "app/app.py", "app.py"},
		{"-m gunicorn app:create_app()", "app/__init__.py", "app/__init__.py"},
		{"-m flask --app=main.py:app run", "app/main.py", "main.py"},
		{"-m http.server", "static/index.html", "static/index.html"},
	} {
		p, err := OpenPackage(t.Context(), Options{Path: writeZip(t, member{name: c.stored}), Runtime: RuntimePython, Handler: c.handler, IsServer: true})
		require.NoError(t, err)
		assert.Contains(t, slices.Collect(maps.Keys(p.files)), TaskRoot[1:]+"/"+c.expected, c.handler)
	}
}

func TestRepairedScriptsAreNotKeptInMemory(t *testing.T) {
	script := "#!/bin/sh\r\n" + strings.Repeat("x", 1<<20)
	members := []member{{name: "main.py"}}
	for index := range 32 {
		members = append(members, member{name: fmt.Sprint(index), content: script})
	}
	options := Options{Path: writeZip(t, members...), Runtime: RuntimePython, Handler: "main.handler"}
	readLiveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	initialBytes := readLiveBytes()
	p, err := OpenPackage(t.Context(), options)
	require.NoError(t, err)
	assert.Less(t, readLiveBytes()-initialBytes, int64(16<<20))
	content, err := p.files[TaskRoot[1:]+"/0"].readPrefix(maxScriptBytes)
	require.NoError(t, err)
	assert.Len(t, content, len(script)-1)
}
