package imagefs

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// rangesPerJob bounds the time for which one installRanges call occupies a notifier thread.
const rangesPerJob = 32

// ListChunkHashes returns the hashes of those ranges that are not holes, and those ranges.
func (v *Volume) ListChunkHashes(ctx context.Context, ranges []manifest.Range) (hashes []chunk.Hash, dataRanges []manifest.Range, err error) {
	v.prefetchTable()
	hashes, dataRanges = make([]chunk.Hash, 0, len(ranges)), make([]manifest.Range, 0, len(ranges))
	for _, current := range ranges {
		if current.ChunkIndex != manifest.NoChunk {
			hash, err := v.manifest.GetChunkHash(ctx, int(current.ChunkIndex))
			if err != nil {
				return nil, nil, err
			}
			hashes, dataRanges = append(hashes, hash), append(dataRanges, current)
		}
	}
	return hashes, dataRanges, nil
}

// fetchRanges passes each range's stored chunk to deliver, one call at a time. That of a hole is nil.
func (v *Volume) fetchRanges(ctx context.Context, ranges []manifest.Range, deliver func(start manifest.Page, stored []byte)) error {
	hashes, dataRanges, err := v.ListChunkHashes(ctx, ranges)
	if err != nil {
		return err
	}
	for _, current := range ranges {
		if current.ChunkIndex == manifest.NoChunk {
			deliver(current.Start, nil)
		}
	}
	if len(hashes) == 0 {
		return nil
	}
	return v.config.Subscribe(ctx, hashes, chunk.AccessPrivate, func(index int, stored []byte) { deliver(dataRanges[index].Start, stored) })
}

// installRanges fetches ranges in bulk and stores them at normal priority, for a reader that is about to
// need them. It ignores errors, because a page that is not there is served by a fault.
func (v *Volume) installRanges(ranges []manifest.Range, installedPages prometheus.Counter) {
	type arrival struct {
		start  manifest.Page
		stored []byte
	}
	arrivals := make(chan arrival, len(ranges))
	go func() {
		defer close(arrivals)
		ctx, cancel := context.WithTimeout(v.ctx, v.fileSystem.fetchTimeout)
		defer cancel()
		_ = v.fetchRanges(ctx, ranges, func(start manifest.Page, stored []byte) { arrivals <- arrival{start, stored} })
	}()
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	for first := range arrivals {
		v.fileSystem.notifier.run(func(device notifyDevice) {
			for current, count := first, 1; ; current, count = <-arrivals, count+1 {
				if data, err := decodeRange(*buffer, current.stored, v.manifest.ChunkSize()); err == nil && !v.isOvertaken(current.start) {
					installedPages.Add(float64(v.storeRun(device, current.start, data)))
				}
				if count == rangesPerJob || len(arrivals) == 0 {
					return
				}
			}
		})
	}
}

// decodeRange returns the contents of a range, in buffer, padded with zeros to chunkSize.
func decodeRange(buffer, stored []byte, chunkSize int) ([]byte, error) {
	if len(stored) == 0 {
		return zeroChunk[:chunkSize], nil
	}
	data, err := chunk.Decode(buffer[:0], stored)
	if err != nil {
		return nil, err
	}
	if len(data) > chunkSize {
		return nil, fmt.Errorf("data chunk has %d bytes, expected at most %d", len(data), chunkSize)
	}
	return append(data, zeroChunk[len(data):chunkSize]...), nil
}
