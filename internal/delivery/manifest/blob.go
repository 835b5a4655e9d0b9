package manifest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const fetchConcurrency = 16

// forEachParallel calls visit for each index below count, and stops at the first error.
func forEachParallel(ctx context.Context, count, concurrency int, visit func(ctx context.Context, index int) error) error {
	if count == 1 {
		return visit(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	var claimedCount atomic.Int64
	for range min(count, concurrency) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(claimedCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := visit(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// LocalSource is a chunk.Source that can decode the chunks on its host without allocating their stored form.
type LocalSource interface {
	// DecodeLocal appends a chunk's contents to dst. After false, Get has the chunk or its error.
	DecodeLocal(dst []byte, hash chunk.Hash) (_ []byte, found bool)
}

func readChunk(ctx context.Context, source chunk.Source, dst []byte, hash chunk.Hash) ([]byte, error) {
	if local, isLocal := source.(LocalSource); isLocal {
		if decoded, found := local.DecodeLocal(dst, hash); found {
			return decoded, nil
		}
	}
	stored, err := source.Get(ctx, hash)
	if err != nil {
		return nil, fmt.Errorf("get chunk %s: %w", hash, err)
	}
	dst, err = chunk.Decode(dst, stored)
	if err != nil {
		return nil, newInvalidError("chunk %s: %v", hash, err)
	}
	return dst, nil
}

// readBlob returns the concatenated contents of chunks.
func readBlob(ctx context.Context, source chunk.Source, chunks []chunk.Hash) ([]byte, error) {
	parts := make([][]byte, len(chunks))
	err := forEachParallel(ctx, len(chunks), fetchConcurrency, func(ctx context.Context, index int) (err error) {
		parts[index], err = readChunk(ctx, source, nil, chunks[index])
		return err
	})
	if len(parts) == 1 {
		return parts[0], err
	}
	return slices.Concat(parts...), err
}

func readMessage(ctx context.Context, source chunk.Source, chunks []chunk.Hash, message proto.Message) error {
	encoded, err := readBlob(ctx, source, chunks)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return newInvalidError("%v", err)
	}
	return nil
}

func readHashes(ctx context.Context, source chunk.Source, chunks []chunk.Hash, expectedCount int) ([]chunk.Hash, error) {
	joined, err := readBlob(ctx, source, chunks)
	if err != nil {
		return nil, err
	}
	if len(joined) != expectedCount*chunk.HashSize {
		return nil, newInvalidError("hash list has %d bytes, expected %d hashes", len(joined), expectedCount)
	}
	return chunk.SplitHashes(joined)
}

// chunkWriter encodes chunks, and passes each distinct one to a sink. Concurrent use is safe.
type chunkWriter struct {
	sink        chunk.Sink
	written     sync.Map // keys are chunk.Hash
	storedBytes atomic.Int64
}

func (w *chunkWriter) writeChunk(ctx context.Context, raw []byte) (chunk.Hash, error) {
	if len(raw) > chunk.MaxSize {
		return chunk.Hash{}, fmt.Errorf("chunk has %d bytes, limit is %d", len(raw), chunk.MaxSize)
	}
	hash, stored := chunk.Encode(raw)
	return hash, w.writeStored(ctx, hash, stored)
}

func (w *chunkWriter) writeStored(ctx context.Context, hash chunk.Hash, stored []byte) error {
	if _, isDuplicate := w.written.LoadOrStore(hash, nil); isDuplicate {
		return nil
	}
	w.storedBytes.Add(int64(len(stored)))
	if err := w.sink.Put(ctx, hash, stored); err != nil {
		return fmt.Errorf("put chunk %s: %w", hash, err)
	}
	return nil
}

// writeBlob splits data into chunks and returns their joined hashes.
func (w *chunkWriter) writeBlob(ctx context.Context, data []byte) ([]byte, error) {
	var joined []byte
	for part := range slices.Chunk(data, chunk.Size) {
		hash, err := w.writeChunk(ctx, part)
		if err != nil {
			return nil, err
		}
		joined = append(joined, hash[:]...)
	}
	return joined, nil
}

func (w *chunkWriter) writeMessageBlob(ctx context.Context, message proto.Message) ([]byte, error) {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return nil, err
	}
	return w.writeBlob(ctx, encoded)
}

func (w *chunkWriter) writeMessageChunk(ctx context.Context, message proto.Message) (chunk.Hash, error) {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return chunk.Hash{}, err
	}
	return w.writeChunk(ctx, encoded)
}
