package sandbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

func TestSearchForRubyClientResolvesLinksWithinTheRoot(t *testing.T) {
	t.Parallel()
	writeClient := func(directory string) {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "task"), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "task", rubyClientFile), nil, 0o644))
	}
	for _, link := range []string{"var", "var/task"} {
		for _, isInRoot := range []bool{false, true} {
			directory, target := t.TempDir(), t.TempDir()
			root := filepath.Join(directory, bundle.RootDirectory)
			require.NoError(t, os.MkdirAll(filepath.Join(root, target, "task"), 0o755))
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, link)), 0o755))
			require.NoError(t, os.Symlink(target, filepath.Join(root, link)))
			if isInRoot {
				writeClient(filepath.Join(root, target))
			} else {
				writeClient(target)
			}
			isFound, err := findRubyClient(os.DirFS(directory))
			require.NoError(t, err)
			require.Equal(t, isInRoot, isFound, "with a link at %s", link)
		}
	}
}
