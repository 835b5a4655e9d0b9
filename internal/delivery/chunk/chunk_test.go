package chunk_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

func TestEncodeRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		raw := bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "pattern"), rapid.IntRange(1, 500).Draw(t, "count"))
		hash, stored := chunk.Encode(raw)
		require.NoError(t, chunk.Verify(hash, stored))
		decoded, err := chunk.Decode(nil, stored)
		require.NoError(t, err)
		require.True(t, bytes.Equal(raw, decoded))

		stored[rapid.IntRange(0, len(stored)-1).Draw(t, "offset")] ^= 1
		require.ErrorIs(t, chunk.Verify(hash, stored), chunk.ErrCorrupt)
	})
}

func TestLargestChunkFitsStoredLimit(t *testing.T) {
	stored := chunktest.GenerateSet(1, 1, chunk.MaxSize).Stored[0]
	require.LessOrEqual(t, len(stored), chunk.MaxStoredSize)
	decoded, err := chunk.Decode(nil, stored)
	require.NoError(t, err)
	require.Len(t, decoded, chunk.MaxSize)
}

func TestDecodeRejectsOversizedChunk(t *testing.T) {
	_, stored := chunk.Encode(make([]byte, 4*chunk.MaxSize))
	_, err := chunk.Decode(nil, stored)
	require.Error(t, err)
}

func TestHashFormsRoundTrip(t *testing.T) {
	hashes := chunktest.GenerateSet(1, 3, 16).Hashes
	parsed, err := chunk.ParseHash(hashes[0].String())
	require.NoError(t, err)
	require.Equal(t, hashes[0], parsed)
	split, err := chunk.SplitHashes(chunk.JoinHashes(hashes))
	require.NoError(t, err)
	require.Equal(t, hashes, split)

	_, err = chunk.ParseHash("abcd")
	require.ErrorContains(t, err, "2 bytes")
	_, err = chunk.SplitHashes(make([]byte, 33))
	require.ErrorContains(t, err, "33 bytes")
}
