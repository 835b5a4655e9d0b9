package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/backup/backupfile"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestRefusedRestoreRemovesOnlyItsOwnFiles(t *testing.T) {
	var truncated bytes.Buffer
	output, err := backupfile.NewWriter(&truncated)
	require.NoError(t, err)
	hash, stored := chunk.Encode([]byte("content"))
	require.NoError(t, (&writer{output: output}).writeFrame(&wire.BackupFrame{Chunks: &wire.ChunkBatch{Hashes: hash[:], Stored: [][]byte{stored}}}))
	target := Target{Name: "store", DataDirectory: t.TempDir(), Stores: []*wire.Store{{Name: "store", Address: "127.0.0.1:1"}}}
	otherPath := filepath.Join(target.DataDirectory, "other")
	require.NoError(t, os.WriteFile(otherPath, nil, 0o600))

	_, err = Restore(t.Context(), target, &truncated)
	require.ErrorContains(t, err, "ends before its last frame")
	paths, err := filepath.Glob(filepath.Join(target.DataDirectory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{otherPath}, paths)
}
