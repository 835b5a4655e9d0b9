package replication

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxDirtyBytes is the size of unsaved values at which a group saves its state ahead of time.
const maxDirtyBytes = 1 << 20

// applyJob is a run of committed entries. One without entries only wakes the applier.
type applyJob struct {
	entries []*raftpb.Entry
	// batches holds the batches of those entries that this store proposed.
	batches   []*commandBatch
	responses []*raftpb.Message
	isSaveDue bool
}

// applier runs the state machine of one group. Raft's MaxCommittedSizePerReady bounds its queue.
type applier struct {
	db      *database
	groupID uint32
	machine StateMachine
	queue   *mailbox[applyJob]
	// complete reports applied jobs to the event loop.
	complete func([]applyJob)
	// startIndexing runs indexBuckets in the background.
	startIndexing func(*recordCache)

	// mutex is held to apply, to save and to install, and so to change the fields below.
	mutex sync.Mutex
	// state and samples are replaced, never modified. The checksum in state is valid only until records is loaded.
	state   atomic.Pointer[wire.AppliedState]
	samples atomic.Pointer[checksumSamples]
	// records is nil while the machine's memory does not match state, and after a command has failed.
	records atomic.Pointer[recordCache]
	// savedIndex is the index of the state in the database, from which a start applies the log again.
	savedIndex atomic.Uint64
	// changedKeys is that of records.
	changedKeys map[uint64]bool
}

func newApplier(db *database, groupID uint32, machine StateMachine) *applier {
	a := &applier{db: db, groupID: groupID, machine: machine, queue: newMailbox[applyJob]()}
	state := &wire.AppliedState{}
	readMessage(db, makeGroupKey(kindApplied, groupID), state)
	// Other generations are snapshots whose transfer was interrupted.
	db.write(pebble.NoSync, func(batch *pebble.Batch) {
		for _, kind := range generationKinds {
			all, current := makeGroupKey(kind, groupID), makeGenerationPrefix(kind, groupID, state.Generation)
			deleteRange(batch, all, current)
			deleteRange(batch, makePrefixEnd(current), makePrefixEnd(all))
		}
		deleteOutdatedKeyCopies(db, batch, groupID, state)
	})
	a.reset(state)
	return a
}

// reset switches to a state that is in the database, and has the machine load it.
func (a *applier) reset(state *wire.AppliedState) {
	a.records.Store(nil)
	a.state.Store(state)
	a.samples.Store(newChecksumSamples(state))
	a.savedIndex.Store(state.Index)
	a.queue.put(applyJob{})
}

func (a *applier) run(ctx context.Context) error {
	for jobs := a.queue.take(ctx); jobs != nil; jobs = a.queue.take(ctx) {
		if err := a.runJobs(jobs); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) runJobs(jobs []applyJob) error {
	isSaveDue, err := a.applyJobs(jobs)
	if finishBatches(jobs, err); err != nil {
		return err
	}
	if a.complete(jobs); isSaveDue {
		a.save()
	}
	return nil
}

func finishBatches(jobs []applyJob, err error) {
	for _, job := range jobs {
		for _, batch := range job.batches {
			if err != nil || batch.results == nil {
				batch.finish(ErrOutcomeUnknown)
			} else {
				batch.finish(nil)
			}
		}
	}
}

func (a *applier) applyJobs(jobs []applyJob) (isSaveDue bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, records, samples := a.state.Load(), a.records.Load(), *a.samples.Load()
	if records == nil {
		records = loadRecordCache(a.db, a.groupID, previous)
		records.stored.abort = a.db.abortForDamage
		if err := a.machine.Load(records.stored); err != nil {
			return false, fmt.Errorf("load state of group %d at index %d: %w", a.groupID, previous.Index, err)
		}
		a.records.Store(records)
		a.startIndexing(records)
	}
	records.changedKeys = a.changedKeys
	state := &wire.AppliedState{Index: previous.Index, Term: previous.Term, Replicas: previous.Replicas, Generation: previous.Generation, SourceStoreId: previous.SourceStoreId}
	state.TermStarts = previous.TermStarts
	for _, job := range jobs {
		isSaveDue = isSaveDue || job.isSaveDue
		for _, entry := range job.entries {
			if entry.GetIndex() != state.Index+1 {
				continue // The state was replaced after the entry was queued.
			}
			advanceState(state, entry)
			if entry.GetType() == raftpb.EntryConfChange {
				_, state.Replicas = decodeConfChange(entry)
				isSaveDue = true
			}
			if err := a.applyCommands(records, entry, job.batches); err != nil {
				a.records.Store(nil)
				return false, fmt.Errorf("group %d has a command at index %d that this binary cannot apply; upgrade it: %w", a.groupID, state.Index, err)
			}
			samples.record(state.Index, records.checksum.getTotal())
		}
	}
	a.state.Store(state)
	a.samples.Store(&samples)
	return isSaveDue || records.dirtyByteCount > maxDirtyBytes, nil
}

// trackChanges collects the keys of the records that commands change, until stop returns their hashes. One caller at a time may use it.
func (a *applier) trackChanges() (stop func() map[uint64]bool) {
	setKeys := func(keys map[uint64]bool) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.changedKeys = keys
	}
	keys := map[uint64]bool{}
	setKeys(keys)
	return func() map[uint64]bool {
		setKeys(nil)
		return keys
	}
}

