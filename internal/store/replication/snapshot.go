package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// A state leaves a store in one way, for a backup, a comparison or a follower that is behind the leader's log: the
// receiver calls ExportGroup. The leader's MsgSnap only tells a follower to do that, and is repeated until the
// follower has caught up.

const (
	snapshotPartBytes = 256 << 10
	// snapshotPartTimeout ends a transfer that makes no progress.
	snapshotPartTimeout = 10 * time.Second
	// maxConcurrentFetches bounds the states that a store receives at once.
	maxConcurrentFetches = 4
)

// openSavedState saves a group's state and returns it with a view of its records, which the caller closes.
func (a *applier) openSavedState() (*pebble.Snapshot, *wire.AppliedState) {
	a.save()
	view, state := a.db.NewSnapshot(), &wire.AppliedState{}
	readMessage(view, makeGroupKey(kindApplied, a.groupID), state)
	return view, state
}

// exportState passes a consistent copy of a group's state to send, as header and further parts. It sends
// the last part only if the records match their checksum.
func (e *engine) exportState(groupID uint32, send func(*wire.SnapshotPart) error) error {
	r := e.replicas[groupID]
	view, state, release := r.openExportedState()
	defer release()
	defer view.Close()
	if state.Index == 0 {
		return status.Errorf(codes.Unavailable, "this store has no replica of group %d", groupID)
	}
	// The receiver computes its own checksum.
	exported := &wire.AppliedState{Index: state.Index, Term: state.Term, Replicas: state.Replicas, SourceStoreId: cmp.Or(state.SourceStoreId, e.storeID)}
	exported.TermStarts = state.TermStarts
	if err := send(&wire.SnapshotPart{Header: &wire.SnapshotHeader{Group: groupID, State: exported, ClusterVersion: e.config.Endpoint.GetClusterVersion()}}); err != nil {
		return err
	}
	var records []byte
	var omittedCount uint32
	_, err := verifyRecords(view, groupID, state, func(key, value []byte) (err error) {
		if value, err = r.exportValue(key, value); err != nil {
			return err
		}
		if _, isPayload := kv.ParsePayloadKey(key); isPayload && len(value) == 0 {
			omittedCount++
		}
		if records = protowire.AppendBytes(protowire.AppendBytes(records, key), value); len(records) >= snapshotPartBytes {
			err, records = send(&wire.SnapshotPart{Records: records}), nil
		}
		return err
	})
	if e.failIfDamaged(err); err != nil {
		return err
	}
	return send(&wire.SnapshotPart{Records: records, IsLast: true, OmittedPayloadCount: omittedCount})
}

// splitPart returns part in pieces of snapshotPartBytes, so that a large payload is no single message, which a slow link may take too long for.
func splitPart(part *wire.SnapshotPart) (pieces []*wire.SnapshotPart) {
	for len(part.Records) >= 2*snapshotPartBytes {
		pieces, part.Records = append(pieces, &wire.SnapshotPart{Records: part.Records[:snapshotPartBytes]}), part.Records[snapshotPartBytes:]
	}
	return append(pieces, part)
}

// cutRecord returns the first record of data and what follows it, unless data ends before that record does.
func cutRecord(data []byte) (key, value, rest []byte, isWhole bool) {
	key, keySize := protowire.ConsumeBytes(data)
	value, valueSize := protowire.ConsumeBytes(data[max(keySize, 0):])
	if keySize < 0 || valueSize < 0 {
		return nil, nil, data, false
	}
	return key, value, data[keySize+valueSize:], true
}

// cutWholeRecords returns the records that data starts with, and the start of one that continues in the next part.
func cutWholeRecords(data []byte) (records, rest []byte) {
	rest = data
	for isWhole := true; isWhole; {
		_, _, rest, isWhole = cutRecord(rest)
	}
	return data[:len(data)-len(rest)], rest
}

// sendPart paces a part of an exported state by the link and by the commit latency.
func (e *engine) sendPart(ctx context.Context, part *wire.SnapshotPart, send func(*wire.SnapshotPart) error) error {
	if len(part.Records) > 0 {
		if err := cmp.Or(e.bulk.waitForTurn(ctx, len(part.Records)), e.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(part.Records))); err != nil {
			return err
		}
	}
	e.metrics.snapshotBytes.Add(float64(len(part.Records)))
	return send(part)
}

