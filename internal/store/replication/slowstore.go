package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/store/payload"
)

// A commit waits for its leader's disk, processor and links, whereas nobody waits for a slow follower. So a store hands over a
// group when its delay is much longer than another voter's. The delay is the sum of three means: of its writes, of the lateness
// of its event loop, and of the lateness or losses of its best link. One bad link therefore counts against neither of its stores.
//
// Each is a mean over ticks, and not over writes, so that the worse a store is, the sooner it shows: a stalled disk
// in about 120 ms, and syncs of 7 ms beside 1.4 ms in two seconds. See journal/slow-stores.md.
const (
	// delayTicks is the time constant of the means.
	delayTicks = 128
	// delayMarginDivisor gives the part of the failure timeout that is not worth a transfer.
	delayMarginDivisor = 128
	// A peer acknowledges a heartbeat with its next one, so within timelyAcknowledgementTicks. A link that takes more than
	// failedLinkTicks has failed, which the failure detector handles.
	timelyAcknowledgementTicks, failedLinkTicks = 2, 25
	// slowStoreTicks is how long a store is slow before the status names it.
	slowStoreTicks = 500
	// A store that proposes loadedCommandRate commands a second has enough writes for a finer comparison.
	loadedCommandRate = 50
	// lossDelay is Linux's least retransmission timeout. The link itself has a shorter one, but the store's other connections do not.
	lossDelay = 200 * time.Millisecond
)

// lossMeter follows the share of a link's segments that are lost.
type lossMeter struct {
	// sentCount and lostCount are the link's last totals, and sent and lost the sums of their increments, which decay like the means.
	sentCount, lostCount uint32
	sent, lost           float64
}

// update takes the totals once in reportIntervalTicks.
func (m *lossMeter) update(sentCount, lostCount uint32) {
	if sentCount == 0 { // The connection is closed.
		return
	}
	const decay = 1 - float64(reportIntervalTicks)/delayTicks
	m.sent, m.lost = m.sent*decay+float64(sentCount-m.sentCount), m.lost*decay+float64(int32(lostCount-m.lostCount))
	m.sentCount, m.lostCount = sentCount, lostCount
}

// getDelay returns the mean delay that the losses cause. It ignores one loss, which may yet prove spurious,
// and a new link counts as one that has carried only timely heartbeats.
func (m *lossMeter) getDelay() time.Duration {
	return time.Duration(max(m.lost-1, 0) / max(m.sent, delayTicks) * float64(lossDelay))
}

// measureLinkDelay returns the larger of the two estimates, because a loss that is not repaired quickly also makes a heartbeat late.
// The peer's own pauses do so too, and must not count against a store whose peers all pause.
func (p *peer) measureLinkDelay() time.Duration {
	lateness := max(p.linkDelay-time.Duration(p.heartbeat.LoopDelayNs), 0)
	if p.link == nil {
		return lateness
	}
	if p.engine.tickCount%reportIntervalTicks == 0 {
		p.link.losses.update(p.link.stream.CountSegments())
	}
	return max(lateness, p.link.losses.getDelay())
}

// delayMeter holds the means of a store.
type delayMeter struct {
	write, loop, link time.Duration
	// lastWriteTime is that of the last write since the last tick, and tickLateness the wait of this tick for the event loop.
	lastWriteTime, tickLateness time.Duration
	// slowTicks counts the ticks for which most other stores have been much faster.
	slowTicks int
}

func (m *delayMeter) getTotal() time.Duration { return m.write + m.loop + m.link }

// updateMean bounds sample, so that one long pause does not count as a lasting delay.
func (e *engine) updateMean(mean *time.Duration, sample time.Duration) {
	*mean += (min(sample, e.config.FailureTimeout) - *mean) / delayTicks
}

// tickDelays samples the last finished write or the unfinished one. A tick without either counts as zero, so an idle
// store is trusted again.
func (e *engine) tickDelays() {
	m := &e.delays
	e.updateMean(&m.write, max(m.lastWriteTime, time.Duration(e.stalledTicks)*tickInterval))
	e.updateMean(&m.loop, m.tickLateness)
	if m.lastWriteTime = 0; e.pendingWriteCount > 0 {
		e.stalledTicks++
	}
	var linkDelays []time.Duration
	fasterCount := 0
	for _, p := range e.peers {
		if p.heartbeat.GetAcknowledgedTick() == 0 {
			continue
		}
		if lagTicks := e.tickCount - int(p.heartbeat.AcknowledgedTick); lagTicks <= failedLinkTicks {
			e.updateMean(&p.linkDelay, time.Duration(max(lagTicks-timelyAcknowledgementTicks, 0))*tickInterval)
			if linkDelays = append(linkDelays, p.measureLinkDelay()); p.isMuchFaster() {
				fasterCount++
			}
		}
		if e.isLoaded() && (p.isSuspected() || e.isLonger(p.getDelay(), m.getTotal())) {
			p.holdDown.extend(e.tickCount)
		}
	}
	if m.link = 0; len(linkDelays) > 1 {
		m.link = slices.Min(linkDelays)
	}
	if m.slowTicks++; fasterCount < 2 || 2*fasterCount <= len(linkDelays) {
		m.slowTicks = 0
	}
	if e.tickCount%reportIntervalTicks == 0 {
		e.metrics.observeDelays(m)
	}
}

