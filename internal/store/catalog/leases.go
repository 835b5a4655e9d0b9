package catalog

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// checksPerLease sets the resolution of expiry.
	checksPerLease = 50
	// marginDivisor gives the part of a lease that is added for clock rate differences and for the
	// holder to suspend its sandboxes.
	marginDivisor = 20
	// maxSilentLeases is for how many lease durations a leader that hears from nobody suspects itself.
	maxSilentLeases = 4
	// While the cluster is congested, expiry waits this many more lease durations.
	congestedExtraLeases = 4

	firstProbeDelay = 4 * time.Millisecond
	probeTimeout    = time.Second
)

// leaseTable holds one leader's lease deadlines. It is safe for concurrent use.
//
// A holder counts its lease from the moment it sent a renewal, and only once it has the answer. The
// leader records the renewal before it confirms its leadership and answers, and a new leader gives
// every member a whole lease. So each deadline here is later than the holder's own.
type leaseTable struct {
	duration time.Duration

	mu        sync.Mutex
	deadlines map[uint64]time.Time
	// expired holds the epochs that were found expired but whose end is not applied yet.
	expired                map[uint64]struct{}
	checkedAt, lastRenewal time.Time
	// graceUntil postpones all expiry after the leader itself was stalled or unreachable.
	graceUntil time.Time
	// The cluster counts as congested for a while after late renewals from two different members.
	// Ending epochs then would add reruns to the load that made the renewals late.
	lastLateEpoch              uint64
	lastLateAt, congestedUntil time.Time
	// contenders is keyed by the epoch whose name they wait for.
	contenders map[uint64]*contender
	// probeFailures holds the epochs whose last probe has failed, with the time of their first renewal since, or zero.
	probeFailures map[uint64]time.Time
	// revoked holds the epochs that are no longer renewed.
	revoked map[uint64]bool
	// postponed holds the epochs whose deadline postponeOnce has moved since their last renewal.
	postponed map[uint64]bool
	// lastReachedAt holds the start of the latest probe that has succeeded, by role.
	lastReachedAt map[wire.Role]time.Time
}

// contender is a process that waits for the name of a live epoch. That is the successor of a dead process,
// unless the epoch is renewed afterwards.
type contender struct {
	member      *wire.Member
	refusedAt   time.Time
	isDuplicate bool
}

func newLeaseTable(duration time.Duration, now time.Time) *leaseTable {
	return &leaseTable{
		duration:      duration,
		deadlines:     make(map[uint64]time.Time),
		expired:       make(map[uint64]struct{}),
		contenders:    make(map[uint64]*contender),
		probeFailures: make(map[uint64]time.Time),
		lastReachedAt: make(map[wire.Role]time.Time),
		revoked:       make(map[uint64]bool),
		postponed:     make(map[uint64]bool),
		checkedAt:     now,
		lastRenewal:   now,
	}
}

func (t *leaseTable) getDurationWithMargin() time.Duration {
	return t.duration + t.duration/marginDivisor
}

func (t *leaseTable) getDeadline(now time.Time) time.Time { return now.Add(t.getDurationWithMargin()) }

// renew extends the live epochs that have not expired, and returns the others.
func (t *leaseTable) renew(epochs []uint64, isLive func(uint64) bool, now time.Time) (ended []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastRenewal = now
	for _, epoch := range epochs {
		if deadline, found := t.deadlines[epoch]; found && deadline.Sub(now) < t.duration/2 {
			t.recordLateRenewalLocked(epoch, now)
		}
		if _, isExpired := t.expired[epoch]; isExpired || t.revoked[epoch] || !isLive(epoch) {
			ended = append(ended, epoch)
		} else {
			t.deadlines[epoch] = t.getDeadline(now)
			delete(t.postponed, epoch)
		}
		if renewalTime, hasFailed := t.probeFailures[epoch]; hasFailed && renewalTime.IsZero() {
			t.probeFailures[epoch] = now
		}
		if waiting := t.contenders[epoch]; waiting != nil {
			waiting.isDuplicate = true
		}
	}
	return ended
}

