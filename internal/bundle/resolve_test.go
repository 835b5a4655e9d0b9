//go:build linux

package bundle

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestResolveInRootAgreesWithTheKernel(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	generatePath := func() string {
		components := []string{"", "a", "b", "x", "y", ".."}
		var chosen []string
		for range 1 + random.IntN(3) {
			chosen = append(chosen, components[random.IntN(len(components))])
		}
		return strings.Join(chosen, "/") + "/."
	}
	resolvedCount := 0
	for range 30 {
		directory := t.TempDir()
		root := filepath.Join(directory, RootDirectory)
		for _, parent := range []string{".", "a", "a/b", "b"} {
			require.NoError(t, os.MkdirAll(filepath.Join(root, parent), 0o755))
			require.NoError(t, os.Symlink(generatePath(), filepath.Join(root, parent, "x")))
			require.NoError(t, os.Symlink(generatePath(), filepath.Join(root, parent, "y")))
		}
		for range 50 {
			name := generatePath()
			resolved, err := ResolveInRoot(os.DirFS(directory), name)
			file, kernelErr := openInRoot(root, name, unix.O_PATH)
			if kernelErr != nil {
				require.Error(t, err, name)
				continue
			}
			expected, statErr := file.Stat()
			file.Close()
			require.NoError(t, statErr)
			require.NoError(t, err, name)
			actual, err := os.Lstat(filepath.Join(directory, resolved))
			require.NoError(t, err)
			require.True(t, os.SameFile(expected, actual), "%s resolves to %s", name, resolved)
			resolvedCount++
		}
	}
	require.Greater(t, resolvedCount, 300)
}
