package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// Half of the faults are shorter than a lease and half are longer.
	maxShortFault = time.Second
	minLongFault  = 3 * time.Second
	// faultInterval of normal service separates two faults.
	faultInterval = time.Second
	// Every second store fault waits longer, so that a store that failed last leads its groups again.
	leaderReturnInterval = 3 * time.Second
	recoveryTimeout      = 2 * time.Minute
	statusTimeout        = 5 * time.Second
)

// ListFaultKinds returns every fault as ROLE:ACTION.
func ListFaultKinds() []string {
	var kinds []string
	appendKinds := func(role string, actions ...string) {
		for _, action := range actions {
			kinds = append(kinds, role+":"+action)
		}
	}
	appendKinds(history.RoleAll, history.ActionKill, history.ActionPowerLoss, actionRollbackUngrown)
	for _, role := range []string{api.RoleGateway, api.RoleScheduler, api.RoleStore, api.RoleHost} {
		appendKinds(role, history.ActionKill, history.ActionPause, history.ActionIsolate, history.ActionIsolateIncoming, history.ActionIsolateOutgoing)
		if role == api.RoleStore || role == api.RoleHost {
			appendKinds(role, history.ActionWipe, history.ActionCorrupt, history.ActionRollback, history.ActionPowerLoss, history.ActionFillDisk)
		}
	}
	appendKinds(api.RoleHost, history.ActionStop)
	appendKinds(api.RoleStore, history.ActionStop, history.ActionCleanRollback, actionRollbackUngrown, actionDropResults, actionDropResultsAndWipe)
	appendKinds(api.RoleStore, listFileActions()...)
	appendKinds(history.RoleAdmin, listChangeActions()...)
	appendKinds(history.RoleZone, history.ActionKill, history.ActionIsolate, history.ActionWipe, history.ActionRollback)
	appendKinds(history.RoleOutage, history.ActionCatalog, history.ActionStoreAndCrash, history.ActionZoneAndCrash)
	return kinds
}

// SelectFaultKinds returns the kinds that match any of the patterns, which are those of path.Match.
func SelectFaultKinds(patterns []string) ([]string, error) {
	isMatch := func(pattern, kind string) bool {
		isMatch, _ := path.Match(pattern, kind) // a malformed pattern matches nothing
		return isMatch
	}
	kinds := ListFaultKinds()
	for _, pattern := range patterns {
		if !slices.ContainsFunc(kinds, func(kind string) bool { return isMatch(pattern, kind) }) {
			return nil, fmt.Errorf("fault kind %q must match one of %s", pattern, strings.Join(kinds, ", "))
		}
	}
	return slices.DeleteFunc(kinds, func(kind string) bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool { return isMatch(pattern, kind) })
	}), nil
}

// plannedFault is a fault and the time for which it lasts.
type plannedFault struct {
	history.Fault
	duration time.Duration
	// random makes the choices within the fault.
	random *rand.Rand
	// binary is the executable after an upgrade or a downgrade.
	binary string
}

func (f *plannedFault) waitForDuration(ctx context.Context, _ string) error {
	probe.Sleep(ctx, f.duration)
	return ctx.Err()
}

// planFaults draws faultCount faults. Every kind occurs once before any occurs again.
func planFaults(seed uint64, faultCount int, kinds []string, nodes []localcluster.Node) []plannedFault {
	random := rand.New(rand.NewPCG(seed, 0))
	var plan []plannedFault
	for len(plan) < faultCount {
		for _, index := range random.Perm(len(kinds)) {
			fault := plannedFault{duration: time.Duration(random.Int64N(int64(maxShortFault))) + time.Duration(random.IntN(2))*minLongFault}
			fault.random = rand.New(rand.NewPCG(seed, ^uint64(len(plan))))
			fault.Role, fault.Action, _ = strings.Cut(kinds[index], ":")
			candidates := slices.DeleteFunc(slices.Clone(nodes), func(node localcluster.Node) bool { return !node.HasRole(fault.Role) })
			if len(candidates) > 0 {
				node := candidates[random.IntN(len(candidates))]
				if fault.Action == actionRollbackUngrown {
					node = candidates[0]
				}
				fault.Node, fault.NodeRoles, fault.NodeURL = node.Name, node.Roles, node.URL
			}
			if zones := localcluster.ListZones(nodes); fault.Role == history.RoleZone && len(zones) > 0 { // Each kind visits the zones in turn.
				fault.Node = zones[(index+len(plan)/len(kinds))%len(zones)]
			}
			plan = append(plan, fault)
		}
	}
	return plan[:faultCount]
}

// injectFaults runs the plan, one fault at a time, and stops at the first that the cluster does not recover from.
func (s *runState) injectFaults(ctx context.Context, plan []plannedFault) []history.Fault {
	var faults []history.Fault
	var interruptions interruptionLimiter
	for index, fault := range plan {
		interval := faultInterval
		if fault.binary != "" && fault.Role != history.RoleAll { // An operator goes on at once.
			interval = 0
		} else if fault.Role == api.RoleStore && index%2 == 1 {
			interval = leaderReturnInterval
		}
		if !probe.Sleep(ctx, max(interval, interruptions.getEarliestStart(fault.Fault)-s.getElapsed())) {
			break
		}
		fault.Began = s.getElapsed()
		fmt.Fprintf(s.options.Progress, "%6.1f s  fault %d/%d: %s; %d invocations so far\n", fault.Began.Seconds(),
			index+1, len(plan), fault.Describe(), s.invocationCount.Load())
		// A fault that restarts a node would hide its crash.
		err := s.checkNodesRunning()
		if err == nil {
			s.originReads.readRecent(ctx) // The fault may erase counts.
			err = s.injectFault(ctx, &fault)
		}
		if err == nil {
			err = s.waitForRecovery(ctx)
		}
		fault.Recovered = s.getElapsed()
		interruptions.addFault(fault.Fault)
		if err != nil {
			fault.Error = err.Error()
			if ctx.Err() != nil { // An interrupted run prints no summary.
				fmt.Fprintf(s.options.Progress, "The fault was not undone, so nodes may be stopped, paused or isolated. To keep using the cluster in %s, run `burst cluster down` and `up`.\n",
					s.options.Cluster.Directory())
			}
			return append(faults, fault.Fault)
		}
		faults = append(faults, fault.Fault)
	}
	return faults
}

