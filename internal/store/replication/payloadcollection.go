package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A store rests for minCollectionInterval after each collection, or for collectionRestFactor times as long as its scans took.
	// Its garbage therefore stays in proportion to the payloads that it keeps.
	minCollectionInterval = 500 * time.Millisecond
	collectionRestFactor  = 30
)

// collectPayloads deletes the files that neither the log nor the state names, and repairs those that are missing, until the store
// stops. That covers completions, expiry, commands that were never committed, moved replicas and crashes alike.
//
// The first complete collection after firstScrubDone has found every missing or damaged file, and ends the verification.
func (e *engine) collectPayloads(firstScrubDone <-chan struct{}) {
	for isFollowUpDue := false; ; {
		var scanTime time.Duration
		isComplete := true
		for _, r := range e.orderedReplicas {
			err := r.collectPayloads(&scanTime)
			if isComplete = isComplete && err == nil; err != nil && !errors.Is(err, errReplacingState) && e.ctx.Err() == nil {
				r.logger.Error("the collection of payloads failed", "error", err)
			}
		}
		if isFollowUpDue && isComplete {
			isFollowUpDue = false
			e.postEvent(func() { e.hasUnverifiedPayloads = false })
		}
		select {
		case <-firstScrubDone:
			isFollowUpDue, firstScrubDone = true, nil
		case <-time.After(max(minCollectionInterval, collectionRestFactor*scanTime)):
		case <-e.ctx.Done():
			return
		}
	}
}

var errReplacingState = errors.New("the replica's state is being replaced")

// collectPayloads reads the log before the state, because an entry leaves the log only after the state has been saved.
func (r *replica) collectPayloads(scanTime *time.Duration) error {
	e, files := r.engine, r.payloads.files
	files.BeginCollection()
	isLogged, isLost, uncommittedIndexes := map[kv.Payload]bool{}, map[kv.Payload]bool{}, map[kv.Payload]uint64{}
	if err := e.call(func() error {
		if r.processReady(); r.pendingInstallCount > 0 || r.nextFetchTick == math.MaxInt {
			return errReplacingState
		}
		for _, logged := range r.loggedPayloads {
			if isLogged[logged.payload] = true; logged.index > r.getCommitted().Index {
				uncommittedIndexes[logged.payload] = logged.index
			}
		}
		if held := r.payloads.held; held != nil {
			for _, message := range held.messages {
				r.listUnsyncedPayloads(message) // That counts as a use of the synced ones.
			}
		}
		for named := range r.payloads.lost {
			isLost[named] = true
		}
		return nil
	}); err != nil {
		return err
	}
	// The log covers what is not saved yet, and a save here would add to those for which the groups take turns.
	view, state := e.db.NewSnapshot(), &wire.AppliedState{}
	readMessage(view, makeGroupKey(kindApplied, r.groupID), state)
	size := &wire.StateSize{TableBytes: e.estimateTableBytes(r.groupID), BucketPayloadBytes: map[uint64]int64{}}
	startTime, isKept := time.Now(), map[kv.Payload]bool{}
	kv.ScanPayloads(newRecordReader(view, r.groupID, state), func(key []byte, named kv.Payload) {
		isKept[named], size.PayloadBytes = true, size.PayloadBytes+int64(named.ByteCount)
		if bucketID, isBucketed := findBucket(key); isBucketed {
			size.BucketPayloadBytes[bucketID] += int64(named.ByteCount)
		}
	})
	mustSucceed(view.Close())
	r.payloads.stateSize.Store(size)
	stored, err := files.List()
	if *scanTime += time.Since(startTime); err != nil {
		return err
	}
	var unused []kv.Payload
	for _, named := range stored {
		if !isKept[named] && !isLogged[named] {
			unused = append(unused, named)
		} else if !isLost[named] {
			delete(isKept, named)
			delete(uncommittedIndexes, named)
		}
	}
	r.repairPayloads(isKept, isLost, isLogged)
	r.repairUncommittedPayloads(uncommittedIndexes)
	if len(unused) > 0 {
		// After a power loss, the log and the state must not name a deleted file again.
		mustSucceed(e.db.LogData(nil, pebble.Sync))
	}
	for _, named := range unused {
		err = errors.Join(err, files.RemoveUnused(named))
	}
	return err
}

// repairPayloads repairs the state's payloads in isAbsent, and forgets the others in wasLost. One that the log names stays
// suspect, because the state may be about to keep it.
func (r *replica) repairPayloads(isAbsent, wasLost, isLogged map[kv.Payload]bool) {
	e := r.engine
	if len(isAbsent)+len(wasLost) == 0 {
		return
	}
	e.postEvent(func() {
		for named := range wasLost {
			if delete(r.payloads.lost, named); isLogged[named] {
				r.suspectPayload(named)
			}
		}
		for named := range isAbsent {
			r.payloads.lost[named] = true
		}
	})
	failureCount := 0
	for named := range isAbsent {
		if failureCount == maxConcurrentPayloadFetches || e.bulk.waitForTurn(e.ctx, int(named.ByteCount)) != nil {
			return // The next collection goes on, in another order.
		}
		if r.repairPayload(e.ctx, named) != nil {
			failureCount++
		}
	}
}

// lacksPayloads reports whether a state keeps a payload that is missing or damaged here.
func (e *engine) lacksPayloads() bool {
	for _, r := range e.orderedReplicas {
		for _, isKept := range r.payloads.lost {
			if isKept {
				return true
			}
		}
	}
	return false
}

func describeLostPayloads(name string, report *wire.StoreReport) []string {
	if !report.GetLacksPayloads() {
		return nil
	}
	return []string{fmt.Sprintf("files of large events or results on store %s are missing or damaged, and it copies them from the other replicas. "+
		"If this lasts, start any store that is down. If none is, no replica has them: backups omit them until they expire", name)}
}

// scrubPayloads verifies every file after the start and then once in each ScrubInterval, until the store stops. The cluster is not
// fully replicated before the first pass has ended, so that one takes all of the disk that the commits leave.
func (e *engine) scrubPayloads(firstScrubDone chan<- struct{}) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, payload.PartBytes)
	pace := func(part []byte) error { return e.bulk.waitForTurn(e.ctx, len(part)) }
	for isFirst := true; ; isFirst = false {
		for _, r := range e.orderedReplicas {
			stored, _ := r.payloads.files.List() // The collection reports the error.
			for _, named := range stored {
				err := r.payloads.files.ReadParts(named, 0, payload.CountParts(named), pace)
				if e.ctx.Err() != nil {
					return
				}
				// Ensure waits for a write that is under way. The collection repairs the file if the state keeps it.
				if err != nil && !errors.Is(err, fs.ErrNotExist) && r.payloads.files.Ensure(e.ctx, named, func() ([][]byte, error) { return nil, err }) != nil {
					e.postEvent(func() { r.suspectPayload(named) })
				}
			}
		}
		if isFirst {
			close(firstScrubDone)
			pace = func(part []byte) error { return limiter.WaitN(e.ctx, len(part)) }
		}
		if !clock.Sleep(e.ctx, e.config.ScrubInterval) {
			return
		}
	}
}

// suspectPayload leaves a payload to the next collection.
func (r *replica) suspectPayload(named kv.Payload) {
	if _, isListed := r.payloads.lost[named]; !isListed {
		r.payloads.lost[named] = false
	}
}
