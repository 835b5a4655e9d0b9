package httplimit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// The oldest stalled requests are exempt up to one probeDivisor'th of the budget, or one exemptDivisor'th while such requests make progress.
	probeDivisor, exemptDivisor = 16, 2
	// minExemptWait keeps a few short waits from ending the exemption of many longer ones.
	minExemptWait = 4 * time.Second
)

// stallBudget is what further stalled requests may hold, as sums of Reservation.byteCount and Reservation.memoryBytes.
type stallBudget struct{ chargedBytes, memoryBytes int64 }

// charge reports whether s fits. Once a request has not, no later one does.
func (b *stallBudget) charge(s stall) bool {
	b.chargedBytes, b.memoryBytes = b.chargedBytes-s.byteCount, b.memoryBytes-s.memoryBytes
	return b.chargedBytes >= 0 && b.memoryBytes >= 0
}

// stallPolicy aborts the requests that have waited longest. That removes clients that never finish, but under an overload by
// slow ones it would let none finish. So it exempts the oldest requests, and tells the two cases apart by their outcome.
type stallPolicy struct {
	// samples are the requests that were exempt in the last sweep, at the uptime sweepTime, and had waited so long that
	// they would have been aborted even beside the smaller exempt share.
	samples   []stall
	sweepTime int64
	// Until the uptime exemptionEnd the larger share is exempt, but no request that has waited longer than exemptWaitNs.
	// exemptWaitNs is zero otherwise.
	exemptionEnd, exemptWaitNs int64
}

// beginSweep sets exemptWaitNs to twice the mean wait of the samples that have made progress.
func (p *stallPolicy) beginSweep(now int64) {
	var progressCount, totalWaitNs int64
	for _, s := range p.samples {
		if s.getTransfer().hasProgressedSince(p.sweepTime) {
			progressCount, totalWaitNs = progressCount+1, totalWaitNs+now-s.waitStart
		}
	}
	if progressCount > 0 {
		p.exemptWaitNs = max(2*totalWaitNs/progressCount, int64(minExemptWait))
		p.exemptionEnd = now + p.exemptWaitNs
	} else if now > p.exemptionEnd {
		p.exemptWaitNs = 0
	}
	p.samples, p.sweepTime = nil, now
}

// abortExcess charges stalls to budget, and aborts those that do not fit.
func (p *stallPolicy) abortExcess(stalls []stall, budget *stallBudget) {
	divisor, maxWaitNs := int64(probeDivisor), int64(math.MaxInt64)
	if p.exemptWaitNs != 0 {
		divisor, maxWaitNs = exemptDivisor, p.exemptWaitNs
	}
	exemptBudget := stallBudget{budget.chargedBytes / divisor, budget.memoryBytes / divisor}
	slices.SortFunc(stalls, func(a, b stall) int { return cmp.Compare(a.start, b.start) })
	var exempt, candidates []stall
	for _, s := range stalls {
		if p.sweepTime-s.waitStart <= maxWaitNs && exemptBudget.charge(s) {
			budget.charge(s)
			exempt = append(exempt, s)
		} else {
			candidates = append(candidates, s)
		}
	}
	slices.SortFunc(candidates, func(a, b stall) int { return cmp.Compare(b.waitStart, a.waitStart) })
	keptCount := 0
	for _, s := range candidates {
		if budget.charge(s) {
			keptCount++
		} else {
			s.abortTransfer()
		}
	}
	if keptCount == len(candidates) {
		return
	}
	// The wait after which a request is aborted is proportional to the number of candidates that fit.
	newestStart, probeKeptCount := candidates[0].waitStart, (keptCount+len(exempt))*(probeDivisor-1)/probeDivisor
	probeCutoff := newestStart - (newestStart-candidates[keptCount].waitStart)*int64(probeKeptCount)/int64(max(keptCount, 1))
	p.samples = slices.DeleteFunc(exempt, func(s stall) bool { return s.waitStart > probeCutoff })
}
