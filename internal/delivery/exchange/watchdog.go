package exchange

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// handshakeFactor extends the probe timeout until the server's first message.
	handshakeFactor = 3
	// minBulkProbeTimeout applies while no fault waits. A hedge would repeat all of the server's bulk
	// requests, and the probes of a host that reads from a whole cell would cost more than its chunks.
	minBulkProbeTimeout = 300 * time.Millisecond
	// The probe timeout is at least replyTime for each open fault, up to minBulkProbeTimeout, since their replies may come
	// first. A host that opens a version would otherwise probe half of its cell.
	replyTime = time.Millisecond
	// maxSilence ends the connections of a silent server, which bounds the requests queued for it.
	maxSilence = 10 * time.Second
	// maxGraceCount is how often one timeout is extended because this process itself ran late.
	maxGraceCount = 2
)

// watchdog detects a silent server. After half a timeout without any message it sends a probe, and
// after one more timeout it reports silence. Its timer runs only while the reader waits.
type watchdog struct {
	timer      *time.Timer
	deadline   time.Time // zero when the timer is stopped
	graceCount int
	// quietSince is the later of the last message and the start of the wait.
	quietSince  time.Time
	probeTime   time.Time // zero unless a probe is unanswered
	hasAnswered bool      // on the current connections
	// isChecking keeps the timer running without requests, from CheckHealth until the next message.
	isChecking bool
}

// CheckHealth makes a Healthy server Silent unless it answers, even if no request is open.
func (p *Peer) CheckHealth() {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	p.checkHealthLocked()
}

func (p *Peer) checkHealthLocked() {
	p.watchdog.isChecking = true
	if p.watchdog.deadline.IsZero() {
		p.startWatchdogLocked()
	}
}

func (p *Peer) getTimeoutLocked(now time.Time) time.Duration {
	timeout := p.client.config.Congestion.getTimeout(now, p.client.config.MinProbeTimeout)
	timeout = max(timeout, min(time.Duration(p.client.faultCount)*replyTime, minBulkProbeTimeout))
	switch {
	case p.fault.releasedCount == 0:
		return max(timeout, minBulkProbeTimeout)
	case !p.watchdog.hasAnswered:
		return max(timeout, handshakeFactor*p.client.config.MinProbeTimeout)
	}
	return timeout
}

// startWaitLocked is called for the first request of a lane. A fault also shortens a wait for bulk chunks.
func (p *Peer) startWaitLocked(on *lane) {
	isFirst := p.fault.releasedCount+p.bulk.releasedCount == 1
	if isFirst {
		p.progressTime = time.Now()
	}
	if isFirst || !on.isBulk {
		p.startWatchdogLocked()
	}
}

func (p *Peer) startWatchdogLocked() {
	if p.loadHealth() == Healthy {
		now := time.Now()
		p.watchdog.quietSince = now
		p.setDeadlineLocked(now, now.Add(p.getTimeoutLocked(now)/2))
	}
}

func (p *Peer) stopWatchdogLocked() {
	if p.watchdog.timer != nil {
		p.watchdog.timer.Stop()
	}
	p.watchdog.deadline = time.Time{}
}

func (p *Peer) setDeadlineLocked(now, deadline time.Time) {
	p.watchdog.deadline = deadline
	resetTimer(&p.watchdog.timer, deadline.Sub(now), p.checkSilence)
}

func (p *Peer) observeReplyLocked(now time.Time, isProbeReply bool) {
	w := &p.watchdog
	if isProbeReply && !w.probeTime.IsZero() {
		if w.hasAnswered {
			p.client.config.Congestion.observeRoundTrip(now, now.Sub(w.probeTime))
		}
		w.probeTime = time.Time{}
	}
	w.quietSince, w.hasAnswered, w.isChecking, w.graceCount = now, true, false, 0
	if p.loadHealth() != Healthy {
		p.health.Store(int32(Healthy))
		p.startWatchdogLocked()
	}
}

func (p *Peer) checkSilence() {
	p.client.mu.Lock()
	var hashes []chunk.Hash
	if p.advanceWatchdogLocked(time.Now()) {
		hashes = p.listHashesLocked()
	}
	p.client.flushAndUnlock()
	if hashes != nil {
		p.client.config.Listener.HandleSilence(p, hashes)
	}
}

// advanceWatchdogLocked handles the timer, and reports whether the server has just become Silent.
func (p *Peer) advanceWatchdogLocked(now time.Time) bool {
	w := &p.watchdog
	if w.deadline.IsZero() || now.Before(w.deadline) {
		return false // The timer was stopped or moved while this call waited for the lock.
	}
	timeout := p.getTimeoutLocked(now)
	probeDue := w.quietSince.Add(timeout / 2)
	silenceDue := slices.MaxFunc([]time.Time{w.quietSince, w.probeTime}, time.Time.Compare).Add(timeout)
	switch {
	case p.loadHealth() == Silent && p.cancelStreams == nil:
		p.setDeadlineLocked(now, now.Add(maxSilence)) // The peer's goroutine has not run yet.
	case p.loadHealth() == Silent:
		p.cancelStreams()
	case !p.isWaitingLocked() && !w.isChecking:
		p.stopWatchdogLocked()
	case w.probeTime.IsZero() && now.Before(probeDue):
		p.setDeadlineLocked(now, probeDue)
	case w.probeTime.IsZero():
		w.probeTime = now
		p.fault.getOutboxLocked().Probe = true
		p.setDeadlineLocked(now, now.Add(timeout))
	case now.Before(silenceDue):
		p.setDeadlineLocked(now, silenceDue)
	case now.Sub(w.deadline) > timeout/4 && w.graceCount < maxGraceCount:
		// This process was not running, so the answer may be waiting in the socket.
		w.graceCount++
		p.setDeadlineLocked(now, now.Add(timeout/2))
	default:
		p.health.Store(int32(Silent))
		p.client.config.Congestion.observeSilence(now)
		p.setDeadlineLocked(now, now.Add(maxSilence))
		return true
	}
	return false
}
