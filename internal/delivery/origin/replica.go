package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunklog"
)

const (
	replicaSegmentBytes = 64 << 20
	// maxLivePercent is the share of live bytes below which a segment is rewritten.
	maxLivePercent = 75
	// maxConcurrentRetains leaves processors for Raft.
	maxConcurrentRetains = 4
)

// replica holds the chunks on this store's disk. A chunk's tag is the time of its last upload, in
// seconds since the replica was opened, so a restart only postpones collection.
type replica struct {
	log      *chunklog.Log
	metrics  *metrics
	openTime time.Time
	// generation changes whenever the replica may have lost chunks.
	generation atomic.Uint64
	// scrubRequestCount counts the opening and each corrupt read. servedRequestCount is the value that it had when the
	// last complete scrub began. scrubRequests wakes the scrubber.
	scrubRequestCount, servedRequestCount atomic.Uint64
	scrubRequests                         chan struct{}
	// sweepMu keeps a sweep from deleting a chunk while an upload counts on it, and from moving one
	// during a listing.
	sweepMu sync.RWMutex
	// appendMu, taken after sweepMu, keeps parallel uploads of one chunk from each adding a copy.
	appendMu sync.Mutex
	// retains bounds the batches that are being verified for uploads. A caller stops waiting for the
	// slowest replica, so without a queue that drops cancelled batches, its backlog would only grow.
	retains *semaphore.Weighted
	// checkSpace is called under appendMu, before byteCount bytes of new chunks are appended.
	checkSpace func(byteCount int64, isRecovery bool) error
}

func openReplica(directory string, metrics *metrics) (*replica, error) {
	log, err := chunklog.OpenIndexed(directory, replicaSegmentBytes)
	if err != nil {
		return nil, err
	}
	r := &replica{log: log, metrics: metrics, openTime: time.Now(), retains: semaphore.NewWeighted(maxConcurrentRetains)}
	r.checkSpace = func(int64, bool) error { return nil }
	r.generation.Store(rand.Uint64())
	r.scrubRequests = make(chan struct{}, 1)
	r.scrubRequestCount.Store(1)
	return r, nil
}

func (r *replica) getCurrentTag() uint32 {
	return uint32(time.Since(r.openTime) / time.Second)
}

// read discards a corrupt chunk and reports it as not found. Other stores then repair it.
func (r *replica) read(hash chunk.Hash) ([]byte, error) { return r.readInto(nil, hash) }

func (r *replica) readInto(buffer []byte, hash chunk.Hash) ([]byte, error) {
	stored, err := r.log.ReadInto(buffer, hash)
	if errors.Is(err, chunk.ErrCorrupt) {
		r.recordCorruption()
		r.generation.Add(1)
	}
	if err != nil {
		return nil, fmt.Errorf("read replica of chunk %s: %w", hash, chunk.ErrNotFound)
	}
	return stored, nil
}

// renewChunk restarts a chunk's grace period and reports whether it is present.
func (r *replica) renewChunk(hash chunk.Hash) bool {
	_, found := r.log.UpdateTag(hash, func(uint32) uint32 { return r.getCurrentTag() })
	return found
}

// retainChunk restarts a chunk's grace period and reports whether it is present and valid.
func (r *replica) retainChunk(hash chunk.Hash) bool {
	if !r.renewChunk(hash) {
		return false
	}
	_, err := r.read(hash)
	return err == nil
}

// renewPresent restarts the grace period of those of hashes that are present, and returns the others in their place. A
// sweep whose marker is older than the caller's version then keeps what the caller has counted.
func (r *replica) renewPresent(hashes []chunk.Hash) (absent []chunk.Hash) {
	r.sweepMu.RLock()
	defer r.sweepMu.RUnlock()
	return slices.DeleteFunc(hashes, r.renewChunk)
}

