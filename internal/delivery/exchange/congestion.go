package exchange

import (
	"math"
	"sync"
	"time"
)

const (
	congestionHalfLife = 2 * time.Second
	maxProbeTimeout    = 2 * time.Second
	// maxDoublingCount limits the effect of silences, as a machine or a rack can take many servers with it.
	maxDoublingCount = 3
	// roundTripFactor is the probe timeout as a multiple of the recent peak round trip.
	roundTripFactor = 3
	// A sample counts for at most twice the estimate plus sampleAllowance, so one server that resumes
	// after a pause hardly moves the estimate, while repeated slow replies raise it exponentially.
	sampleAllowance = 10 * time.Millisecond
)

// Congestion estimates how late the answers of live servers are. One estimate covers all servers of a
// node, because the usual causes, a busy processor or a full link, affect them all. Without it, each
// needless hedge would add the load that causes the next.
//
// The zero value is ready, and it is safe for concurrent use.
type Congestion struct {
	mu         sync.Mutex
	updateTime time.Time
	// Both values halve every congestionHalfLife.
	peakRoundTrip float64 // nanoseconds
	silenceCount  float64
}

func (c *Congestion) decayLocked(now time.Time) {
	if elapsed := now.Sub(c.updateTime); elapsed > time.Millisecond {
		factor := math.Exp2(-float64(elapsed) / float64(congestionHalfLife))
		c.peakRoundTrip, c.silenceCount, c.updateTime = c.peakRoundTrip*factor, c.silenceCount*factor, now
	}
}

// getTimeout returns how long to wait for the answer to a probe. Every recent silence but one doubles
// the minimum: several servers seldom die together.
func (c *Congestion) getTimeout(now time.Time, minimum time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.decayLocked(now)
	timeout := max(float64(minimum)*math.Exp2(min(max(c.silenceCount-1, 0), maxDoublingCount)), roundTripFactor*c.peakRoundTrip)
	return time.Duration(min(timeout, float64(maxProbeTimeout)))
}

// GetSilenceCount returns how many servers have missed a probe, each discounted by its age.
func (c *Congestion) GetSilenceCount(now time.Time) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.decayLocked(now)
	return c.silenceCount
}

func (c *Congestion) observeRoundTrip(now time.Time, sample time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.decayLocked(now)
	c.peakRoundTrip = max(c.peakRoundTrip, min(float64(sample), 2*c.peakRoundTrip+float64(sampleAllowance)))
}

func (c *Congestion) observeSilence(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.decayLocked(now)
	c.silenceCount++
}
