package chunklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

func TestWriteBackCoversEachAppendedByteOnce(t *testing.T) {
	directory := t.TempDir()
	log, err := Open(directory, 5*WriteBackBytes/2)
	require.NoError(t, err)
	chunks := chunktest.GenerateSet(1, 8*WriteBackBytes/chunk.MaxSize, chunk.MaxSize)
	for index, hash := range chunks.Hashes {
		require.NoError(t, log.Append(hash, chunks.Stored[index], 0))
	}
	var totalBytes int64
	for writtenBytes, _ := log.WriteBack(); writtenBytes > 0; writtenBytes, _ = log.WriteBack() {
		require.LessOrEqual(t, writtenBytes, int64(WriteBackBytes))
		totalBytes += writtenBytes
	}
	require.Greater(t, log.SizeBytes(), int64(3*WriteBackBytes))
	require.InDelta(t, log.SizeBytes()-WriteBackBytes/2, totalBytes, WriteBackBytes/2, "only the end of the newest segment remains")
	require.NoError(t, log.Close())

	log, err = Open(directory, 5*WriteBackBytes/2)
	require.NoError(t, err)
	defer log.Close()
	writtenBytes, remainingBytes := log.WriteBack()
	require.Zero(t, writtenBytes+remainingBytes)
}
