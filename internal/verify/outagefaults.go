package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
	"github.com/burst-runtime/burst/internal/wire"
)

// minCatalogOutage outlasts two leases, and two refreshes of the gateways' tokens.
const minCatalogOutage = 6 * time.Second

// injectOutage applies a fault that takes several stores, which it selects by the cluster's status.
func (s *runState) injectOutage(ctx context.Context, fault *plannedFault) error {
	status, err := s.waitForStatus(ctx, "every store answers", func(status api.Status) bool { return status.FullyReplicated })
	if err != nil {
		return err
	}
	stores := slices.DeleteFunc(status.Nodes, func(node api.Node) bool { return !slices.Contains(node.Roles, api.RoleStore) })
	fault.random.Shuffle(len(stores), func(a, b int) { stores[a], stores[b] = stores[b], stores[a] })
	if fault.Action == history.ActionCatalog {
		return s.injectCatalogOutage(ctx, fault, stores)
	}
	cluster, first := s.options.Cluster, slices.MaxFunc(stores, func(a, b api.Node) int { return len(a.Shards) - len(b.Shards) })
	absent := []string{first.Name}
	if fault.Action == history.ActionZoneAndCrash {
		absent = cluster.ListZoneNodes(first.Zone)
	}
	secondIndex := slices.IndexFunc(stores, func(store api.Node) bool {
		return !slices.Contains(absent, store.Name) && slices.ContainsFunc(store.Shards, func(shard uint32) bool { return slices.Contains(first.Shards, shard) })
	})
	if fault.IsSkipped = secondIndex < 0 || fault.Action == history.ActionZoneAndCrash && len(localcluster.ListZones(cluster.ListNodes())) < wire.MinZoneCount; fault.IsSkipped {
		return nil
	}
	second := stores[secondIndex].Name
	fault.Damage = fmt.Sprintf("%s crashed while %v were down", second, absent)
	crashSecond := func(ctx context.Context, _ string) error {
		_, err := s.waitForStatus(ctx, "the absent stores are demoted", func(status api.Status) bool {
			return status.ShardCount > 0 && status.UnavailableShardCount == 0 && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool {
				return slices.Contains(absent, node.Name) && (!node.IsDemoted || !slices.Contains(node.Roles, api.RoleStore))
			})
		})
		if err != nil {
			return err
		}
		return runSteps(ctx, []string{second}, cluster.Kill, fault.waitForDuration, cluster.Restart)
	}
	return runSteps(ctx, []string{""}, s.listServiceCheckSteps(fault, onNodes(absent, cluster.Kill), crashSecond, onNodes(absent, cluster.Restart))...)
}

func (s *runState) injectCatalogOutage(ctx context.Context, fault *plannedFault, stores []api.Node) error {
	victims := selectCatalogMajority(stores)
	if fault.IsSkipped = victims == nil; fault.IsSkipped {
		return nil
	}
	fault.Damage, fault.duration = fmt.Sprintf("%v were down", victims), fault.duration+minCatalogOutage
	cluster := s.options.Cluster
	return runSteps(ctx, []string{""}, s.listServiceCheckSteps(fault, onNodes(victims, cluster.Kill), fault.waitForDuration, onNodes(victims, cluster.Restart))...)
}

// selectCatalogMajority returns stores that hold a majority of the catalog and at most one replica of each shard, or nil.
// It leaves out those with other roles, so that the fault has one cause.
func selectCatalogMajority(stores []api.Node) []string {
	voters := slices.DeleteFunc(slices.Clone(stores), func(store api.Node) bool { return !store.HasCatalog })
	for subset := range 1 << len(voters) {
		var names []string
		var shards []uint32
		for index, voter := range voters {
			if subset>>index&1 == 1 && len(voter.Roles) == 1 {
				names, shards = append(names, voter.Name), append(shards, voter.Shards...)
			}
		}
		if slices.Sort(shards); len(names) == len(voters)/2+1 && len(voters) > 1 && len(slices.Compact(slices.Clone(shards))) == len(shards) {
			return names
		}
	}
	return nil
}

// onNodes returns a step that ignores its own node, and runs steps on all of nodes at once.
func onNodes(nodes []string, steps ...step) step {
	return func(ctx context.Context, _ string) error { return runSteps(ctx, nodes, steps...) }
}

// waitForStatus passes an empty status to isSatisfied after an error.
func (s *runState) waitForStatus(ctx context.Context, description string, isSatisfied func(api.Status) bool) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var problems []string // The last request usually ends with ctx, and has none.
	for {
		statusCtx, cancelStatus := context.WithTimeout(ctx, statusTimeout)
		status, err := s.cluster.GetStatus(statusCtx)
		cancelStatus()
		if isSatisfied(status) {
			return status, nil
		}
		if err == nil {
			problems = status.Problems
		}
		if !probe.Sleep(ctx, 5*retryDelay) {
			return status, errors.Join(fmt.Errorf("expected within %s that %s; problems %q", recoveryTimeout, description, problems), err)
		}
	}
}
