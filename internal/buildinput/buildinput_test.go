package buildinput_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestInputSurvivesASnapshot(t *testing.T) {
	files := map[string][]byte{
		"empty": {}, "a/b/small": []byte("x"), "a/large": manifesttest.GenerateBytes(1, 50*chunk.Size+1),
		"sparse": slices.Concat(make([]byte, 2*chunk.Size), []byte("data"), make([]byte, 2*chunk.Size)),
	}
	directory := manifesttest.WriteFiles(t, map[string][]byte{"memory": []byte("not in the bundle")})
	root := filepath.Join(directory, "root")
	require.NoError(t, os.Rename(manifesttest.WriteFiles(t, files), root))
	require.NoError(t, os.Chmod(filepath.Join(root, "a/large"), 0o755))
	require.NoError(t, os.Symlink("a/b", filepath.Join(root, "link")))
	snapshot := manifesttest.Build(t, directory)
	_, err := buildinput.Load(t.Context(), snapshot.Store, snapshot.Hash)
	require.ErrorIs(t, err, buildinput.ErrNoSpec)

	require.NoError(t, buildinput.SaveSpec(directory, &wire.BuildSpec{Env: map[string]string{"A": "1"}}))
	snapshot = manifesttest.Build(t, directory)
	input, err := buildinput.Load(t.Context(), snapshot.Store, snapshot.Hash)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"A": "1"}, input.Spec.Env)
	extracted := t.TempDir()
	require.NoError(t, bundle.Assemble(extracted, bundle.RuntimeProvided, input.NewSource(t.Context(), "/")))

	files["link/small"] = files["a/b/small"]
	for name, expected := range files {
		actual, err := os.ReadFile(filepath.Join(extracted, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
	info, err := os.Stat(filepath.Join(extracted, "a/large"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o755), info.Mode())
	require.NoFileExists(t, filepath.Join(extracted, "memory"))
}

func TestStoredFilesReplaceEntriesOfAnEarlierSourceAndFollowNoLink(t *testing.T) {
	loadRoot := func(root string) bundle.Source {
		directory := t.TempDir()
		require.NoError(t, os.Rename(root, filepath.Join(directory, bundle.RootDirectory)))
		require.NoError(t, buildinput.SaveSpec(directory, &wire.BuildSpec{Function: "stored"}))
		snapshot := manifesttest.Build(t, directory)
		input, err := buildinput.Load(t.Context(), snapshot.Store, snapshot.Hash)
		require.NoError(t, err)
		return input.NewSource(t.Context(), "/")
	}
	outside := manifesttest.WriteFiles(t, map[string][]byte{"target": []byte("outside")})
	base := manifesttest.WriteFiles(t, map[string][]byte{"file": []byte("old"), "directory/child": []byte("old"), "kept": []byte("kept")})
	require.NoError(t, os.Symlink(filepath.Join(outside, "target"), filepath.Join(base, "link")))
	require.NoError(t, os.Symlink(outside, filepath.Join(base, "parent")))
	files := map[string][]byte{"file": []byte("1"), "directory": []byte("2"), "link": []byte("3"), "parent/target": []byte("4")}
	for index := range 100 {
		files[fmt.Sprintf("many/%d/%d", index%7, index)] = manifesttest.GenerateBytes(byte(index), index*500)
	}

	extracted := t.TempDir()
	require.NoError(t, bundle.Assemble(extracted, bundle.RuntimeProvided, loadRoot(base), loadRoot(manifesttest.WriteFiles(t, files))))
	files["kept"] = []byte("kept")
	for name, expected := range files {
		actual, err := os.ReadFile(filepath.Join(extracted, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
	actual, err := os.ReadFile(filepath.Join(outside, "target"))
	require.NoError(t, err)
	require.Equal(t, "outside", string(actual))
}