// save brings the state in the database up to the applied index. Any goroutine may call it.
func (a *applier) save() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	records, state := a.records.Load(), proto.CloneOf(a.state.Load())
	if records == nil || state.Index == a.savedIndex.Load() {
		return
	}
	batch := a.db.NewBatch()
	defer batch.Close()
	state.Checksum = records.checksum.encode()
	writeMessage(batch, makeGroupKey(kindApplied, a.groupID), state)
	records.save(batch)
	a.savedIndex.Store(state.Index)
}

// applyCommands applies the commands of one entry, and keeps their results if it is one of batches.
func (a *applier) applyCommands(records kv.ReadWriter, entry *raftpb.Entry, batches []*commandBatch) error {
	var proposed *commandBatch
	if i := slices.IndexFunc(batches, func(batch *commandBatch) bool { return batch.index == entry.GetIndex() }); i >= 0 {
		proposed = batches[i]
		proposed.results = make([]any, 0, proposed.commandCount)
	}
	for command := range splitCommands(entry) {
		result := a.machine.Apply(records, command)
		if unknown, isUnknown := result.(kv.UnknownCommand); isUnknown {
			return fmt.Errorf("unknown command: %w", unknown.Cause)
		}
		if proposed != nil {
			proposed.results = append(proposed.results, result)
		}
	}
	return nil
}

// splitCommands yields the commands of an entry. A change of the configuration has none.
func splitCommands(entry *raftpb.Entry) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, data := cutPayload(entry.Data); len(data) > 0 && entry.GetType() == raftpb.EntryNormal; {
			command, size := protowire.ConsumeBytes(data)
			mustSucceed(protowire.ParseError(size))
			if data = data[size:]; !yield(command[:len(command):len(command)]) {
				return
			}
		}
	}
}

// install atomically switches to the state of write, whose records are already stored, and replaces the log with its entries.
func (a *applier) install(write *logWrite) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Concurrent reads check records afterwards, so the switch precedes the deletion.
	previous := a.state.Load()
	a.reset(write.installed)
	a.db.write(pebble.NoSync, func(batch *pebble.Batch) {
		deleteRecords(batch, makeRecordPrefix(a.groupID, previous.Generation))
		writeBaseState(batch, a.groupID, write.installed, write.hardState)
		write.addTo(batch)
	})
}

// decodeConfChange returns an entry's change and the replica set that results from it.
func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, *wire.ReplicaSet) {
	change, replicas := &raftpb.ConfChange{}, &wire.ReplicaSet{}
	mustSucceed(proto.Unmarshal(entry.Data, change))
	mustSucceed(proto.Unmarshal(change.Context, replicas))
	replicas.Index = entry.GetIndex()
	return change, replicas
}
