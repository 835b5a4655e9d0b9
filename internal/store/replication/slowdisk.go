package replication

import "time"

// A leader applies only what it has synced itself, whereas nobody waits for a slow follower. So a store hands over its
// groups when its writes take much longer than those of a majority, whether its disk is slow, stalled or full.
//
// The measure is a mean over ticks, and not over writes, so that the worse a disk is, the sooner it shows: a stall
// in about 120 ms, and syncs of 7 ms beside 1.4 ms in two seconds.
const (
	// writeDelayTicks is the time constant of the mean.
	writeDelayTicks = 128
	// writeDelayMarginDivisor gives the part of the failure timeout that is not worth a transfer.
	writeDelayMarginDivisor = 128
)

// tickDisk samples the last finished write or the unfinished one. A tick without either counts as zero, so an idle
// store is trusted again.
func (e *engine) tickDisk() {
	sample := min(max(e.lastWriteTime, time.Duration(e.stalledTicks)*tickInterval), e.config.FailureTimeout)
	e.writeDelay += (sample - e.writeDelay) / writeDelayTicks
	if e.lastWriteTime = 0; e.pendingWriteCount > 0 {
		e.stalledTicks++
	}
}

// isDiskStalled reports whether the store counts as failed.
func (e *engine) isDiskStalled() bool { return e.stalledTicks >= diskStallTicks }

func (p *peer) hasMuchFasterDisk() bool {
	e := p.engine
	return e.writeDelay > 2*time.Duration(p.heartbeat.WriteDelayNs)+e.config.FailureTimeout/writeDelayMarginDivisor
}

// hasSlowerDisk is a weaker condition than the reverse of hasMuchFasterDisk, so that leaders do not move back and forth.
func (p *peer) hasSlowerDisk() bool {
	e := p.engine
	return time.Duration(p.heartbeat.WriteDelayNs) > e.writeDelay*3/2+e.config.FailureTimeout/writeDelayMarginDivisor/2
}
