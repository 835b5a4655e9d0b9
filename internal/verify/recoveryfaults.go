package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// These faults give a store a disk that is consistent in itself and wrong for the cluster.
const (
	// actionRollbackUngrown returns the first store to its disk from before the others joined. With
	// history.RoleAll every node is killed, and the other stores start last.
	actionRollbackUngrown = "rollback-ungrown"
	// actionDropResults deletes results on one store. With actionDropResultsAndWipe a second store loses
	// its disk at the same time, so that it may copy the bad replicas.
	actionDropResults        = "drop-results"
	actionDropResultsAndWipe = "drop-results-and-wipe"
)

// NeedsGrownCluster reports whether any of kinds needs localcluster.Options.GrowFromOneStore.
func NeedsGrownCluster(kinds []string) bool {
	return slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasSuffix(kind, actionRollbackUngrown) })
}

func (s *runState) injectUngrownRollback(ctx context.Context, fault *plannedFault) error {
	cluster := s.options.Cluster
	stores := cluster.NodeNames(api.RoleStore)
	if _, err := os.Stat(cluster.UngrownDiskPath()); err != nil || len(stores) == 1 {
		fault.IsSkipped = true
		return nil //nolint:nilerr // The cluster did not grow.
	}
	early, late := stores[:1], []string(nil)
	if fault.Role == history.RoleAll {
		late = stores[1:]
		for _, node := range cluster.ListNodes() {
			if !node.HasRole(api.RoleStore) {
				early = append(slices.Clip(early), node.Name)
			}
		}
	}
	s.faultCaller.invokeBatch(ctx, savedResultCount, 0)
	// The other stores' reconnections back off meanwhile.
	if err := runSteps(ctx, slices.Concat(early, late), cluster.Kill); err != nil || !probe.Sleep(ctx, minLongFault) {
		return cmp.Or(err, ctx.Err())
	}
	rollBack := func(ctx context.Context, node string) error {
		return localcluster.CopyDirectory(ctx, cluster.UngrownDiskPath(), cluster.DataDirectory(node))
	}
	if err := runSteps(ctx, stores[:1], cluster.Wipe, rollBack); err != nil {
		return err
	}
	if err := runSteps(ctx, early, cluster.Restart); err != nil {
		return err
	}
	// The first store has time to elect itself and to answer.
	readCtx, cancel := context.WithTimeout(ctx, minLongFault+fault.duration)
	defer cancel()
	for route := 0; probe.Sleep(readCtx, retryDelay/batchConcurrency); route++ {
		saved := s.faultCaller.invocations
		s.faultCaller.send(readCtx, saved[len(saved)-1-route%savedResultCount], history.OperationGet, route, 0)
	}
	return runSteps(ctx, late, cluster.Restart)
}

func (s *runState) injectResultLoss(ctx context.Context, fault *plannedFault) error {
	cluster := s.options.Cluster
	others := slices.DeleteFunc(cluster.NodeNames(api.RoleStore), func(name string) bool { return name == fault.Node })
	if fault.IsSkipped = len(others) == 0; fault.IsSkipped {
		return nil
	}
	s.faultCaller.invokeBatch(ctx, savedResultCount, 0)
	// Every shard compacts its log, so an empty replica gets a copy of another and not the commands.
	s.faultCaller.invokeBatch(ctx, 2*flushingEventCount, largeEventBytes)
	nodes, intactNodes := []string{fault.Node}, []string(nil)
	if fault.Action == actionDropResultsAndWipe {
		nodes, intactNodes = append(nodes, others[0]), others[1:2]
	}
	// The intact store falls behind, so that the damaged one wins the elections.
	pauseTime := s.getElapsed()
	if err := runSteps(ctx, intactNodes, cluster.Pause); err != nil || !probe.Sleep(ctx, maxShortFault) {
		return cmp.Or(err, ctx.Err())
	}
	damageDisk := func(ctx context.Context, node string) error {
		if node != fault.Node {
			return cluster.Wipe(ctx, node)
		}
		droppedCount, err := replication.DropRecords(cluster.DataDirectory(node), []byte(s.faultCaller.name+"-"))
		fault.Damage, fault.IsSkipped = fmt.Sprintf("dropped %d records", droppedCount), droppedCount == 0
		return err
	}
	err := runSteps(ctx, nodes, cluster.Kill, damageDisk, cluster.Restart)
	if err := errors.Join(err, runSteps(ctx, intactNodes, cluster.Resume)); err != nil {
		return err
	}
	for _, node := range cluster.ListNodes() {
		if slices.Contains(intactNodes, node.Name) {
			fault.Pause = &history.Fault{Action: history.ActionPause, Node: node.Name, NodeRoles: node.Roles, NodeURL: node.URL, Began: pauseTime, Recovered: s.getElapsed()}
		}
	}
	if err := s.waitForRecovery(ctx); err != nil {
		return err
	}
	if probe.Sleep(ctx, leaderReturnInterval) {
		// The fault has dropped the results of all earlier faults too.
		var reads sync.WaitGroup
		for batch := range slices.Chunk(s.faultCaller.invocations, len(s.faultCaller.invocations)/batchConcurrency+1) {
			reads.Go(func() { s.faultCaller.readStates(ctx, batch) })
		}
		reads.Wait()
	}
	return ctx.Err()
}
