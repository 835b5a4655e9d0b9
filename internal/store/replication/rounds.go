package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/router"
)

const (
	// maxCommitSample keeps large entries and stalls from spacing the rounds far apart.
	maxCommitSample = 8 * time.Millisecond
	// commitSmoothing is the inverse of the weight of a new sample.
	commitSmoothing = 16
	// From busyCommandRate commands a second, rounds are busyRoundInterval apart, and so have 1.5 commands or more. See journal/store-rounds.md.
	busyCommandRate   = 750
	busyRoundInterval = 2 * time.Millisecond
	// Below that rate a longer wait for the previous round gathers few commands, and adds to the decisions that are late already.
	maxQuietRoundInterval = time.Millisecond
	// rateSmoothing is the inverse of the weight of a tick.
	rateSmoothing = 4
)

// roundPacer spaces a store's rounds. A round proposes what all of its groups have queued, and costs a frame to
// each follower, a frame back and a sync on every replica, however many commands it has.
//
// A round starts once the previous one has committed, or has taken the usual commit time, so that one slow group
// holds up no other. A caller that waits for each command is therefore never delayed, and under load the batches
// grow instead of the number of system calls and wake-ups. A busy store also keeps a least interval, because with fast commits
// nearly every command would still have a round of its own.
type roundPacer struct {
	// isScheduled is set while timer is certain to wake the event loop, which a request then need not do.
	isScheduled atomic.Bool
	// timer was last set to dueTime.
	timer      *time.Timer
	dueTime    time.Time
	commitTime time.Duration
	lastStart  time.Time
	// commandCount counts the commands that were proposed since the last tick, and commandRate is their mean for each second.
	commandCount int
	commandRate  float64
}

func (p *roundPacer) observeCommit(duration time.Duration) {
	p.commitTime += (min(duration, maxCommitSample) - p.commitTime) / commitSmoothing
}

func (p *roundPacer) updateRate() {
	p.commandRate += (float64(p.commandCount)/tickInterval.Seconds() - p.commandRate) / rateSmoothing
	p.commandCount = 0
}

// getDueTime returns the earliest start of the next round. isWriteDue is set if the round could share the sync of a follower's write.
func (p *roundPacer) getDueTime(hasRequestsInFlight, isWriteDue bool) time.Time {
	var interval time.Duration
	inFlightInterval := min(p.commitTime, maxQuietRoundInterval)
	if p.commandRate >= busyCommandRate {
		inFlightInterval = p.commitTime
		if interval = busyRoundInterval; isWriteDue {
			interval /= 2
		}
	}
	if hasRequestsInFlight {
		interval = max(interval, inFlightInterval)
	}
	return p.lastStart.Add(interval)
}

// schedule makes timer fire at dueTime.
func (p *roundPacer) schedule(dueTime time.Time) {
	if !p.isScheduled.Swap(true) || !dueTime.Equal(p.dueTime) {
		p.dueTime = dueTime
		p.timer.Reset(time.Until(dueTime))
	}
}

// requestRound tells the event loop that a group has queued a request. Any goroutine may call it.
func (e *engine) requestRound() {
	if !e.rounds.isScheduled.Load() {
		notify(e.events.signal)
	}
}

// startRoundIfDue forwards the queued requests of all groups, or schedules that.
func (e *engine) startRoundIfDue() {
	p := &e.rounds
	hasRequestsInFlight := slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool { return r.leadership != nil && r.leadership.hasRequestsInFlight() })
	isForwardable := func(r *replica) bool { return r.leadership != nil && r.leadership.hasForwardableRequests() }
	if time.Now().Before(p.getDueTime(hasRequestsInFlight, len(e.newWrites) > 0)) {
		if p.isScheduled.Load() || slices.ContainsFunc(e.orderedReplicas, isForwardable) {
			p.schedule(p.getDueTime(hasRequestsInFlight, false))
		}
		return
	}
	if p.isScheduled.Swap(false) {
		p.timer.Stop()
	}
	for _, r := range e.orderedReplicas {
		if isForwardable(r) {
			p.lastStart = time.Now()
			r.forwardRequests()
		}
	}
}

func (e *engine) observeCommit(groupID uint32, duration time.Duration) {
	if e.rounds.observeCommit(duration); !router.IsControlGroup(groupID) {
		e.bulk.slowestCommit = max(e.bulk.slowestCommit, duration)
	}
}
