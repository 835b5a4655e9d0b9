package verify

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamageChangesOneFileOfItsKind(t *testing.T) {
	const dataBytes = 100
	content := strings.Repeat("x", dataBytes) + strings.Repeat("\x00", 1000)
	files := map[string]string{
		"manifest": "raft/MANIFEST-000007", "log": "raft/000008.log", "table": "raft/000006.sst", "options": "raft/OPTIONS-000009",
		"marker": "raft/marker.manifest.000002.MANIFEST-000007", "chunks": "origin/01.chunks", "index": "origin/01.index", "other": "origin-read-counts",
		"obsolete manifest": "raft/MANIFEST-000001", "set aside": "raft.corrupt/000002.log",
	}
	for _, kind := range fileKinds {
		for _, damage := range kind.damages {
			t.Run(damage+"-"+kind.name, func(t *testing.T) {
				directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
				description, err := kind.damageFile(directory, damage, random)
				require.NoError(t, err)
				require.Empty(t, description)
				for _, name := range files {
					require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o700))
					require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
				}

				description, err = kind.damageFile(directory, damage, random)
				require.NoError(t, err)
				expectedName := files[strings.TrimSuffix(kind.name, "-tail")]
				require.Contains(t, description, expectedName)
				for _, name := range files {
					actual, err := os.ReadFile(filepath.Join(directory, name))
					require.Equal(t, name == expectedName && damage == damageDelete, os.IsNotExist(err))
					require.Equal(t, name != expectedName, strings.HasPrefix(string(actual), content[:dataBytes]), name)
					require.True(t, !kind.isTailOnly || strings.HasPrefix(string(actual), content[:dataBytes-tailBytes]))
				}
			})
		}
	}
}
