package origin

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

// rescanDivisor makes a replica count its surplus again once its size has changed by 1/rescanDivisor.
const rescanDivisor = 64

// GetChunkSize returns the last measurement of this store's chunks, which the caller must not modify. It is nil with a bucket.
func (s *Service) GetChunkSize() *wire.ChunkSize {
	if d, isDisk := s.backend.(*disk); isDisk {
		return d.chunkSize.Load()
	}
	return nil
}

// measureChunks updates chunkSize until ctx ends.
func (d *disk) measureChunks(ctx context.Context) {
	var scannedStores []*wire.Store
	var scannedBytes, surplusBytes int64
	for isRunning := true; isRunning; isRunning = membership.SleepWithJitter(ctx, repairInterval) {
		stores, storedBytes := d.config.Router.Stores(), int64(0)
		for _, segment := range d.replica.log.ListSegments() {
			storedBytes += segment.LiveBytes
		}
		if !slices.EqualFunc(stores, scannedStores, haveSameRank) || max(storedBytes-scannedBytes, scannedBytes-storedBytes) > scannedBytes/rescanDivisor {
			scannedStores, scannedBytes, surplusBytes = stores, storedBytes, d.countSurplusBytes(ctx, stores)
		}
		size := &wire.ChunkSize{StoredBytes: storedBytes}
		if share := tree.ComputeReplicaShares(stores)[d.config.Endpoint.Name()]; share > 0 {
			size.DistinctBytes = int64(float64(max(0, storedBytes-surplusBytes)) / share)
		}
		d.chunkSize.Store(size)
	}
}

func haveSameRank(a, b *wire.Store) bool { return a.Name == b.Name && a.Zone == b.Zone }

// countSurplusBytes returns the size of the chunks that have moved to other stores, and stay here until a collection.
func (d *disk) countSurplusBytes(ctx context.Context, stores []*wire.Store) (byteCount int64) {
	for _, segment := range d.replica.log.ListSegments() {
		if ctx.Err() != nil {
			break
		}
		for _, record := range d.replica.log.ListRecords(segment.ID) {
			if !isReplica(stores, d.config.Endpoint.Name(), record.Hash) {
				byteCount += record.SizeBytes
			}
		}
	}
	return byteCount
}
