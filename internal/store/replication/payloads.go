package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/wire"
)

// A payload is a large value in a file beside the database, which one log entry names. Its safety rests on one rule: a
// replica has synced a payload before that entry enters its log. So whatever holds for a committed entry holds for its
// payload, and elections, recovery and changes of replicas need not know of them. The leader has a quorum sync the payload
// before it proposes the entry only so that later entries do not wait for it. See journal/payloads-outside-the-log.md.

const (
	payloadDirectoryName = "payloads"
	// maxConcurrentPayloadFetches bounds the payloads that one replica holds in memory.
	maxConcurrentPayloadFetches = 4
	// maxHeldAppendCount bounds the appends that wait for a payload. Raft repeats what is dropped.
	maxHeldAppendCount = 1024
)

// payloadPrefix starts the data of an entry that names a payload, which follows it. It is a length with a redundant byte, so it starts no command.
var payloadPrefix = []byte{0x80, 0}

// cutPayload returns the payload that the data of an entry names, or the zero value, and the entry's commands.
func cutPayload(data []byte) (_ kv.Payload, commands []byte) {
	if encoded, hasPayload := bytes.CutPrefix(data, payloadPrefix); hasPayload {
		return kv.DecodePayload(encoded), encoded[kv.EncodedPayloadBytes:]
	}
	return kv.Payload{}, data
}

// countPayloadBytes returns the size of the payloads that entries name.
func countPayloadBytes(entries ...*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		named, _ := cutPayload(entry.Data)
		byteCount += int(named.ByteCount)
	}
	return byteCount
}

// getPayloadStore returns the files of a group. They are inside the database's directory, so they are set aside or replaced with it.
func (d *database) getPayloadStore(groupID uint32) *payload.Store {
	store, exists := d.payloadStores.Load(groupID)
	if !exists {
		store, _ = d.payloadStores.LoadOrStore(groupID, payload.NewCountingStore(d.fileSystem, d.getPayloadPath(groupID), &d.payloadWrites))
	}
	return store.(*payload.Store)
}

func (d *database) getPayloadPath(groupID uint32) string {
	return d.fileSystem.PathJoin(d.path, payloadDirectoryName, strconv.Itoa(int(groupID)))
}

// removePayloadStore deletes the files of a group. No earlier result of getPayloadStore may be in use.
func (d *database) removePayloadStore(groupID uint32) error {
	d.payloadStores.Delete(groupID)
	return d.fileSystem.RemoveAll(d.getPayloadPath(groupID))
}

// replicaPayloads is a replica's state for its payloads.
type replicaPayloads struct {
	files      *payload.Store
	fetchSlots *semaphore.Weighted
	// stateSize is that of the state at the last collection, or nil. It is immutable.
	stateSize atomic.Pointer[wire.StateSize]

	// The fields below belong to the event loop. held is nil unless an append waits for a payload.
	held *heldAppends
	// lost holds the payloads that are missing or damaged here. The value is true once a collection has found that the state keeps one.
	lost map[kv.Payload]bool
}

func (p *replicaPayloads) initialize(db *database, groupID uint32) {
	p.files, p.fetchSlots, p.lost = db.getPayloadStore(groupID), semaphore.NewWeighted(maxConcurrentPayloadFetches), map[kv.Payload]bool{}
}

// loggedPayload is a payload that the entry at index names, or named before a truncation.
type loggedPayload struct {
	index   uint64
	payload kv.Payload
}

// notePayloads follows the entries that are about to be written.
func (l *stableLog) notePayloads(entries ...*raftpb.Entry) {
	for _, entry := range entries {
		if named, _ := cutPayload(entry.Data); named.ByteCount > 0 {
			l.loggedPayloads = append(l.loggedPayloads, loggedPayload{entry.GetIndex(), named})
		}
	}
}

// markNewPayloads follows the entries that are about to be written. They are not applied, so no open view keeps their payloads.
func (r *replica) markNewPayloads(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if named, _ := cutPayload(entry.Data); named.ByteCount > 0 {
			r.payloads.files.MarkNew(named)
		}
	}
}

// forgetPayloads follows a compaction that has been written, or nothing if compactedIndex is zero.
func (l *stableLog) forgetPayloads(compactedIndex uint64) {
	if compactedIndex != 0 {
		l.loggedPayloads = slices.DeleteFunc(l.loggedPayloads, func(logged loggedPayload) bool { return logged.index <= compactedIndex })
	}
}