func (r *replica) findMissing(ctx context.Context, hashes []chunk.Hash, retain bool) ([]chunk.Hash, error) {
	if !retain {
		return slices.DeleteFunc(slices.Clone(hashes), r.log.Has), nil
	}
	if err := r.retains.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.retains.Release(1)
	r.sweepMu.RLock()
	defer r.sweepMu.RUnlock()
	var unsynced, missing []chunk.Hash
	for _, hash := range hashes {
		if !r.retainChunk(hash) {
			missing = append(missing, hash)
		} else if !r.log.IsDurable(hash) {
			unsynced = append(unsynced, hash)
		}
	}
	if len(unsynced) == 0 {
		return missing, nil
	}
	return missing, r.sync(unsynced)
}

// write returns when chunks are durable.
func (r *replica) write(chunks []storedChunk, isRecovery bool) error {
	r.sweepMu.RLock()
	defer r.sweepMu.RUnlock()
	if err := r.appendAbsent(slices.DeleteFunc(slices.Clone(chunks), func(written storedChunk) bool { return r.retainChunk(written.hash) }), isRecovery); err != nil {
		return err
	}
	return r.sync(listHashes(chunks))
}

func (r *replica) appendAbsent(chunks []storedChunk, isRecovery bool) error {
	if len(chunks) == 0 {
		return nil
	}
	r.appendMu.Lock()
	defer r.appendMu.Unlock()
	if err := r.checkSpace(int64(countStoredBytes(chunks)), isRecovery); err != nil {
		return err
	}
	for _, written := range chunks {
		if !r.log.Has(written.hash) {
			if err := r.log.Append(written.hash, written.stored, r.getCurrentTag()); err != nil {
				return err
			}
		}
	}
	return nil
}

// sync makes the log durable, and fails unless hashes are still in it: a failed sync, including that of
// a concurrent call, removes chunks.
func (r *replica) sync(hashes []chunk.Hash) error {
	if err := r.log.Sync(); err != nil {
		r.generation.Add(1)
		return err
	}
	for _, hash := range hashes {
		if !r.log.IsDurable(hash) {
			return fmt.Errorf("chunk %s was lost before it was synced", hash)
		}
	}
	return nil
}

// listHashes returns every chunk.
func (r *replica) listHashes() []chunk.Hash {
	r.sweepMu.RLock()
	defer r.sweepMu.RUnlock()
	var hashes []chunk.Hash
	for _, segment := range r.log.ListSegments() {
		for _, record := range r.log.ListRecords(segment.ID) {
			hashes = append(hashes, record.Hash)
		}
	}
	return hashes
}

// removeGarbage removes the chunks last uploaded before cutoff for which isGarbage is true.
func (r *replica) removeGarbage(cutoff time.Time, isGarbage func(chunk.Hash) bool) {
	for _, segment := range r.log.ListSegments() {
		r.sweepMu.Lock()
		for _, record := range r.log.ListRecords(segment.ID) {
			if r.openTime.Add(time.Duration(record.Tag+1)*time.Second).Before(cutoff) && isGarbage(record.Hash) {
				r.log.Remove(record.Hash)
				r.metrics.collectedChunks.Inc()
			}
		}
		r.sweepMu.Unlock()
	}
}

// compactSegments rewrites the sparse segments, the emptiest first, as a full disk has no room for the others. One with
// an I/O error may hold the only copy of a chunk, so it is kept unless isComplete says that no chunk is missing.
func (r *replica) compactSegments(ctx context.Context, isComplete bool) error {
	segments := r.log.ListSegments()
	slices.SortStableFunc(segments, func(a, b chunklog.SegmentInfo) int { return cmp.Compare(a.LiveBytes, b.LiveBytes) })
	for _, segment := range segments {
		if err := ctx.Err(); err != nil {
			return err
		}
		if segment.LiveBytes*100 < segment.SizeBytes*maxLivePercent && (isComplete || !segment.HasIOError) {
			if err := r.rewriteSegment(segment.ID); err != nil {
				return fmt.Errorf("rewrite segment %d: %w", segment.ID, err)
			}
		}
	}
	return nil
}

func (r *replica) rewriteSegment(segmentID uint64) error {
	r.sweepMu.Lock()
	defer r.sweepMu.Unlock()
	err := r.log.RewriteSegment(segmentID)
	if errors.Is(err, chunk.ErrCorrupt) {
		r.recordCorruption()
	}
	if err != nil { // A failed read or sync removes chunks.
		r.generation.Add(1)
	}
	return err
}
