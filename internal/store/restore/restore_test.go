package restore

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/backup/backupfile"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

func makeTruncatedBackup(t *testing.T) *bytes.Buffer {
	var truncated bytes.Buffer
	output, err := backupfile.NewWriter(&truncated)
	require.NoError(t, err)
	hash, stored := chunk.Encode([]byte("content"))
	frame, err := proto.Marshal(&wire.BackupFrame{Chunks: &wire.ChunkBatch{Hashes: hash[:], Stored: [][]byte{stored}}})
	require.NoError(t, err)
	require.NoError(t, output.WriteFrame(frame))
	return &truncated
}

func TestRefusedRestoreRemovesOnlyItsOwnFiles(t *testing.T) {
	target := Target{Name: "store", DataDirectory: t.TempDir(), Stores: []*wire.Store{{Name: "store", Address: "127.0.0.1:1"}}}
	otherPath := filepath.Join(target.DataDirectory, "other")
	require.NoError(t, os.WriteFile(otherPath, nil, 0o600))

	_, err := FillStore(t.Context(), target, makeTruncatedBackup(t))
	require.ErrorContains(t, err, "ends before its last frame")
	paths, err := filepath.Glob(filepath.Join(target.DataDirectory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{otherPath}, paths)
}

func TestRepeatedRestoreReusesTheOwnerObjectThatItCouldNotDelete(t *testing.T) {
	const ownerKeyPrefix = "prefix/v1/owners/restore-"
	bucket := origintest.StartMemoryBucket(t)
	var canDelete atomic.Bool
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodDelete && strings.Contains(request.URL.Path, ownerKeyPrefix) && !canDelete.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		server.ServeHTTP(writer, request)
	})
	target := Target{Name: "store", DataDirectory: t.TempDir(), Stores: []*wire.Store{{Name: "store", Address: "127.0.0.1:1"}}, OriginURL: bucket.GetURL("prefix")}
	for range 2 {
		_, err := FillStore(t.Context(), target, makeTruncatedBackup(t))
		require.ErrorContains(t, err, "which prevents collection")
		require.Len(t, bucket.ListKeys(ownerKeyPrefix), 1)
	}

	canDelete.Store(true)
	_, err := FillStore(t.Context(), target, makeTruncatedBackup(t))
	require.ErrorContains(t, err, "ends before its last frame")
	require.Empty(t, bucket.ListKeys(ownerKeyPrefix))
	entries, err := os.ReadDir(target.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