// ProposeWithPayload is Propose for a command that may keep named, whose bytes are data. It returns with the leadership at the latest.
// Commands that are submitted meanwhile do not wait for it.
func (g *Group) ProposeWithPayload(ctx context.Context, command []byte, named kv.Payload, data []byte) (any, error) {
	r, parts := g.replica, payload.SplitParts(data)
	defer r.payloads.files.Pin(named, parts)()
	r.payloads.files.MarkNew(named)
	awaitFollowers := r.requestPayloadSyncs(named)
	for {
		err := r.payloads.files.Ensure(ctx, named, func() ([][]byte, error) { return parts, nil })
		if err == nil {
			break
		}
		if ctx.Err() == nil && r.engine.ctx.Err() == nil && !isDiskFull(err) {
			r.engine.postEvent(func() { r.engine.fail(fmt.Errorf("write a payload of group %d: %w", r.groupID, err)) })
		}
		// A store that lacks space hands over its leaderships.
		if !clock.Sleep(ctx, spaceInterval) || g.hasEnded() {
			return nil, g.makeNotLeaderError()
		}
	}
	for !awaitFollowers(ctx) { // Every later command of the group would wait behind the entry.
		if !clock.Sleep(ctx, spaceInterval) || g.hasEnded() {
			return nil, g.makeNotLeaderError()
		}
		awaitFollowers = r.requestPayloadSyncs(named)
	}
	proposal := g.submitPayloadEntry(protowire.AppendBytes(named.Append(slices.Clone(payloadPrefix)), command))
	r.engine.metrics.payloadBytes.Add(float64(len(data)))
	<-proposal.done // The pin must last until the entry is in the log, or never will be.
	return proposal.result, proposal.err
}

func (g *Group) hasEnded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isEnded
}

// submitPayloadEntry starts a batch with one command. The caller's memory for payloads bounds these, so none is refused.
func (g *Group) submitPayloadEntry(data []byte) *Proposal {
	p := &Proposal{done: make(chan struct{})}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isEnded {
		p.resolve(g.makeNotLeaderError())
		return p
	}
	g.queued = append(g.queued, &commandBatch{group: g, startTime: time.Now(), data: data, commandCount: 1, submissions: []submission{{1, p.resolveBatch}}})
	g.uncommittedBytes += len(data)
	g.replica.engine.requestRound()
	return p
}

// heldAppends holds one leader's appends, in order, from the first one whose payload is not synced.
type heldAppends struct {
	sender   *peer
	link     *peerLink
	messages []*raftpb.Message
	ctx      context.Context
	cancel   context.CancelFunc
	// fetching holds the payloads whose fetches have not ended.
	fetching map[kv.Payload]bool
}

func (r *replica) listUnsyncedPayloads(message *raftpb.Message) (unsynced []kv.Payload) {
	for _, entry := range message.Entries {
		// Raft ignores an entry up to the commit index, whose payload may be gone.
		if named, _ := cutPayload(entry.Data); named.ByteCount > 0 && entry.GetIndex() > r.appliedIndex && !r.payloads.files.IsDurable(named) {
			unsynced = append(unsynced, named)
		}
	}
	return unsynced
}

// filterForPayloads reports whether to step a peer's message now. To Raft, holding one is a delay of the network.
func (r *replica) filterForPayloads(sender *peer, message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp {
		return true
	}
	unsynced := r.listUnsyncedPayloads(message)
	if message.GetTerm() < r.getTerm() {
		return len(unsynced) == 0
	}
	if held := r.payloads.held; held != nil && (held.link != sender.link || held.messages[0].GetTerm() != message.GetTerm()) {
		r.dropHeldAppends()
	}
	if r.payloads.held == nil {
		if len(unsynced) == 0 {
			return true
		}
		if r.processReady(); message.GetIndex() > r.last.index {
			return true // Raft rejects it.
		}
		r.payloads.held = &heldAppends{sender: sender, link: sender.link, fetching: map[kv.Payload]bool{}}
		r.payloads.held.ctx, r.payloads.held.cancel = context.WithCancel(r.engine.ctx)
	}
	if held := r.payloads.held; len(held.messages) < maxHeldAppendCount {
		held.messages = append(held.messages, message)
		r.fetchForAppends(held, unsynced)
	}
	return false
}