// postponeOnce gives each of epochs a whole lease from now, unless it has had that since its last renewal, or can no longer be renewed.
func (t *leaseTable) postponeOnce(epochs []uint64, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, epoch := range epochs {
		_, isLive := t.deadlines[epoch]
		if _, isExpired := t.expired[epoch]; isLive && !isExpired && !t.revoked[epoch] && !t.postponed[epoch] {
			t.deadlines[epoch], t.postponed[epoch] = t.getDeadline(now), true
		}
	}
}

// recordProbe reports whether it has revoked the lease: the epoch was renewed after a failed probe, and the next one
// that began has failed too. A partition that heals does not do that. Another member of its role must have been reached
// meanwhile, or the fault may be this store's, and its work has nowhere to go.
func (t *leaseTable) recordProbe(member *wire.Member, isReachable bool, startTime time.Time) bool {
	epoch := member.Epoch
	t.mu.Lock()
	defer t.mu.Unlock()
	if isReachable && startTime.After(t.lastReachedAt[member.Role]) {
		t.lastReachedAt[member.Role] = startTime
	}
	_, isLive := t.deadlines[epoch]
	switch renewalTime, hasFailed := t.probeFailures[epoch]; {
	case isReachable || !isLive || t.revoked[epoch]:
		delete(t.probeFailures, epoch)
	case !hasFailed:
		t.probeFailures[epoch] = time.Time{}
	case !renewalTime.IsZero() && renewalTime.Before(startTime) && renewalTime.Before(t.lastReachedAt[member.Role]):
		t.revoked[epoch] = true
		return true
	}
	return false
}

// recordContender notes a refused registration. Like a renewal, it shows that members can reach this leader.
func (t *leaseTable) recordContender(holderEpoch uint64, member *wire.Member, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.contenders[holderEpoch] == nil {
		t.contenders[holderEpoch] = new(contender)
	}
	t.contenders[holderEpoch].member, t.contenders[holderEpoch].refusedAt, t.lastRenewal = member, now, now
}

// listDuplicates returns the processes that are waiting for the name of another live process.
func (t *leaseTable) listDuplicates() (members []*wire.Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, waiting := range t.contenders {
		if waiting.isDuplicate {
			members = append(members, waiting.member)
		}
	}
	return members
}

func (t *leaseTable) recordLateRenewalLocked(epoch uint64, now time.Time) {
	if epoch != t.lastLateEpoch && now.Sub(t.lastLateAt) < t.duration {
		t.congestedUntil = now.Add(2 * t.duration)
	}
	t.lastLateEpoch, t.lastLateAt = epoch, now
}

// takeExpired returns the members whose lease has expired. They can no longer be renewed.
func (t *leaseTable) takeExpired(members []*wire.Member, now time.Time) (expired []*wire.Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wasStalled := now.Sub(t.checkedAt) > t.duration/4
	silence := now.Sub(t.lastRenewal)
	if wasStalled || (silence > t.duration/2 && silence < maxSilentLeases*t.duration) {
		t.graceUntil = now.Add(t.duration / 2)
	}
	t.checkedAt = now
	maps.DeleteFunc(t.contenders, func(_ uint64, waiting *contender) bool { return now.Sub(waiting.refusedAt) > t.duration })
	cutoff := now
	if now.Before(t.congestedUntil) {
		cutoff = now.Add(-congestedExtraLeases * t.duration)
	}
	if expired = t.listOverdueLocked(members, now, cutoff); !now.After(t.graceUntil) {
		return nil
	}
	for _, member := range expired {
		t.expired[member.Epoch] = struct{}{}
	}
	return expired
}

// listOverdue returns the members whose deadline has passed. They can still be renewed.
func (t *leaseTable) listOverdue(members []*wire.Member, now time.Time) []*wire.Member {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.listOverdueLocked(members, now, now)
}

