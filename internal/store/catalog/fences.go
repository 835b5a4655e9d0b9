package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/wire"
)

// expireHosts ends the epochs of overdue hosts, unless this leader is cut off from the shards or has just been: the hosts may
// then be running on the shards' extensions, and get a whole lease to reach it again. So does a host that the shards have
// just extended, because a short partition can heal before any probe fails. Calls must not overlap.
func (l *leader) expireHosts(overdue []*wire.Member, probeFailedAt *time.Time) error {
	timeout := l.config.LeaseDuration / 2
	ctx, cancel := context.WithTimeout(l.termCtx, timeout)
	defer cancel()
	var epochs []uint64
	for _, host := range overdue {
		epochs = append(epochs, host.Epoch)
	}
	extendedEpochs, err := fence.Probe(ctx, l.config.Router, epochs, l.config.LeaseDuration)
	if err != nil {
		*probeFailedAt = time.Now()
		return err
	}
	l.leases.postponeOnce(extendedEpochs, time.Now())
	// A partition can have healed as late as one timeout after the last failure.
	if time.Since(*probeFailedAt) < timeout+l.config.LeaseDuration {
		return nil
	}
	if expired := l.leases.takeExpired(overdue, time.Now()); len(expired) > 0 {
		return l.endHostEpochs(expired)
	}
	return nil
}

// endHostEpochs ends the epochs of hosts that may be alive, once no shard's extension can keep them running.
func (l *leader) endHostEpochs(hosts []*wire.Member) error {
	ctx, cancel := context.WithTimeout(l.termCtx, shardTimeout+l.leases.getDurationWithMargin())
	defer cancel()
	// A deposed leader finds every lease expired, and the fence of an epoch is final.
	if err := l.group.ConfirmLeader(ctx); err != nil {
		return err
	}
	l.state.mu.RLock()
	raised, endedEpochs := l.state.buildEpochFenceLocked(), []uint64{}
	l.state.mu.RUnlock()
	// The previous call may have ended some after they were listed.
	if hosts = slices.DeleteFunc(hosts, func(host *wire.Member) bool { return !l.state.isEpochLive(host.Epoch) }); len(hosts) == 0 {
		return nil
	}
	for _, host := range hosts {
		endedEpochs = append(endedEpochs, host.Epoch)
	}
	raised.LiveEpochs = slices.DeleteFunc(raised.LiveEpochs, func(epoch uint64) bool { return slices.Contains(endedEpochs, epoch) })
	if err := fence.Raise(ctx, l.config.Router, raised, endedEpochs, l.leases.getDurationWithMargin()); err != nil {
		return err
	}
	return l.endEpochs(hosts, "lease_expired")
}

// buildEpochFenceLocked returns the fence of the epochs that have ended.
func (s *state) buildEpochFenceLocked() *wire.Fence {
	return &wire.Fence{LastEpoch: s.counters.LastEpoch, LiveEpochs: slices.Sorted(maps.Keys(s.members.rows))}
}

func (s server) GetFence(ctx context.Context, _ *wire.Empty) (current *wire.Fence, err error) {
	err = s.readLatestState(ctx, func(state *state) error {
		current = state.buildEpochFenceLocked()
		current.TokenRevision = state.counters.TokenRevision
		return nil
	})
	return current, err
}

// fenceTokens stops the shards from confirming any list of tokens that is older than the current one.
func (s *Service) fenceTokens(ctx context.Context) error {
	raised := &wire.Fence{}
	if err := s.readLatestState(ctx, func(state *state) error { raised.TokenRevision = state.counters.TokenRevision; return nil }); err != nil {
		return err
	}
	if err := fence.Raise(ctx, s.config.Router, raised, nil, 0); err != nil {
		return fmt.Errorf("announce the list of tokens to the shards: %w", err)
	}
	return nil
}
