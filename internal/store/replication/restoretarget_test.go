package replication

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestRefusedRestoreChangesNoFileOfAStore(t *testing.T) {
	stores := []*wire.Store{{Name: "store", Address: "127.0.0.1:1"}}
	config, err := completeConfig(Config{DataDirectory: t.TempDir(), Stores: stores, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	db, err := openDatabase(t.Context(), config)
	require.NoError(t, err)
	db.write(pebble.Sync, func(batch *pebble.Batch) { writeMessage(batch, directoryKey, &wire.StoreDirectory{Version: 1}) })
	require.NoError(t, db.close())
	readFiles := func() map[string]string {
		contents := map[string]string{}
		paths, err := filepath.Glob(filepath.Join(db.path, "*"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
		return contents
	}

	expected := readFiles()
	require.ErrorContains(t, Restore(t.Context(), config, "store", strings.NewReader(""), 0, nil), "already holds a store")
	require.Equal(t, expected, readFiles())
}
