// Package clock provides cluster time: this machine's wall clock, corrected toward a reference.
// It makes timestamps from different machines comparable. Due times and the expiry of queued
// invocations depend on it, and no other saved result and no lease does.
package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minStep is the least difference between the advances of the wall clock and the monotonic clock that counts as a step.
// Slewing moves both alike.
const minStep = time.Millisecond

// maxUncertainty is the greatest difference between the middle references of an observation that confirms a clock.
const maxUncertainty = time.Minute

// Clock is safe for concurrent use. The zero value and nil are the wall clock, and count as confirmed. From its first
// observation on, a step of the wall clock moves it only if the next observation confirms that.
type Clock struct {
	correction    atomic.Pointer[correction]
	isUnconfirmed atomic.Bool
}

// NewUnconfirmed returns the clock of a node that has just started, whose wall clock may be wrong.
func NewUnconfirmed() *Clock {
	c := &Clock{}
	c.isUnconfirmed.Store(true)
	return c
}

// IsConfirmed reports whether due times and expiry may depend on the readings that follow. It then stays true.
func (c *Clock) IsConfirmed() bool { return c == nil || !c.isUnconfirmed.Load() }

// correction is the result of one observation.
type correction struct {
	offset time.Duration
	// observedAt serves for its monotonic reading, and wallUnixNs is the wall clock at that time.
	observedAt time.Time
	wallUnixNs int64
	stepped    chan struct{}
	signalStep func()
}

// Sample states that a reference clock read Reference between the local times Sent and Received.
type Sample struct{ Sent, Reference, Received time.Time }

// Now returns the cluster time.
func (c *Clock) Now() time.Time {
	now := time.Now()
	return now.Add(c.getOffsetAt(now))
}

// Offset returns the cluster time minus this machine's wall clock.
func (c *Clock) Offset() time.Duration { return c.getOffsetAt(time.Now()) }

func (c *Clock) getOffsetAt(now time.Time) time.Duration {
	if c == nil || c.correction.Load() == nil {
		return 0
	}
	last := c.correction.Load()
	step := last.measureStep(now)
	if step.Abs() < minStep {
		return last.offset
	}
	if last.measureStep(time.Now()).Abs() >= minStep { // A preemption between the two clocks of one reading is no step.
		last.signalStep()
	}
	return last.offset - step
}

func (c *correction) measureStep(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()-c.wallUnixNs) - now.Sub(c.observedAt)
}

// Stepped returns a channel that is closed once a reading has found a step of the wall clock since the last observation.
func (c *Clock) Stepped() <-chan struct{} {
	if last := c.correction.Load(); last != nil {
		return last.stepped
	}
	return nil
}

// MeasureDisagreement returns by how much the two middle references of samples differ at least. samples must not be empty.
func MeasureDisagreement(samples []Sample) time.Duration {
	lowest, highest := sortOffsetBounds(samples[0].Received, samples)
	return max(0, lowest[len(samples)/2]-highest[(len(samples)-1)/2])
}

// sortOffsetBounds returns the bounds of the references' offsets from the local time now.
func sortOffsetBounds(now time.Time, samples []Sample) (lowest, highest []time.Duration) {
	for _, sample := range samples {
		difference := time.Duration(sample.Reference.UnixNano() - now.UnixNano())
		lowest, highest = append(lowest, difference+now.Sub(sample.Received)), append(highest, difference+now.Sub(sample.Sent))
	}
	slices.Sort(lowest)
	slices.Sort(highest)
	return lowest, highest
}

// Observe follows the median of the references, or keeps the cluster time if there is none. now is the local time. The offset moves only as
// far as the samples prove it wrong, so a slow round trip does no harm, and nodes that share a machine keep an offset of zero.
func (c *Clock) Observe(now time.Time, samples ...Sample) {
	next := &correction{offset: c.getOffsetAt(now), observedAt: now, wallUnixNs: now.UnixNano(), stepped: make(chan struct{})}
	next.signalStep = sync.OnceFunc(func() { close(next.stepped) })
	isConclusive := false
	if count := len(samples); count > 0 {
		lowest, highest := sortOffsetBounds(now, samples)
		low, high := lowest[(count-1)/2], highest[count/2]
		next.offset, isConclusive = min(max(next.offset, low), high), high-low <= maxUncertainty
	}
	c.correction.Store(next)
	if isConclusive {
		c.isUnconfirmed.Store(false)
	}
}
