package origin

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

type storedChunk struct {
	hash   chunk.Hash
	stored []byte
}

func encodeBatch(chunks []storedChunk) (batch *wire.ChunkBatch, byteCount int) {
	batch = &wire.ChunkBatch{}
	for _, added := range chunks {
		batch.Hashes = append(batch.Hashes, added.hash[:]...)
		batch.Stored = append(batch.Stored, added.stored)
		byteCount += len(added.stored)
	}
	return batch, byteCount
}

func listHashes(chunks []storedChunk) []chunk.Hash {
	hashes := make([]chunk.Hash, len(chunks))
	for index := range chunks {
		hashes[index] = chunks[index].hash
	}
	return hashes
}

func parseHashes(joined []byte) ([]chunk.Hash, error) {
	hashes, err := chunk.SplitHashes(joined)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return hashes, nil
}

func verifyBatch(batch *wire.ChunkBatch, metrics *metrics) ([]storedChunk, error) {
	hashes, err := parseHashes(batch.Hashes)
	if err != nil {
		return nil, err
	}
	if len(hashes) != len(batch.Stored) {
		return nil, status.Errorf(codes.InvalidArgument, "batch has %d hashes and %d chunks", len(hashes), len(batch.Stored))
	}
	chunks := make([]storedChunk, len(hashes))
	for index, stored := range batch.Stored {
		if len(stored) > chunk.MaxStoredSize {
			return nil, status.Errorf(codes.InvalidArgument, "chunk %s has %d bytes, the limit is %d", hashes[index], len(stored), chunk.MaxStoredSize)
		}
		if err := chunk.Verify(hashes[index], stored); err != nil {
			metrics.hashFailures.Inc()
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		chunks[index] = storedChunk{hash: hashes[index], stored: stored}
	}
	return chunks, nil
}

func countStoredBytes(chunks []storedChunk) (byteCount int) {
	for _, counted := range chunks {
		byteCount += len(counted.stored)
	}
	return byteCount
}
