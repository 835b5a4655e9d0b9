package origin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Raft's messages share a store's link with repair, and a submit has a few tens of milliseconds for its commit. Repair therefore
// moves single chunks, and the receiver asks for each: senders cannot know what the others send to the same link.
const (
	// repairLinkShare is the part of a store's link that repair may use in each direction.
	repairLinkShare = 0.5
	// maxRepairQueueTime bounds the time that a link needs for all requested chunks, if one chunk takes less.
	maxRepairQueueTime = 5 * time.Millisecond
	// repairSlotTimeout is how long a read from a silent store keeps its slot.
	repairSlotTimeout = time.Second
)

// repairPacer paces all repair traffic of one store.
type repairPacer struct {
	endpoint      *transport.Endpoint
	readSlots     *semaphore.Weighted
	send, receive transport.Pacer
}

func newRepairPacer(endpoint *transport.Endpoint) *repairPacer {
	bitsPerSecond, slotCount := float64(endpoint.GetPaceBitsPerSecond()), int64(copyBatchCount)
	if bitsPerSecond > 0 {
		slotCount = min(slotCount, max(1, int64(bitsPerSecond/8*maxRepairQueueTime.Seconds()/chunk.Size)))
	}
	repairRate := int64(repairLinkShare * bitsPerSecond)
	return &repairPacer{endpoint: endpoint, readSlots: semaphore.NewWeighted(slotCount), send: transport.NewPacer(repairRate), receive: transport.NewPacer(repairRate)}
}

func (p *repairPacer) waitToSend(ctx context.Context, byteCount int) error {
	if err := p.send.WaitToSend(ctx, transport.ClassBulk, byteCount); err != nil {
		return err
	}
	return p.endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount)
}

// newSource returns a source whose reads from the stores of lister are paced at both ends.
func (p *repairPacer) newSource(lister StoreLister) *ReplicaSource {
	return &ReplicaSource{router: lister, readReplica: p.readReplica}
}

func (p *repairPacer) readReplica(ctx context.Context, store *wire.Store, request *wire.HashList) (*wire.ChunkBatch, error) {
	if err := p.readSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { p.readSlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(repairSlotTimeout, releaseSlot).Stop()
	batch, err := newBulkClient(p.endpoint, store).ReadReplicaForRepair(ctx, request)
	for _, stored := range batch.GetStored() {
		// This delays the next read. The chunk is of use even if ctx ends first.
		_ = p.receive.WaitToSend(ctx, transport.ClassBulk, len(stored))
	}
	return batch, err
}

// singleStore is a StoreLister.
type singleStore struct{ store *wire.Store }

func (s singleStore) Stores() []*wire.Store { return []*wire.Store{s.store} }

// optionalSource is a chunk.Source that returns nil for a chunk which is not found.
type optionalSource struct{ chunk.Source }

func (s optionalSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := s.Source.Get(ctx, hash)
	if errors.Is(err, chunk.ErrNotFound) {
		return nil, nil
	}
	return stored, err
}

// pullChunks copies hashes from source. It also keeps the chunks of a batch that fails, so a repair advances on any link.
func (d *disk) pullChunks(ctx context.Context, source chunk.Source, hashes []chunk.Hash, isRecovery bool) error {
	chunks, readErr := readChunks(ctx, source, hashes)
	chunks = slices.DeleteFunc(chunks, func(read storedChunk) bool { return read.stored == nil })
	if len(chunks) == 0 {
		return readErr
	}
	writeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replicaTimeout)
	defer cancel()
	writeErr := d.writeReplica(writeCtx, chunks, isRecovery)
	if writeErr == nil {
		d.replica.metrics.repairedChunks.Add(float64(len(chunks)))
	}
	return cmp.Or(writeErr, readErr)
}
