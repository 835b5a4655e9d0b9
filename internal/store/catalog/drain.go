package catalog

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// The stores' membership lives in the directory group, but the drain of a store is decided here, like every
// other change. The commit leaves a row in storeRemovals, which the leader of this or a later term carries out.

func (s server) SetDraining(ctx context.Context, request *wire.SetDrainingRequest) (*wire.Empty, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if !l.group.IsStore(request.Name) && !l.isRepeatedRemoval(request) {
		_, err = s.commitChange(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_SetDraining{SetDraining: request}})
	} else {
		err = l.drainStore(ctx, request)
	}
	return &wire.Empty{}, err
}

// isRepeatedRemoval reports whether request drains a removed store that has no other role. Its chunks may not be copied yet.
func (l *leader) isRepeatedRemoval(request *wire.SetDrainingRequest) bool {
	l.state.mu.RLock()
	defer l.state.mu.RUnlock()
	return request.Draining && l.state.nodes.rows[request.Name] == nil && l.group.IsRemovedStore(request.Name)
}

// drainStore gives up a store's disk only if IsDiskLost is set and the store is down during this request. A removal that is
// carried out later may meet a store that is merely late after a power loss.
func (l *leader) drainStore(ctx context.Context, request *wire.SetDrainingRequest) error {
	changeID, isDown, err := l.commitStoreDrain(ctx, request)
	if err != nil {
		return err
	}
	if l.removeStores(ctx); isDown && request.Draining && request.IsDiskLost {
		return replication.RemoveLostStore(change.WithID(ctx, changeID), l.config.Router, request.Name)
	}
	return nil
}

// commitStoreDrain proposes request with the directory's state. No removal is marked finished meanwhile, so
// Apply sees each earlier removal in that state or in storeRemovals.
func (l *leader) commitStoreDrain(ctx context.Context, request *wire.SetDrainingRequest) (changeID uint64, isDown bool, err error) {
	if err := l.storeDrains.Acquire(ctx, 1); err != nil {
		return 0, false, err
	}
	defer l.storeDrains.Release(1)
	cluster, err := router.CallMethod(ctx, l.config.Router, router.DirectoryGroup, wire.NewStoreAdminClient, wire.StoreAdminClient.GetStatus, &wire.Empty{})
	if err != nil {
		return 0, false, err
	}
	drain := &wire.CatalogCommand_DrainStore{Request: request, MinStoreCount: replication.MinStoreCount}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_DrainStore_{DrainStore: drain}}
	for _, store := range cluster.Stores {
		isDown = isDown || store.Entry.Name == request.Name && !store.IsLive
		if store.Entry.Name == request.Name && store.Entry.State == wire.StoreState_STORE_STATE_DEAD {
			switch {
			case !request.Draining:
				command.Refusal = newRefusal(codes.FailedPrecondition, "store %s has been replaced, which an undo does not reverse; start it again with its data directory", request.Name)
			case !request.IsDiskLost && !cluster.FullyReplicated: // The removal of a replaced store ends every wait for its disk.
				command.Refusal = newRefusal(codes.FailedPrecondition, "store %s has been replaced and the cluster is not fully replicated, so a drain cannot keep its disk; start that store; if its disk is lost, send disk_lost=true, as `burst drain` of this release does for a store that is down", request.Name)
			}
		}
		if store.Entry.State == wire.StoreState_STORE_STATE_ACTIVE {
			drain.ActiveStores = append(drain.ActiveStores, store.Entry.Name)
		}
	}
	// The drain of a store that is down can be what gives a group a leader again.
	isNeeded := isDown && slices.ContainsFunc(cluster.Groups, func(group *wire.GroupStatus) bool { return group.Leader == "" })
	if request.Draining && slices.Contains(drain.ActiveStores, request.Name) && !isNeeded {
		if command.Refusal, err = l.checkDrainRoom(request.Name); err != nil {
			return 0, false, err
		}
	}
	if err := l.setChangeID(ctx, command); err != nil {
		return 0, false, err
	}
	_, err = l.propose(ctx, command)
	return command.ChangeId, isDown, err
}

// checkDrainRoom returns the refusal of a new drain whose replicas do not fit on the other stores, or nil.
func (l *leader) checkDrainRoom(name string) (*wire.Refusal, error) {
	l.state.mu.RLock()
	leavingNames := slices.Collect(maps.Keys(l.state.storeRemovals.rows))
	l.state.mu.RUnlock()
	if slices.Contains(leavingNames, name) {
		return nil, nil
	}
	shortage, err := l.group.DescribeDrainShortage(append(leavingNames, name))
	if shortage == "" {
		return nil, err
	}
	return newRefusal(codes.FailedPrecondition, "store %s cannot be drained, because %s; add a store first", name, shortage), nil
}

func (s *state) drainStore(store kv.ReadWriter, changeID uint64, drain *wire.CatalogCommand_DrainStore, version uint32) outcome {
	name := drain.Request.Name
	staying := slices.DeleteFunc(drain.ActiveStores, func(other string) bool { return s.storeRemovals.rows[other] != nil })
	switch isStaying := slices.Contains(staying, name); {
	case !drain.Request.Draining && !isStaying:
		return outcome{err: status.Errorf(codes.FailedPrecondition, "draining store %s cannot be undone; start it again with an empty data directory", name)}
	case drain.Request.Draining && isStaying && len(staying) <= int(drain.MinStoreCount):
		return outcome{err: replication.NewTooFewStoresError(name)}
	case drain.Request.Draining:
		s.storeRemovals.set(store, name, &wire.Change{Id: changeID})
	}
	if s.nodes.rows[name] == nil { // The node has no other role.
		return outcome{}
	}
	return s.setDraining(store, drain.Request, version)
}

func (s *state) finishStoreRemoval(store kv.ReadWriter, changeID uint64, name string) outcome {
	if s.storeRemovals.rows[name].GetId() == changeID {
		s.storeRemovals.delete(store, name)
	}
	return outcome{}
}

// removeStores tries once to write each committed removal into the store directory.
func (l *leader) removeStores(ctx context.Context) {
	l.state.mu.RLock()
	removals := maps.Clone(l.state.storeRemovals.rows)
	l.state.mu.RUnlock()
	for name, removal := range removals {
		if err := l.removeStore(ctx, name, removal.Id); err != nil {
			l.config.Logger.Warn("a drained store is not removed yet; retrying", "store", name, "error", err)
		}
	}
}

func (l *leader) removeStore(ctx context.Context, name string, changeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	if err := replication.RemoveStore(change.WithID(ctx, changeID), l.config.Router, name); err != nil {
		return err
	}
	if err := l.storeDrains.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.storeDrains.Release(1)
	_, err := l.propose(ctx, &wire.CatalogCommand{ChangeId: changeID, Operation: &wire.CatalogCommand_FinishStoreRemoval{FinishStoreRemoval: name}})
	return err
}
