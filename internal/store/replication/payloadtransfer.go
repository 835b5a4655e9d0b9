package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// A payload moves in one way: the replica that lacks it reads it from another. Its leader only tells it to, ahead of the entry.

// livenessInterval is the period at which a transfer checks that the other store is live.
const livenessInterval = reportIntervalTicks * tickInterval

// errNoOtherCopy means that every other replica has answered that its file of a payload is missing or damaged.
var errNoOtherCopy = errors.New("no other replica has an intact copy")

// payloadPeer is a store with which a goroutine other than the event loop exchanges payloads.
type payloadPeer struct {
	id      uint64
	address string
}

// callPayloadPeer cancels call when the store is no longer live.
func (e *engine) callPayloadPeer(ctx context.Context, other payloadPeer, call func(context.Context, wire.StorePayloadsClient) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkLiveness func()
	checkLiveness = func() {
		e.postEvent(func() {
			if p := e.peers[other.id]; p == nil || !p.isLive() {
				cancel()
			} else if ctx.Err() == nil {
				time.AfterFunc(livenessInterval, checkLiveness)
			}
		})
	}
	defer time.AfterFunc(livenessInterval, checkLiveness).Stop()
	defer context.AfterFunc(e.ctx, cancel)()
	conn := e.config.Endpoint.Conn(other.address, transport.ClassFault)
	if conn.GetState() == connectivity.TransientFailure {
		conn.ResetConnectBackoff()
	}
	return call(ctx, wire.NewStorePayloadsClient(conn))
}

// listPayloadPeers returns the live stores among storeIDs, without this one.
func (e *engine) listPayloadPeers(storeIDs []uint64) (peers []payloadPeer) {
	for _, id := range storeIDs {
		if p := e.peers[id]; p != nil && p.isLive() && !slices.Contains(peers, payloadPeer{id, p.address}) {
			peers = append(peers, payloadPeer{id, p.address})
		}
	}
	return peers
}

// requestPayloadSyncs tells the other voters to sync a payload. The returned function waits until a quorum has, or none is left that may,
// and reports the former.
func (r *replica) requestPayloadSyncs(named kv.Payload) (wait func(context.Context) bool) {
	e, outcome := r.engine, make(chan bool, 1)
	request := &wire.PayloadRequest{Group: r.groupID, Payload: wire.NewPayloadReference(named), SenderStoreId: e.storeID}
	e.postEvent(func() {
		voters := r.replicas.GetVoters()
		followers := e.listPayloadPeers(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !e.isHealthy(id) || r.isSpared(id) }))
		missingCount, pendingCount, done := len(voters)/2, len(followers), outcome
		finishIfDecided := func() {
			if done != nil && (missingCount == 0 || pendingCount == 0) {
				done <- missingCount == 0
				done = nil
			}
		}
		finishIfDecided()
		for _, follower := range followers {
			e.spawn(func() {
				err := e.callPayloadPeer(e.ctx, follower, func(ctx context.Context, client wire.StorePayloadsClient) error {
					ctx, cancel := context.WithTimeout(ctx, snapshotPartTimeout) // The leader repeats the call.
					defer cancel()
					_, err := client.SyncPayload(ctx, request, grpc.WaitForReady(true))
					return err
				})
				e.postEvent(func() {
					if pendingCount--; err == nil {
						missingCount--
					}
					finishIfDecided()
				})
			})
		}
	})
	return func(ctx context.Context) (hasQuorum bool) {
		select {
		case hasQuorum = <-outcome:
		case <-ctx.Done():
		case <-e.ctx.Done():
		}
		return hasQuorum
	}
}