// listOverdueLocked gives a whole lease to each member that has no deadline yet.
func (t *leaseTable) listOverdueLocked(members []*wire.Member, now, cutoff time.Time) (overdue []*wire.Member) {
	for _, member := range members {
		if deadline, found := t.deadlines[member.Epoch]; !found {
			t.deadlines[member.Epoch] = t.getDeadline(now)
		} else if cutoff.After(deadline) {
			overdue = append(overdue, member)
		}
	}
	return overdue
}

// forgetEnded drops the epochs that are no longer live.
func (t *leaseTable) forgetEnded(isLive func(uint64) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for epoch := range t.deadlines {
		if !isLive(epoch) {
			delete(t.deadlines, epoch)
			delete(t.expired, epoch)
			delete(t.contenders, epoch)
			delete(t.probeFailures, epoch)
			delete(t.revoked, epoch)
			delete(t.postponed, epoch)
		}
	}
}

// expireLeases ends the epochs whose lease has expired, until the term ends.
func (l *leader) expireLeases() {
	ticker := time.NewTicker(l.config.LeaseDuration / checksPerLease)
	defer ticker.Stop()
	// The checks go on while the shards are awaited, or they would look like a stall of this leader.
	var fencing errgroup.Group
	fencing.SetLimit(1)
	defer fencing.Wait()        //nolint:errcheck // A later check or leader repeats what has failed.
	var probeFailedAt time.Time // only the task of fencing uses it
	changed := l.state.membersChanged.getChannel()
	hosts, others := splitHosts(l.state.listMembers())
	for {
		select {
		case <-ticker.C:
		case <-l.termCtx.Done():
			return
		}
		select {
		case <-changed:
			changed = l.state.membersChanged.getChannel()
			hosts, others = splitHosts(l.state.listMembers())
			l.leases.forgetEnded(l.state.isEpochLive)
		default:
		}
		now := time.Now()
		expired := l.leases.takeExpired(others, now)
		if overdue := l.leases.listOverdue(hosts, now); len(overdue) > 0 {
			fencing.TryGo(func() error { return l.expireHosts(overdue, &probeFailedAt) })
		}
		_ = l.endEpochs(expired, "lease_expired") // The next check repeats it.
	}
}

func splitHosts(members []*wire.Member) (hosts, others []*wire.Member) {
	for _, member := range members {
		if member.Role == wire.Role_ROLE_HOST {
			hosts = append(hosts, member)
		} else {
			others = append(others, member)
		}
	}
	return hosts, others
}

// endEpochsIfRefusing ends the epochs of the gateway and scheduler at address if its port refuses
// connections. A firewall can cause that too, which costs these roles only a new registration. It never ends
// a host's epoch, because that starts reruns.
//
// It probes several times, because a dying process closes its listener and its connections in no fixed order.
func (l *leader) endEpochsIfRefusing(address string) {
	// The members are listed before the probe, so a process that starts after it keeps its epochs.
	members := l.state.findMembers(func(row *wire.RegisterRequest) bool {
		return row.Member.Address == address && row.Member.Role != wire.Role_ROLE_HOST
	})
	ctx, cancel := context.WithTimeout(l.termCtx, probeTimeout)
	defer cancel()
	for delays := retry.NewBackoff(firstProbeDelay, probeTimeout); len(members) > 0; {
		if l.config.Endpoint.IsConnectionRefused(ctx, address) {
			_ = l.endEpochs(members, "connection_refused") // Lease expiry repeats it.
			return
		}
		if !delays.Sleep(ctx) {
			return
		}
	}
}

// endEpochs commits the end of members' epochs.
func (l *leader) endEpochs(members []*wire.Member, cause string) error {
	if len(members) == 0 {
		return nil
	}
	command := &wire.CatalogCommand_EndEpochs{}
	for _, member := range members {
		command.Epochs = append(command.Epochs, member.Epoch)
	}
	if _, err := l.propose(l.termCtx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_EndEpochs_{EndEpochs: command}}); err != nil {
		return err
	}
	l.endedEpochs.WithLabelValues(cause).Add(float64(len(members)))
	for _, member := range members {
		l.config.Logger.Info("ended epoch", "member", member.Name, "epoch", member.Epoch, "cause", cause)
	}
	return nil
}