func (r *replica) fetchForAppends(held *heldAppends, unsynced []kv.Payload) {
	e := r.engine
	for _, named := range unsynced {
		if held.fetching[named] {
			continue
		}
		held.fetching[named] = true
		e.spawn(func() {
			err := r.ensurePayload(held.ctx, named, held.sender.id)
			e.postEvent(func() {
				switch delete(held.fetching, named); {
				case r.payloads.held != held:
				case err != nil:
					r.logger.Warn("dropping the appends that wait for a payload", "error", err)
					r.dropHeldAppends()
				default:
					r.releaseHeldAppends(held)
				}
			})
		})
	}
}

// releaseHeldAppends steps the appends whose payloads are synced. Those of a replaced link must not follow a poll.
func (r *replica) releaseHeldAppends(held *heldAppends) {
	for ; len(held.messages) > 0 && held.link == held.sender.link; held.messages = held.messages[1:] {
		message := held.messages[0]
		if unsynced := r.listUnsyncedPayloads(message); len(unsynced) > 0 {
			r.fetchForAppends(held, unsynced)
			return
		}
		if r.filterForRole(held.sender, message) {
			r.step(message)
		}
	}
	r.dropHeldAppends()
}

func (r *replica) dropHeldAppends() {
	r.payloads.held.cancel()
	r.payloads.held = nil
}

// ReadPayload returns a payload that this replica's state keeps, or has kept until recently. It repairs a damaged file from another replica.
func (g *Group) ReadPayload(ctx context.Context, named kv.Payload) ([]byte, error) {
	return g.replica.readPayload(ctx, named, 0, payload.CountParts(named))
}

// ReadPayloadPart is ReadPayload for the part at partIndex.
func (g *Group) ReadPayloadPart(ctx context.Context, named kv.Payload, partIndex int) ([]byte, error) {
	if partIndex >= payload.CountParts(named) {
		return nil, fmt.Errorf("payload %v has no part %d", named, partIndex)
	}
	return g.replica.readPayload(ctx, named, partIndex, partIndex+1)
}

func (r *replica) readPayload(ctx context.Context, named kv.Payload, firstIndex, endIndex int) (data []byte, _ error) {
	read := func() error {
		data = make([]byte, 0, min(int(named.ByteCount), (endIndex-firstIndex)*payload.PartBytes))
		return r.payloads.files.ReadParts(named, firstIndex, endIndex, func(part []byte) error {
			data = append(data, part...)
			return nil
		})
	}
	err := read()
	if err != nil {
		if repairErr := r.repairPayload(ctx, named); repairErr != nil {
			return nil, errors.Join(err, repairErr)
		}
		err = read()
	}
	return data, err
}

// IsPayloadLost reports whether the error of a read shows that the file is missing or damaged on every replica.
func IsPayloadLost(err error) bool { return payload.IsLost(err) && errors.Is(err, errNoOtherCopy) }

// openExportedState is openSavedState, and keeps the view's payloads until release is called.
func (r *replica) openExportedState() (view *pebble.Snapshot, state *wire.AppliedState, release func()) {
	release = r.payloads.files.KeepForView(func() { view, state = r.applier.openSavedState() })
	return view, state, release
}

// exportValue returns the value with which a record leaves the store. That of a payload's key is the payload, or is empty if every
// replica has lost that. While one does not answer, the export fails: the copy could replace the replica that has the last intact file.
func (r *replica) exportValue(key, value []byte) ([]byte, error) {
	named, isPayload := kv.ParsePayloadKey(key)
	if !isPayload {
		return value, nil
	}
	data, err := r.readPayload(r.engine.ctx, named, 0, payload.CountParts(named))
	mayOmit := r.engine.config.Endpoint.GetClusterVersion() >= clusterversion.V8 // The previous release refuses an empty value.
	if mayOmit && IsPayloadLost(err) && r.hasRecord(key) {
		r.logger.Error("exporting a state without a payload that every replica has lost", "payload", named, "error", err)
		return nil, nil
	}
	return data, err
}

// hasRecord reads the current state. If that has released a payload, the others may have deleted it, and a later export is whole.
func (r *replica) hasRecord(key []byte) bool {
	view, state := r.applier.openSavedState()
	defer view.Close()
	_, exists := newRecordReader(view, r.groupID, state).Get(key)
	return exists
}

// importValue is the inverse of exportValue. It syncs a payload.
func (d *database) importValue(groupID uint32, key, value []byte) ([]byte, error) {
	if named, isPayload := kv.ParsePayloadKey(key); isPayload && len(value) > 0 {
		return nil, d.getPayloadStore(groupID).Ensure(context.Background(), named, func() ([][]byte, error) { return payload.SplitParts(value), nil })
	}
	return value, nil
}
