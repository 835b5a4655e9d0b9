package verify

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// planUpgrade returns one upgrade of all nodes, or one for each node in a seeded order.
func planUpgrade(options Options, nodes []localcluster.Node) (plan []plannedFault) {
	if options.UpgradesByRestart {
		return []plannedFault{{Fault: history.Fault{Role: history.RoleAll, Action: history.ActionUpgrade}}}
	}
	for _, index := range rand.New(rand.NewPCG(options.Seed, 0)).Perm(len(nodes)) {
		node := nodes[index]
		plan = append(plan, plannedFault{Fault: history.Fault{Role: node.Roles[0], Action: history.ActionUpgrade, Node: node.Name, NodeRoles: node.Roles}})
	}
	return plan
}

// listUpgradeSteps follows docs/operations.md, but stops a drained node without waiting for its work.
func (s *runState) listUpgradeSteps(fault *plannedFault) []step {
	cluster := s.options.Cluster
	restart := func(ctx context.Context, node string) error {
		return cluster.RestartWithBinary(ctx, node, s.options.UpgradeBinary)
	}
	setDraining := func(isDraining bool) step {
		return func(ctx context.Context, node string) error { return s.cluster.SetDraining(ctx, node, isDraining) }
	}
	// Draining a store removes it.
	if fault.Role == history.RoleAll || slices.Contains(fault.NodeRoles, api.RoleStore) {
		return []step{s.waitForDeploy, cluster.Stop, restart}
	}
	return []step{s.waitForDeploy, setDraining(true), cluster.Stop, restart, setDraining(false)}
}

// waitForDeploy returns when the deploy loop has finished another deploy, so that each mix of
// versions serves one.
func (s *runState) waitForDeploy(ctx context.Context, _ string) error {
	count := s.finishedDeployCount.Load()
	for s.options.DeployInterval > 0 && s.finishedDeployCount.Load() == count && probe.Sleep(ctx, retryDelay) {
	}
	return ctx.Err()
}
