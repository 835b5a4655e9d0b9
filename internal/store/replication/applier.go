package replication

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// applyJob is a run of committed entries. One without entries only wakes the applier.
type applyJob struct {
	entries []*raftpb.Entry
	// batches holds, by log index, the batches that this store proposed.
	batches   map[uint64]*commandBatch
	responses []*raftpb.Message
}

// applier runs the state machine of one group. Raft's MaxCommittedSizePerReady bounds its queue.
type applier struct {
	db      *database
	groupID uint32
	machine StateMachine
	queue   *mailbox[applyJob]
	// complete reports applied jobs to the event loop.
	complete func([]applyJob)

	// state is replaced, never modified. Writers hold mutex.
	state atomic.Pointer[wire.AppliedState]
	// samples follows state in the same way.
	samples atomic.Pointer[checksumSamples]
	mutex   sync.Mutex
	// needsLoad is set when the machine's memory does not match state. Guarded by mutex.
	needsLoad bool
	// hashes is loaded with the machine. Guarded by mutex.
	hashes recordHashes
}

func newApplier(db *database, groupID uint32, machine StateMachine) *applier {
	a := &applier{db: db, groupID: groupID, machine: machine, queue: newMailbox[applyJob](), needsLoad: true}
	state := &wire.AppliedState{}
	readMessage(db, makeGroupKey(kindApplied, groupID), state)
	a.state.Store(state)
	a.samples.Store(newChecksumSamples(state))
	// Other generations are snapshots whose transfer was interrupted.
	db.write(pebble.NoSync, func(batch *pebble.Batch) {
		all, current := makeGroupKey(kindRecord, groupID), makeRecordPrefix(groupID, state.Generation)
		deleteRange(batch, all, current)
		deleteRange(batch, makePrefixEnd(current), makePrefixEnd(all))
	})
	a.queue.put(applyJob{})
	return a
}

func (a *applier) run(ctx context.Context) error {
	for {
		jobs := a.queue.take(ctx)
		if jobs == nil {
			return nil
		}
		err := a.applyJobs(jobs)
		finishBatches(jobs, err)
		if err != nil {
			return err
		}
		a.complete(jobs)
	}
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

func (a *applier) applyJobs(jobs []applyJob) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.state.Load()
	prefix := makeRecordPrefix(a.groupID, previous.Generation)
	if a.needsLoad {
		reader := &recordReader{source: a.db, prefix: prefix}
		if err := a.machine.Load(reader); err != nil {
			return fmt.Errorf("load state of group %d at index %d: %w", a.groupID, previous.Index, err)
		}
		a.hashes, a.needsLoad = loadRecordHashes(reader), false
	}
	state := &wire.AppliedState{Index: previous.Index, Replicas: previous.Replicas, Generation: previous.Generation, SourceStoreId: previous.SourceStoreId}
	batch := a.db.NewIndexedBatch()
	defer batch.Close()
	records, samples := newRecordWriter(batch, prefix), *a.samples.Load()
	records.checksum, records.hashes = decodeChecksum(previous.Checksum), a.hashes
	for _, job := range jobs {
		for _, entry := range job.entries {
			if entry.GetIndex() != state.Index+1 {
				continue // The state was replaced after the entry was queued.
			}
			state.Index, state.Term = entry.GetIndex(), entry.GetTerm()
			if entry.GetType() == raftpb.EntryConfChange {
				_, state.Replicas = decodeConfChange(entry)
			} else if err := a.applyCommands(records, entry, job.batches[state.Index]); err != nil {
				records.close()
				return fmt.Errorf("group %d has a command at index %d that this binary cannot apply; upgrade it: %w", a.groupID, state.Index, err)
			}
			samples.record(state.Index, records.checksum.getTotal())
		}
	}
	records.close()
	if state.Index != previous.Index {
		state.Checksum = records.checksum.encode()
		writeMessage(batch, makeGroupKey(kindApplied, a.groupID), state)
		mustSucceed(batch.Commit(pebble.NoSync))
		a.state.Store(state)
		a.samples.Store(&samples)
	}
	return nil
}

// applyCommands applies the commands of one entry. proposed is nil if another store proposed it.
func (a *applier) applyCommands(records kv.ReadWriter, entry *raftpb.Entry, proposed *commandBatch) error {
	if proposed != nil {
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
		for data := entry.Data; len(data) > 0 && entry.GetType() == raftpb.EntryNormal; {
			command, size := protowire.ConsumeBytes(data)
			mustSucceed(protowire.ParseError(size))
			if data = data[size:]; !yield(command[:len(command):len(command)]) {
				return
			}
		}
	}
}

// install atomically switches to a state whose records are already stored, and empties the log.
func (a *applier) install(state *wire.AppliedState, hardState *raftpb.HardState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Concurrent reads compare generations afterwards, so the switch precedes the deletion.
	previous := a.state.Swap(state)
	a.samples.Store(newChecksumSamples(state))
	a.db.write(pebble.NoSync, func(batch *pebble.Batch) {
		deletePrefix(batch, makeRecordPrefix(a.groupID, previous.Generation))
		writeBaseState(batch, a.groupID, state, hardState)
	})
	a.needsLoad = true
	a.queue.put(applyJob{})
}

// decodeConfChange returns an entry's change and the replica set that results from it.
func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, *wire.ReplicaSet) {
	change, replicas := &raftpb.ConfChange{}, &wire.ReplicaSet{}
	mustSucceed(proto.Unmarshal(entry.Data, change))
	mustSucceed(proto.Unmarshal(change.Context, replicas))
	replicas.Index = entry.GetIndex()
	return change, replicas
}
