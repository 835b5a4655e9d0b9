// Package clock provides cluster time: this machine's wall clock, corrected toward a reference node.
// It makes timestamps from different machines comparable in latency reports. No saved result and no
// lease depends on it.
package clock

import (
	"sync/atomic"
	"time"
)

// Clock is safe for concurrent use. The zero value and nil are the wall clock.
type Clock struct {
	offset atomic.Int64
}

// Now returns the cluster time.
func (c *Clock) Now() time.Time { return time.Now().Add(c.Offset()) }

// Offset returns the cluster time minus this machine's wall clock.
func (c *Clock) Offset() time.Duration {
	if c == nil {
		return 0
	}
	return time.Duration(c.offset.Load())
}

// Observe records that the reference read referenceTime between the local wall times sent and
// received. The offset moves only as far as the observation proves it wrong, so a slow round trip
// does no harm, and nodes that share a machine keep an offset of zero.
func (c *Clock) Observe(sent, referenceTime, received time.Time) {
	lowest := referenceTime.UnixNano() - received.UnixNano()
	highest := referenceTime.UnixNano() - sent.UnixNano()
	c.offset.Store(min(max(c.offset.Load(), lowest), highest))
}
