package policy

import (
	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// A host without a free CPU lets the runs of a costly version wait for its warm sandboxes, and reports that queue. An arrival
// is refused if it and its calls would together wait in such queues for placement.MaxStartWait. Other functions are not affected.

// sumStartWaits adds up the mean Host.GetStartWait of each callee.
func (c *Cell) sumStartWaits(callees []*wire.Version) (total float64) {
	for _, h := range c.hosts {
		for _, callee := range callees {
			total += h.GetStartWait(placement.KeyOf(callee.Manifest)) / float64(len(c.hosts))
		}
	}
	return total
}

func (g *grant) hasFullStartQueue(h *Host) bool {
	return g.cpuCharge.calleeStartWait+h.GetStartWait(placement.KeyOf(g.request.Version.Manifest)) >= 1
}
