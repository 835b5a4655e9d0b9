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

// planUpgrade returns one upgrade of all nodes, or a step for each node and direction in seeded orders. The finalization is last.
func planUpgrade(options Options, nodes []localcluster.Node) (plan []plannedFault) {
	finalization := plannedFault{Fault: history.Fault{Role: history.RoleAdmin, Action: history.ActionFinalize}}
	if options.UpgradesByRestart {
		return []plannedFault{{Fault: history.Fault{Role: history.RoleAll, Action: history.ActionUpgrade}, binary: options.UpgradeBinary}, finalization}
	}
	actions, random := []string{history.ActionUpgrade}, rand.New(rand.NewPCG(options.Seed, 0))
	if options.RollsBackUpgrade {
		actions = append(actions, history.ActionDowngrade, history.ActionUpgrade)
	}
	for _, action := range actions {
		for _, index := range random.Perm(len(nodes)) {
			node, binary := nodes[index], options.UpgradeBinary
			if action == history.ActionDowngrade {
				binary = node.Command[0]
			}
			plan = append(plan, plannedFault{Fault: history.Fault{Role: node.Roles[0], Action: action, Node: node.Name, NodeRoles: node.Roles}, binary: binary})
		}
	}
	return append(plan, finalization)
}

// finalizeUpgrade repeats a refusal, because a node's earlier epoch can outlast its process.
func (s *runState) finalizeUpgrade(ctx context.Context, _ string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		if _, err := s.cluster.FinalizeUpgrade(ctx); err == nil || !probe.Sleep(ctx, 5*retryDelay) {
			return err
		}
	}
}

// listUpgradeSteps follows docs/upgrading.md, but stops a drained node without waiting for its work.
func (s *runState) listUpgradeSteps(fault *plannedFault) []step {
	cluster := s.options.Cluster
	restart := func(ctx context.Context, node string) error {
		return cluster.RestartWithBinary(ctx, node, fault.binary)
	}
	setDraining := func(isDraining bool) step {
		return func(ctx context.Context, node string) error { return s.cluster.SetDraining(ctx, node, isDraining) }
	}
	// Draining a store removes it.
	if fault.Role == history.RoleAll || slices.Contains(fault.NodeRoles, api.RoleStore) {
		return []step{s.waitForDeploy, cluster.Stop, restart}
	}
	if !slices.Contains(fault.NodeRoles, api.RoleGateway) {
		return []step{cluster.Stop, restart}
	}
	return []step{setDraining(true), cluster.Stop, restart, setDraining(false)}
}

// waitForDeploy returns when the deploy loop has finished another deploy, so that each mix of
// stores serves one.
func (s *runState) waitForDeploy(ctx context.Context, _ string) error {
	count := s.finishedDeployCount.Load()
	for s.options.DeployInterval > 0 && s.finishedDeployCount.Load() == count && probe.Sleep(ctx, retryDelay) {
	}
	return ctx.Err()
}