// isDiskStalled reports whether the store counts as failed.
func (e *engine) isDiskStalled() bool {
	return max(e.stalledTicks, e.payloadStall.stalledTicks) >= diskStallTicks
}

// payloadStall follows the writes of payloads. They can hang or fail while those of the log succeed, as on a disk without free inodes.
type payloadStall struct {
	succeededCount, failedCount int64
	// retryTicks is the time for which the last failed write still counts as pending, because its caller repeats it.
	retryTicks int
	// stalledTicks counts the ticks for which writes were pending and none succeeded.
	stalledTicks int
	// lastWriteTicks is the length of the last such period that has ended, or zero before the first write.
	lastWriteTicks int
}

// getWriteTicks returns zero until a write has ended, because one that has only just begun shows nothing.
func (s *payloadStall) getWriteTicks() int {
	if s.lastWriteTicks == 0 {
		return 0
	}
	return max(s.stalledTicks, s.lastWriteTicks)
}

func (s *payloadStall) tick(writes *payload.WriteCounts) {
	succeededCount, failedCount := writes.Succeeded.Load(), writes.Failed.Load()
	if s.retryTicks--; succeededCount > s.succeededCount {
		s.retryTicks = 0
	} else if failedCount > s.failedCount {
		s.retryTicks = diskStallTicks - 1
	}
	if s.stalledTicks++; succeededCount > s.succeededCount || writes.Pending.Load() == 0 && s.retryTicks <= 0 {
		if succeededCount > s.succeededCount || s.stalledTicks > 1 {
			s.lastWriteTicks = s.stalledTicks
		}
		s.stalledTicks = 0
	}
	s.succeededCount, s.failedCount = succeededCount, failedCount
}

// canRelieveStall reports whether this store's disk is stalled, and the peer's is known to do better. Followers write the same
// payloads, so if all disks are slow, a transfer would only fail the write.
func (p *peer) canRelieveStall() bool {
	e, peerTicks := p.engine, int(p.heartbeat.PayloadWriteTicks)
	return e.stalledTicks >= diskStallTicks || e.payloadStall.stalledTicks >= diskStallTicks && peerTicks > 0 && 4*peerTicks < e.payloadStall.stalledTicks
}

func (p *peer) getDelay() time.Duration { return time.Duration(p.heartbeat.DelayNs) }

func (e *engine) getDelayMargin() time.Duration { return e.config.FailureTimeout / delayMarginDivisor }

func (e *engine) isLonger(delay, otherDelay time.Duration) bool {
	return delay > otherDelay*3/2+e.getDelayMargin()
}

func (p *peer) isMuchFaster() bool {
	return p.engine.delays.getTotal() > 2*p.getDelay()+p.engine.getDelayMargin()
}

func (e *engine) isLoaded() bool { return e.rounds.commandRate >= loadedCommandRate }

// listFasterVoters returns those of candidateIDs that should take over a group with voterCount voters. A loaded store turns to any that is
// faster and not held down, unless that one would pass the group on. Otherwise it needs a majority that is much faster.
func (e *engine) listFasterVoters(candidateIDs []uint64, voterCount int) []uint64 {
	candidateIDs = subtract(candidateIDs, []uint64{e.storeID})
	fasterIDs := slices.DeleteFunc(slices.Clone(candidateIDs), func(id uint64) bool {
		p := e.peers[id]
		return !e.isLoaded() || !e.isLonger(e.delays.getTotal(), p.getDelay()) || p.holdDown.isActive(e.tickCount) || !p.hasRoomToLead()
	})
	if len(fasterIDs) > 0 {
		return slices.DeleteFunc(slices.Clone(fasterIDs), func(id uint64) bool {
			return slices.ContainsFunc(fasterIDs, func(otherID uint64) bool { return e.isLonger(e.peers[id].getDelay(), e.peers[otherID].getDelay()) })
		})
	}
	if fasterIDs = slices.DeleteFunc(candidateIDs, func(id uint64) bool { return !e.peers[id].isMuchFaster() }); 2*len(fasterIDs) > voterCount {
		return fasterIDs
	}
	return nil
}

// isSlower is a weaker condition than the reverse of those of listFasterVoters, so that leaders do not move back and forth.
func (p *peer) isSlower() bool {
	e := p.engine
	return p.holdDown.isActive(e.tickCount) || p.getDelay() > e.delays.getTotal()*5/4+e.getDelayMargin()/2
}

// describeCause names the largest part of the delay.
func (m *delayMeter) describeCause() string {
	switch max(m.write, m.loop, m.link) {
	case m.write:
		return "its writes are slow"
	case m.loop:
		return "it waits for a processor"
	default:
		return "its links lose or delay packets"
	}
}

// describeSlowness returns the warning of a store that has been slow for slowStoreTicks.
func (e *engine) describeSlowness() []string {
	if e.delays.slowTicks < slowStoreTicks || e.isDiskStalled() {
		return nil
	}
	return []string{fmt.Sprintf("%s is much slower than the other stores and hands over its groups, because %s", e.config.Endpoint.Name(), e.delays.describeCause())}
}
