package exchange

import (
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// targetUtilization leaves enough idle time for a fault to find a free processor on each of its hops.
	targetUtilization = 0.75
	// PaceInterval is the time between two adjustments of a Pacer. Utilization cannot be measured much faster.
	PaceInterval = 100 * time.Millisecond
	// Rates in bytes per second. The minimum, for each processor, takes about 1% of its time.
	initialFillRate = 16 << 20
	minFillRate     = 256 << 10
)

// Pacer limits the rate of a node's fills to what its processors and those of the senders have to spare.
// The windows do the same for the links. It is safe for concurrent use.
//
// The rate halves in each interval in which the processors are saturated, and doubles in each in which they are half
// idle and a fill has had to wait. Senders do not delay a reply, which a reader would take for a stall. They
// report their utilization in it.
type Pacer struct {
	measureUtilization func() float64

	mu sync.Mutex
	// balanceBytes is negative while fills must wait.
	rate, balanceBytes     float64
	updateTime, adjustTime time.Time
	// These cover the time since adjustTime.
	hasWaited            bool
	senderCount          int
	senderUtilizationSum float64
}

// NewPacer returns a Pacer. measureUtilization returns the share of the processors' time that was recently in use,
// or zero if the node has no work of its own that a fill could delay. It is called for each message, and may be nil.
func NewPacer(measureUtilization func() float64) *Pacer {
	return &Pacer{measureUtilization: measureUtilization}
}

func (p *Pacer) getUtilization() float64 {
	if p == nil || p.measureUtilization == nil {
		return 0
	}
	return p.measureUtilization()
}

func (p *Pacer) observeSender(utilization float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.senderCount++
	p.senderUtilizationSum += utilization
}

// Charge records that fills have requested byteCount more bytes. A negative count corrects an estimate.
func (p *Pacer) Charge(byteCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.balanceBytes -= float64(byteCount)
}

// GetDelay returns zero if a fill may request more, and otherwise when to ask again.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	utilization := p.getUtilization()
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := now.Sub(p.updateTime)
	if elapsed > time.Second { // No fill was running, so the rate is out of date.
		p.rate, p.adjustTime = initialFillRate, now
	}
	p.balanceBytes, p.updateTime = min(p.balanceBytes+p.rate*max(elapsed, 0).Seconds(), p.rate*time.Millisecond.Seconds()), now
	if now.Sub(p.adjustTime) >= PaceInterval {
		utilization = max(utilization, p.senderUtilizationSum/float64(max(p.senderCount, 1)))
		if factor := math.Exp2(min((targetUtilization-utilization)/(1-targetUtilization), 1)); factor < 1 || p.hasWaited {
			p.rate = max(p.rate*factor, float64(minFillRate*runtime.NumCPU()))
		}
		p.adjustTime, p.hasWaited, p.senderCount, p.senderUtilizationSum = now, false, 0, 0
	}
	if p.balanceBytes >= 0 {
		return 0
	}
	p.hasWaited = true
	return min(time.Duration(-p.balanceBytes/p.rate*float64(time.Second))+time.Microsecond, PaceInterval)
}
