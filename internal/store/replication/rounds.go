package replication

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxCommitSample keeps large entries and stalls from spacing the rounds far apart.
	maxCommitSample = 8 * time.Millisecond
	// commitSmoothing is the inverse of the weight of a new sample.
	commitSmoothing = 16
)

// roundPacer spaces a store's rounds. A round proposes what all of its groups have queued, and costs a frame to
// each follower, a frame back and a sync on every replica, however many commands it has.
//
// A round starts once the previous one has committed, or has taken the usual commit time, so that one slow group
// holds up no other. A caller that waits for each command is therefore never delayed, and under load the batches
// grow instead of the number of system calls and wake-ups.
type roundPacer struct {
	// isScheduled is set while timer is certain to wake the event loop, which a request then need not do.
	isScheduled atomic.Bool
	timer       *time.Timer
	commitTime  time.Duration
	lastStart   time.Time
}

func (p *roundPacer) observeCommit(duration time.Duration) {
	p.commitTime += (min(duration, maxCommitSample) - p.commitTime) / commitSmoothing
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
	var delay time.Duration
	if slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool { return r.leadership != nil && r.leadership.hasRequestsInFlight() }) {
		delay = p.commitTime - time.Since(p.lastStart)
	}
	if delay <= 0 && p.isScheduled.Swap(false) {
		p.timer.Stop()
	}
	for _, r := range e.orderedReplicas {
		switch {
		case p.isScheduled.Load():
			return
		case r.leadership == nil || !r.leadership.hasForwardableRequests():
		case delay > 0:
			p.isScheduled.Store(true)
			p.timer.Reset(delay)
		default:
			p.lastStart = time.Now()
			r.forwardRequests()
		}
	}
}

func (e *engine) observeCommit(groupID uint32, duration time.Duration) {
	if e.rounds.observeCommit(duration); !isControlGroup(groupID) {
		e.bulk.slowestCommit = max(e.bulk.slowestCommit, duration)
	}
}
