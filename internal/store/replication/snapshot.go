package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	snapshotPartBytes = 256 << 10
	// snapshotPartTimeout ends a transfer that makes no progress.
	snapshotPartTimeout = 10 * time.Second
	snapshotRetryDelay  = 100 * time.Millisecond
	// maxConcurrentSnapshots bounds the snapshot transfers to one peer.
	maxConcurrentSnapshots = 2
)

// exportState passes a consistent copy of a group's state to send, as header and further parts. It sends
// the last part only if the records match their checksum.
func (e *engine) exportState(header *wire.SnapshotHeader, send func(*wire.SnapshotPart) error) error {
	e.replicas[header.Group].applier.save()
	view := e.db.NewSnapshot()
	defer view.Close()
	state := &wire.AppliedState{}
	if readMessage(view, makeGroupKey(kindApplied, header.Group), state); state.Index == 0 {
		return status.Errorf(codes.Unavailable, "this store has no replica of group %d", header.Group)
	}
	// The receiver computes its own checksum.
	header.State = &wire.AppliedState{Index: state.Index, Term: state.Term, Replicas: state.Replicas, SourceStoreId: cmp.Or(state.SourceStoreId, e.storeID)}
	header.ClusterVersion = clusterversion.Latest
	if err := send(&wire.SnapshotPart{Header: header}); err != nil {
		return err
	}
	var records []byte
	_, err := verifyRecords(view, header.Group, state, func(key, value []byte) (err error) {
		if records = protowire.AppendBytes(protowire.AppendBytes(records, key), value); len(records) >= snapshotPartBytes {
			err, records = send(&wire.SnapshotPart{Records: records}), nil
		}
		return err
	})
	if e.failIfDamaged(err); err != nil {
		return err
	}
	return send(&wire.SnapshotPart{Records: records, IsLast: true})
}

// importRecords stores the parts that follow a header. The records become durable with the next
// synced write.
func importRecords(db *database, header *wire.SnapshotHeader, receive func() (*wire.SnapshotPart, error)) error {
	for {
		part, err := receive()
		if err != nil {
			return err
		}
		if err := db.runWhileOpen(func() error { return importPart(db, header, part.Records) }); err != nil || part.IsLast {
			return err
		}
	}
}

// importPart stores records under the generation of the state in header, and adds them to its checksum.
func importPart(db *database, header *wire.SnapshotHeader, records []byte) error {
	batch := db.NewBatch()
	defer batch.Close()
	prefix, sum := makeRecordPrefix(header.Group, header.State.Generation), decodeChecksum(header.State.Checksum)
	for len(records) > 0 {
		key, value, remaining, err := consumeRecord(records)
		if err != nil {
			return err
		}
		insertRecord(batch, prefix, key, value)
		sum.add(key, value)
		records = remaining
	}
	header.State.Checksum = sum.encode()
	return batch.Commit(pebble.NoSync)
}

// consumeRecord splits the first record off the records of a wire.SnapshotPart.
func consumeRecord(records []byte) (key, value, remaining []byte, err error) {
	key, keySize := protowire.ConsumeBytes(records)
	value, valueSize := protowire.ConsumeBytes(records[max(keySize, 0):])
	if keySize < 0 || valueSize < 0 {
		return nil, nil, nil, fmt.Errorf("decode snapshot record: %w", io.ErrUnexpectedEOF)
	}
	return key, value, records[keySize+valueSize:], nil
}

// startSnapshotTransfer sends the state to a follower in the background, and tells Raft the outcome.
func (r *replica) startSnapshotTransfer(followerID uint64) {
	e, term, follower := r.engine, r.getTerm(), r.engine.peers[followerID]
	if follower == nil {
		r.raw.ReportSnapshot(followerID, raft.SnapshotFailure)
		return
	}
	address := follower.address
	e.spawn(func() {
		outcome := raft.SnapshotFinish
		if err := e.network.sendSnapshot(e, follower, address, &wire.SnapshotHeader{Group: r.groupID, Hello: e.makeHello(follower.name), LeaderTerm: term}); err != nil {
			r.logger.Warn("snapshot transfer failed", "store", follower.name, "error", err)
			outcome = raft.SnapshotFailure
		}
		e.postEvent(func() {
			if r.raw != nil && r.getTerm() == term {
				r.raw.ReportSnapshot(followerID, outcome)
			}
		})
	})
}

func (*peerService) sendSnapshot(e *engine, p *peer, address string, header *wire.SnapshotHeader) (err error) {
	defer func() {
		if err != nil {
			clock.Sleep(e.ctx, snapshotRetryDelay) // Raft asks again at once.
		}
	}()
	if err := p.snapshotSlots.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer p.snapshotSlots.Release(1)
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	timeout := time.AfterFunc(snapshotPartTimeout, cancel)
	defer timeout.Stop()
	conn := e.config.Endpoint.Conn(address, transport.ClassBulk)
	conn.ResetConnectBackoff()
	stream, err := wire.NewStorePeerClient(conn).InstallSnapshot(ctx)
	if err != nil {
		return err
	}
	err = e.exportState(header, func(part *wire.SnapshotPart) error {
		timeout.Reset(snapshotPartTimeout)
		if err := e.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(part.Records)); err != nil {
			return err
		}
		e.metrics.snapshotBytes.Add(float64(len(part.Records)))
		return stream.Send(part)
	})
	if err == nil || errors.Is(err, io.EOF) { // After io.EOF, CloseAndRecv returns the receiver's error.
		_, err = stream.CloseAndRecv()
	}
	return err
}

// InstallSnapshot stores the records under a new generation, beside the current state, and then offers
// them to Raft. Only the final switch is atomic, so a snapshot of any size needs little memory.
func (s *peerService) InstallSnapshot(stream wire.StorePeer_InstallSnapshotServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	e, err := s.admit(header.GetHello())
	if err != nil {
		return err
	}
	r := e.replicas[header.Group]
	if r == nil || header.State == nil {
		return status.Errorf(codes.InvalidArgument, "snapshot header for group %d names no group or no state", header.Group)
	}
	header.State.Generation = rand.Uint64()
	prefix := makeRecordPrefix(header.Group, header.State.Generation)
	if err = importRecords(e.db, header, stream.Recv); err == nil {
		err = e.call(func() error { return r.offerSnapshot(header) })
	}
	if err == nil {
		return stream.SendAndClose(&wire.Empty{})
	}
	// A stopping store may have installed the snapshot; its next start deletes what is unused.
	if !errors.Is(err, errStopped) {
		_ = e.db.runWhileOpen(func() error {
			e.db.write(pebble.NoSync, func(batch *pebble.Batch) { deletePrefix(batch, prefix) })
			return nil
		})
	}
	return err
}

func (r *replica) offerSnapshot(header *wire.SnapshotHeader) error {
	r.processReady()
	r.receivedSnapshot = header.State
	r.step(&raftpb.Message{
		Type:     raftpb.MsgSnap.Enum(),
		From:     new(getStoreID(header.Hello.Sender.GetName())),
		To:       new(r.engine.storeID),
		Term:     new(header.LeaderTerm),
		Snapshot: makeRaftSnapshot(header.State),
	})
	if r.processReady(); r.receivedSnapshot != nil {
		r.receivedSnapshot = nil
		return status.Errorf(codes.FailedPrecondition, "group %d has no use for a snapshot at index %d from term %d", r.groupID, header.State.Index, header.LeaderTerm)
	}
	r.logger.Info("installing a snapshot", "index", header.State.Index)
	return nil
}