// fetchState stores a peer's state of a group, unless that is before minIndex. It has a new generation beside the current
// one, so a state of any size needs little memory. The caller installs it or calls deleteState. Its records become durable
// with the next synced write. sourceSize is the size that the peer has reported, or nil.
func (e *engine) fetchState(groupID uint32, source *wire.Store, sourceSize *wire.StateSize, minIndex uint64) (*wire.AppliedState, error) {
	if err := e.fetchSlots.Acquire(e.ctx, 1); err != nil {
		return nil, err
	}
	defer e.fetchSlots.Release(1)
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	timeout := time.AfterFunc(snapshotPartTimeout, cancel)
	defer timeout.Stop()
	admission := e.newStateAdmission(groupID, sourceSize)
	defer admission.release()
	request := &wire.ExportGroupRequest{Group: groupID, Hello: e.makeHello(source.Name), MaxBytes: new(admission.getMaxBytes()), AcceptsSplitRecords: true}
	receive, err := e.network.openExport(ctx, e, source.Address, request)
	if err != nil {
		return nil, err
	}
	part, err := receive()
	if err != nil {
		return nil, err
	}
	header := part.Header
	if header.State.Index < minIndex {
		return nil, fmt.Errorf("the replica on %s is at index %d, before %d", source.Name, header.State.Index, minIndex)
	}
	if active := e.config.Endpoint.GetClusterVersion(); header.ClusterVersion > active { // The state has overtaken the directory.
		return nil, fmt.Errorf("the replica on %s has cluster version %d, and this store still runs at %d", source.Name, header.ClusterVersion, active)
	}
	if err := admission.reserve(header.ByteCount); err != nil {
		return nil, err
	}
	header.State.Generation = rand.Uint64()
	for unimported := []byte(nil); err == nil && !part.IsLast; {
		timeout.Reset(snapshotPartTimeout)
		if part, err = receive(); err == nil {
			err = e.bulk.waitForTurn(ctx, len(part.Records))
		}
		if err == nil {
			records := part.Records
			if len(unimported) > 0 {
				records = append(unimported, records...)
			}
			if !part.IsLast {
				records, unimported = cutWholeRecords(records)
			}
			if err = admission.admitPart(records); err == nil {
				err = importPart(e.db, header, records)
			}
		}
	}
	if err != nil {
		e.deleteState(groupID, header.State)
		return nil, err
	}
	return header.State, nil
}

func (e *engine) deleteState(groupID uint32, state *wire.AppliedState) {
	e.db.write(pebble.NoSync, func(batch *pebble.Batch) { deleteRecords(batch, makeRecordPrefix(groupID, state.Generation)) })
}

// importPart stores records under the generation of the state in header, and adds them to its checksum.
func importPart(db *database, header *wire.SnapshotHeader, records []byte) error {
	batch := db.NewBatch()
	defer batch.Close()
	prefix, sum := makeRecordPrefix(header.Group, header.State.Generation), decodeChecksum(header.State.Checksum)
	segments, keyCopyPrefix := indexSegments{}, replaceKind(prefix, kindKeyCopy)
	for len(records) > 0 {
		key, value, rest, isWhole := cutRecord(records)
		if !isWhole {
			return fmt.Errorf("decode snapshot record: %w", io.ErrUnexpectedEOF)
		}
		value, err := db.importValue(header.Group, key, value)
		if err != nil {
			return err
		}
		insertRecord(batch, prefix, key, value)
		insertRecord(batch, keyCopyPrefix, key, nil)
		recordHash := hashRecord(key, value)
		sum.adjust(key, recordHash)
		if bucketID, isBucketed := findBucket(key); isBucketed {
			segments.add(bucketID, key, recordHash, true)
		}
		records = rest
	}
	segments.write(batch, prefix)
	writeKeyCopySum(batch, prefix, &sum)
	header.State.Checksum = sum.encode()
	return batch.Commit(pebble.NoSync)
}

// startSnapshotFetch fetches the state of the leader that has sent message, unless a fetch is running or has just failed.
func (r *replica) startSnapshotFetch(leader *peer, message *raftpb.Message) {
	e, source, sourceSize := r.engine, leader.describe(), findReplicaReport(leader.report, r.groupID).GetStateSize()
	if e.tickCount < r.nextFetchTick || message.GetTerm() < r.getTerm() || r.lostCommit != nil && message.GetTerm() <= r.lostCommit.term {
		return
	}
	r.nextFetchTick = math.MaxInt
	e.spawn(func() {
		state, err := e.fetchState(r.groupID, source, sourceSize, message.GetSnapshot().GetMetadata().GetIndex())
		lacksRecords := err == nil && r.applier.lacksBucketRecords(state)
		e.postEvent(func() {
			r.nextFetchTick = e.tickCount + reportIntervalTicks
			if errors.Is(err, errNoSpace) {
				r.nextFetchTick = e.tickCount + spaceRetryTicks
				r.declineWrite()
			} else if err != nil {
				r.logger.Warn("snapshot transfer failed", "store", source.Name, "error", err)
			}
			if err != nil {
				return
			}
			if r.processReady(); lacksRecords || lacksEntry(state, r.getCommitted()) {
				r.keepLostCommit(source.Name, message.GetTerm())
			} else if r.offerSnapshot(message, state) {
				r.lostCommit = nil
				return
			}
			e.spawn(func() { e.deleteState(r.groupID, state) })
		})
	})
}

// offerSnapshot reports whether Raft accepts state as the snapshot of message.
func (r *replica) offerSnapshot(message *raftpb.Message, state *wire.AppliedState) bool {
	if r.processReady(); state.Term > message.GetTerm() { // The sender has a successor.
		return false
	}
	r.receivedSnapshot, message.Snapshot = state, makeRaftSnapshot(position{state.Term, state.Index}, state.Replicas)
	r.step(message)
	if r.processReady(); r.receivedSnapshot != nil {
		r.receivedSnapshot = nil
		return false
	}
	r.logger.Info("installing a snapshot", "index", state.Index)
	return true
}
