package swarm

import (
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// paceInterval is the time between two adjustments of a pacer. Utilization cannot be measured much faster.
	paceInterval = 100 * time.Millisecond
	// Rates in bytes per second. The minimum, for each processor, takes about 1% of its time, and the idle rate about a
	// quarter of one processor.
	idleFillRate = 16 << 20
	minFillRate  = 256 << 10
	// idleAheadRate is about 1 Gbit/s. A host with traffic has a lower limit on storing ahead.
	idleAheadRate = 128 << 20
)

// pacer limits the rate of fills to what the processors of this host, and of the nodes that its chunks come through,
// have to spare. The exchange's windows do the same for the links. It is safe for concurrent use.
//
// The rate halves in an interval in which the processors are saturated, and up to doubles in one in which they are
// below the target and a fill has had to wait. It is at least the share of idleRate that they have room for, so
// a fill that begins in a surge takes nothing at first, and needs no time to recover after it. Senders do not delay a
// reply, which a reader would take for a stall. They report their utilization in it.
type pacer struct {
	targetUtilization, minRate, idleRate float64

	mu sync.Mutex
	// balanceBytes is negative while fills must wait.
	rate, balanceBytes     float64
	updateTime, adjustTime time.Time
	// senderUtilization is the mean of the last interval that had a reply.
	senderUtilization float64
	// These cover the time since adjustTime.
	hasWaited                  bool
	replyCount, utilizationSum float64
}

// charge records that fills have requested byteCount more bytes.
func (p *pacer) charge(byteCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.balanceBytes -= float64(byteCount)
}

// observeReply records a chunk that was excessBytes larger than charged, and the utilization of its busiest sender.
func (p *pacer) observeReply(excessBytes int, utilization float32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.balanceBytes -= float64(excessBytes)
	p.replyCount++
	p.utilizationSum += float64(utilization)
}

// getDelay returns zero if a fill may request more, and otherwise when to ask again. utilization is this host's.
func (p *pacer) getDelay(now time.Time, utilization, maxRate float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := now.Sub(p.updateTime)
	if elapsed > time.Second { // No fill was running, so the rate is out of date.
		p.rate, p.senderUtilization = 0, 0
	}
	p.balanceBytes, p.updateTime = min(p.balanceBytes+p.rate*max(elapsed, 0).Seconds(), p.rate*paceInterval.Seconds()/4), now
	if now.Sub(p.adjustTime) >= paceInterval {
		if p.replyCount > 0 {
			p.senderUtilization = p.utilizationSum / p.replyCount
		}
		room := min((p.targetUtilization-max(utilization, p.senderUtilization))/(1-p.targetUtilization), 1)
		if room < 0 || p.hasWaited && p.replyCount > 0 {
			p.rate *= math.Exp2(room)
		}
		p.rate = min(max(p.rate, p.minRate, room*p.idleRate, float64(minFillRate*runtime.NumCPU())), maxRate)
		p.adjustTime, p.hasWaited, p.replyCount, p.utilizationSum = now, false, 0, 0
	}
	if p.balanceBytes >= 0 {
		return 0
	}
	p.hasWaited = true
	return min(time.Duration(-p.balanceBytes/p.rate*float64(time.Second))+time.Microsecond, paceInterval)
}
