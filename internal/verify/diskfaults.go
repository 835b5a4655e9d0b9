package verify

import (
	"context"
	"errors"
	"fmt"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// injectVolumeFault moves the nodes to volumes for a power loss or a full disk. It is skipped on a machine without volumes.
func (s *runState) injectVolumeFault(ctx context.Context, fault *plannedFault, nodes []string) error {
	cluster := s.options.Cluster
	err := runSteps(ctx, nodes, cluster.Kill, cluster.AttachVolume)
	if errors.Is(err, localcluster.ErrNoVolumes) {
		fmt.Fprintf(s.options.Progress, "skipping %s: %v\n", fault.Describe(), err)
		fault.IsSkipped, err = true, nil
	} else if err == nil {
		err = runSteps(ctx, nodes, cluster.Restart, s.waitForNodeRecovery)
		if err == nil && fault.Action == history.ActionFillDisk {
			err = s.fillDisk(ctx, fault)
		} else if err == nil {
			err = s.cutPower(ctx, fault, nodes)
		}
	}
	// An interrupted run must move the data back too, and it prints no summary that would show an error.
	detachErr := runSteps(context.WithoutCancel(ctx), nodes, cluster.Kill, cluster.DetachVolume)
	if detachErr != nil {
		fmt.Fprintln(s.options.Progress, detachErr)
	}
	if err := errors.Join(err, detachErr); err != nil {
		return err
	}
	return runSteps(ctx, nodes, cluster.Restart)
}

// fillDisk requires the node to recover without a restart once it has space again.
func (s *runState) fillDisk(ctx context.Context, fault *plannedFault) error {
	cluster := s.options.Cluster
	// These events outgrow the files that a store has allocated ahead.
	sendLargeEvents := func(ctx context.Context, _ string) error {
		s.faultCaller.invokeBatch(ctx, flushingEventCount, largeEventBytes)
		return ctx.Err()
	}
	wait := sendLargeEvents
	if fault.Role == api.RoleHost {
		wait = s.waitForDeploy
	}
	return runSteps(ctx, []string{fault.Node}, append(s.listServiceCheckSteps(fault, cluster.FillVolume, wait, cluster.FreeVolume), s.waitForNodeRecovery)...)
}

// cutPower lets one store return after all other nodes, if the fault hits several.
func (s *runState) cutPower(ctx context.Context, fault *plannedFault, nodes []string) error {
	cluster := s.options.Cluster
	stores := cluster.NodeNames(api.RoleStore)
	lateStore := stores[fault.random.IntN(len(stores))]
	restart := func(ctx context.Context, node string) error {
		if node == lateStore && len(nodes) > 1 && !probe.Sleep(ctx, minLongFault) {
			return ctx.Err()
		}
		return cluster.Restart(ctx, node)
	}
	s.faultCaller.invokeBatch(ctx, savedResultCount, 0)
	s.originReads.readRecent(ctx) // The counts of the last second are not synced.
	if err := s.checkNodesRunning(); err != nil {
		return err
	}
	return runSteps(ctx, nodes, cluster.Kill, cluster.DropUnsyncedWrites, fault.waitForDuration, restart, s.waitForNodeRecovery)
}