// step is one operation on a node.
type step func(ctx context.Context, node string) error

// injectFault applies a fault and undoes it.
func (s *runState) injectFault(ctx context.Context, fault *plannedFault) error {
	switch {
	case fault.Action == history.ActionFinalize:
		return runSteps(ctx, []string{""}, s.waitForDeploy, s.finalizeUpgrade, s.waitForDeploy)
	case fault.Role == history.RoleAdmin:
		return s.injectChangeFault(ctx, fault)
	case fault.Role == history.RoleOutage:
		return s.injectOutage(ctx, fault)
	case fault.Role == history.RoleZone:
		return runSteps(ctx, []string{fault.Node}, s.listZoneSteps(fault)...)
	case fault.Action == actionRollbackUngrown:
		return s.injectUngrownRollback(ctx, fault)
	case fault.Action == actionDropResults || fault.Action == actionDropResultsAndWipe:
		return s.injectResultLoss(ctx, fault)
	}
	var nodes []string
	for _, node := range s.options.Cluster.ListNodes() {
		if fault.Role == history.RoleAll || node.Name == fault.Node {
			nodes = append(nodes, node.Name)
		}
	}
	if fault.Action == history.ActionPowerLoss || fault.Action == history.ActionFillDisk {
		return s.injectVolumeFault(ctx, fault, nodes)
	}
	return runSteps(ctx, nodes, s.listSteps(fault)...)
}

// runSteps runs each step on all nodes at once.
func runSteps(ctx context.Context, nodes []string, steps ...step) error {
	for _, step := range steps {
		var group errgroup.Group
		for _, node := range nodes {
			group.Go(func() error { return step(ctx, node) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *runState) listSteps(fault *plannedFault) []step {
	cluster, wait := s.options.Cluster, fault.waitForDuration
	listRollbackSteps := func(stop step) []step {
		return []step{stop, s.saveDisk, cluster.Restart, s.waitForNodeRecovery, wait, stop, s.restoreDisk, cluster.Restart}
	}
	switch fault.Action {
	case history.ActionKill:
		return []step{cluster.Kill, wait, cluster.Restart}
	case history.ActionStop:
		return []step{cluster.Stop, wait, cluster.Restart}
	case history.ActionPause:
		return []step{cluster.Pause, wait, cluster.Resume}
	case history.ActionIsolate:
		return []step{cluster.Isolate, wait, cluster.Heal}
	case history.ActionIsolateIncoming:
		return s.listServiceCheckSteps(fault, cluster.IsolateIncoming, wait, cluster.Heal)
	case history.ActionIsolateOutgoing:
		return s.listServiceCheckSteps(fault, cluster.IsolateOutgoing, wait, cluster.Heal)
	case history.ActionWipe:
		return []step{cluster.Kill, cluster.Wipe, wait, cluster.Restart}
	case history.ActionCorrupt:
		return []step{cluster.Kill, cluster.Corrupt, wait, cluster.Restart}
	case history.ActionRollback:
		return listRollbackSteps(cluster.Kill)
	case history.ActionCleanRollback:
		return listRollbackSteps(cluster.Stop)
	case history.ActionUpgrade, history.ActionDowngrade:
		return s.listUpgradeSteps(fault)
	default:
		return s.listFileFaultSteps(fault)
	}
}

func (s *runState) waitForNodeRecovery(ctx context.Context, _ string) error {
	return s.waitForRecovery(ctx)
}

func (s *runState) getSavedDiskPath(node string) string {
	return s.options.Cluster.DataDirectory(node) + ".saved"
}

func (s *runState) saveDisk(ctx context.Context, node string) error {
	return localcluster.CopyDirectory(ctx, s.options.Cluster.DataDirectory(node), s.getSavedDiskPath(node))
}

func (s *runState) restoreDisk(_ context.Context, node string) error {
	directory := s.options.Cluster.DataDirectory(node)
	return errors.Join(os.RemoveAll(directory), os.Rename(s.getSavedDiskPath(node), directory))
}

// waitForRecovery returns when every node is a member and the cluster can lose another one.
func (s *runState) waitForRecovery(ctx context.Context) error {
	nodeCount := len(s.options.Cluster.ListNodes())
	var exitErr error
	_, err := s.waitForStatus(ctx, fmt.Sprintf("the cluster recovers with %d nodes", nodeCount), func(status api.Status) bool {
		exitErr = s.checkNodesRunning()
		return exitErr != nil || status.FullyReplicated && len(status.Nodes) >= nodeCount
	})
	return cmp.Or(exitErr, err)
}

// checkNodesRunning fails if the process of a local cluster's node has exited.
func (s *runState) checkNodesRunning() error {
	if s.options.Cluster == nil {
		return nil
	}
	description, err := s.options.Cluster.Describe()
	for _, node := range description.Nodes {
		if !node.IsRunning() {
			return fmt.Errorf("%s exited by itself; see %s", node.Name, s.options.Cluster.LogPath(node.Name))
		}
	}
	return err
}