// ensurePayload makes a payload durable here. It reads it from the store with sourceID, or else from any other replica.
func (r *replica) ensurePayload(ctx context.Context, named kv.Payload, sourceID uint64) error {
	e := r.engine
	if err := r.payloads.fetchSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.payloads.fetchSlots.Release(1)
	byteCount, isReserved := int64(named.ByteCount), false
	defer func() {
		if isReserved {
			e.postEvent(func() {
				e.disk.reservedBytes -= byteCount
				e.disk.admittedBytes[0] += byteCount
			})
		}
	}()
	return r.payloads.files.Ensure(ctx, named, func() ([][]byte, error) {
		var sources []payloadPeer
		var possibleHolderIDs []uint64
		if err := e.call(func() error {
			sources = e.listPayloadPeers(append([]uint64{sourceID}, listReplicaIDs(r.replicas)...))
			possibleHolderIDs = subtract(listReplicaIDs(r.replicas), []uint64{e.storeID})
			return r.reservePayloadSpace(byteCount)
		}); err != nil {
			return nil, err
		}
		isReserved = true
		failures := []error{fmt.Errorf("none of %d live replicas of group %d has sent payload %v", len(sources), r.groupID, named)}
		for _, source := range sources {
			parts, err := r.fetchPayload(ctx, named, source)
			if err == nil {
				return parts, nil
			}
			if failures = append(failures, err); status.Code(err) == codes.DataLoss {
				possibleHolderIDs = subtract(possibleHolderIDs, []uint64{source.id})
			}
		}
		if len(possibleHolderIDs) == 0 {
			failures = append(failures, errNoOtherCopy)
		}
		return nil, errors.Join(failures...)
	})
}

// reservePayloadSpace declines a payload that does not fit, unless the group has no quorum without this replica. The check of
// its append would come too late, because a payload is written ahead of that.
func (r *replica) reservePayloadSpace(byteCount int64) error {
	e := r.engine
	if byteCount > r.countRoomBytes() && r.hasQuorumWithout(e.storeID) {
		r.declineWrite()
		return status.Errorf(codes.ResourceExhausted, "this store has no room for a payload of %d bytes", byteCount)
	}
	e.disk.reservedBytes += byteCount
	return nil
}

func (r *replica) fetchPayload(ctx context.Context, named kv.Payload, source payloadPeer) (parts [][]byte, err error) {
	err = r.engine.callPayloadPeer(ctx, source, func(ctx context.Context, client wire.StorePayloadsClient) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timeout := time.AfterFunc(snapshotPartTimeout, cancel)
		defer timeout.Stop()
		stream, err := client.ReadPayload(ctx, &wire.PayloadRequest{Group: r.groupID, Payload: wire.NewPayloadReference(named)}, grpc.WaitForReady(true))
		for err == nil && len(parts) < payload.CountParts(named) {
			var part *wire.PayloadPart
			part, err = stream.Recv()
			parts = append(parts, part.GetData())
			timeout.Reset(snapshotPartTimeout)
		}
		return err
	})
	return parts, err
}

// repairPayload follows a failed read. It replaces the file unless that is intact after all.
func (r *replica) repairPayload(ctx context.Context, named kv.Payload) error {
	r.payloads.files.MarkSuspect(named)
	err := r.ensurePayload(ctx, named, 0)
	if ctx.Err() == nil {
		r.engine.postEvent(func() {
			if err == nil {
				delete(r.payloads.lost, named)
			} else {
				r.suspectPayload(named)
			}
		})
	}
	return err
}

// payloadService implements wire.StorePayloadsServer.
type payloadService struct {
	wire.UnimplementedStorePayloadsServer
	node *Node
}

func (s *payloadService) findReplica(request *wire.PayloadRequest) (*replica, error) {
	e := s.node.engine.Load()
	switch {
	case e == nil:
		return nil, errStopped
	case e.replicas[request.Group] == nil || request.Payload.GetByteCount() == 0:
		return nil, status.Errorf(codes.InvalidArgument, "group %d does not exist, or payload %v is empty", request.Group, request.Payload)
	}
	return e.replicas[request.Group], nil
}

func (s *payloadService) SyncPayload(ctx context.Context, request *wire.PayloadRequest) (*wire.Empty, error) {
	r, err := s.findReplica(request)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, r.engine.db.runWhileOpen(func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(r.engine.ctx, cancel)()
		return r.ensurePayload(ctx, request.Payload.GetPayload(), request.SenderStoreId)
	})
}

// ReadPayload paces each part, so that other traffic waits behind one at most.
func (s *payloadService) ReadPayload(request *wire.PayloadRequest, stream wire.StorePayloads_ReadPayloadServer) error {
	r, err := s.findReplica(request)
	if err != nil {
		return err
	}
	named := request.Payload.GetPayload()
	err = r.payloads.files.ReadParts(named, 0, payload.CountParts(named), func(part []byte) error {
		if err := r.engine.config.Endpoint.WaitToSend(stream.Context(), transport.ClassFault, len(part)); err != nil {
			return err
		}
		return stream.Send(&wire.PayloadPart{Data: part})
	})
	if payload.IsLost(err) {
		return status.Error(codes.DataLoss, err.Error())
	}
	return err
}
