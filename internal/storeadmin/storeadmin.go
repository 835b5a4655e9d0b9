// Package storeadmin is the client of the stores' administrative calls: backups, the end of an upgrade, and accepted losses.
package storeadmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// acceptanceTimeout bounds the wait for each store's answer to an operator's acceptance of a loss.
const acceptanceTimeout = 2 * time.Second

// FinalizeUpgrade raises the cluster's version to the highest that any node supports, and returns it. It fails unless every store is
// live and supports that version, as do the other nodes, whose versions are in memberVersions by name. A repeat changes nothing.
func FinalizeUpgrade(ctx context.Context, routes *router.Router, memberVersions map[string]uint32) (uint32, error) {
	response, err := router.CallMethod(ctx, routes, router.DirectoryGroup, wire.NewStoreAdminClient, wire.StoreAdminClient.FinalizeUpgrade,
		&wire.FinalizeUpgradeRequest{MemberVersions: memberVersions})
	return response.GetClusterVersion(), err
}

// GiveUpStore tells the stores that answer within acceptanceTimeout that the disk of the named one is lost. It has no effect on one that hears that store.
// It returns false if neither stores nor the directory of any store that answers has that name.
func GiveUpStore(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store, name string) (mayExist bool) {
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	errs := make([]error, len(stores))
	for index, store := range stores {
		if store.Name != name {
			calls.Go(func() {
				_, errs[index] = wire.NewStoreAdminClient(endpoint.Conn(store.Address, transport.ClassControl)).GiveUpStore(ctx, &wire.Store{Name: name})
			})
		}
	}
	calls.Wait()
	// If too few are told, the drain that follows fails.
	return slices.Contains(errs, nil) || !slices.ContainsFunc(errs, func(err error) bool { return status.Code(err) == codes.NotFound })
}

// AcceptLoss lets each of the groups continue from the replicas that it has left. A shard that has none starts again without
// its records. A repeat succeeds.
func AcceptLoss(ctx context.Context, endpoint *transport.Endpoint, routes *router.Router, groupIDs []uint32) error {
	for {
		// The directory's leader may need the acceptance of a replica that has not finished its poll yet.
		err := tryAcceptLoss(ctx, endpoint, routes, groupIDs)
		if !errors.Is(err, context.DeadlineExceeded) && status.Code(err) != codes.DeadlineExceeded {
			return err
		} else if ctx.Err() != nil {
			return fmt.Errorf("a shard starts again only while the store directory has a leader; run the command that burst status names: %w", err)
		}
	}
}

func tryAcceptLoss(ctx context.Context, endpoint *transport.Endpoint, routes *router.Router, groupIDs []uint32) error {
	acceptedIDs := acceptQuorumLoss(ctx, endpoint, routes.Stores(), groupIDs)
	shards := slices.DeleteFunc(slices.Clone(groupIDs), func(id uint32) bool { return slices.Contains(acceptedIDs, id) })
	if len(shards) == 0 {
		return nil
	}
	for _, groupID := range shards {
		if router.IsControlGroup(groupID) {
			return status.Errorf(codes.FailedPrecondition, "%s does not wait for the acceptance of a loss; see burst status", router.DescribeGroups([]uint32{groupID}))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	request := &wire.AcceptLossRequest{Shards: shards}
	_, err := router.CallMethod(ctx, routes, router.DirectoryGroup, wire.NewStoreAdminClient, wire.StoreAdminClient.AcceptLoss, request)
	return err
}

// acceptQuorumLoss asks every store, because the directory may have no leader. It returns the groups that any has accepted.
// The status goes on naming a group that needs the acceptance of a store that has not answered.
func acceptQuorumLoss(ctx context.Context, endpoint *transport.Endpoint, stores []*wire.Store, groupIDs []uint32) []uint32 {
	ctx, cancel := context.WithTimeout(ctx, acceptanceTimeout)
	defer cancel()
	acceptedIDs := make([][]uint32, len(stores))
	var calls sync.WaitGroup
	for index, store := range stores {
		calls.Go(func() {
			client := wire.NewStoreAdminClient(endpoint.Conn(store.Address, transport.ClassControl))
			accepted, _ := client.AcceptQuorumLoss(ctx, &wire.GroupList{Groups: groupIDs}, grpc.WaitForReady(true))
			acceptedIDs[index] = accepted.GetGroups()
		})
	}
	calls.Wait()
	return slices.Concat(acceptedIDs...)
}
