package httplimit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// The oldest stalled requests are exempt up to one probeDivisor'th of the budget, or one exemptDivisor'th while such requests make progress,
	// and do so more often than those that the larger share displaces.
	probeDivisor, exemptDivisor = 16, 2
	// minExemptWait keeps a few short waits from ending the exemption of many longer ones.
	minExemptWait = 4 * time.Second
	// progressDecay is the factor by which a sweep lowers the weight of earlier ones. They count for about 10 s.
	progressDecay = 0.99
)

// stallBudget is what further stalled requests may hold, as sums of Reservation.byteCount and Reservation.memoryBytes.
type stallBudget struct{ chargedBytes, memoryBytes int64 }

// charge reports whether s fits. Once a request has not, no later one does.
func (b *stallBudget) charge(s stall) bool {
	b.chargedBytes, b.memoryBytes = b.chargedBytes-s.byteCount, b.memoryBytes-s.memoryBytes
	return b.chargedBytes >= 0 && b.memoryBytes >= 0
}

// progressRate estimates the share of the requests in one range of waits that make progress in a sweep, which is what a unit of the
// budget gains by holding them. It does not depend on how many of them are aborted.
type progressRate struct {
	// samples are the requests that the last sweep has kept.
	samples                    []stall
	progressCount, sampleCount float64
}

// takeSamples returns the samples that have made progress since the uptime sweepTime.
func (r *progressRate) takeSamples(sweepTime int64) []stall {
	sampleCount := len(r.samples)
	progressed := slices.DeleteFunc(r.samples, func(s stall) bool { return !s.getTransfer().hasProgressedSince(sweepTime) })
	r.samples, r.sampleCount = nil, progressDecay*r.sampleCount+float64(sampleCount)
	r.progressCount = progressDecay*r.progressCount + float64(len(progressed))
	return progressed
}

// getValue counts one further sample, so that old evidence fades.
func (r *progressRate) getValue() float64 { return r.progressCount / (r.sampleCount + 1) }

// stallPolicy aborts the requests that have waited longest. That removes clients that never finish, but under an overload by
// slow ones it would let none finish. So it exempts the oldest requests, and tells the two cases apart by their outcome.
type stallPolicy struct {
	// long covers the exempt requests that have waited so long that they would have been aborted even beside the smaller exempt share.
	// marginal covers the waits that fit beside the smaller share, but not beside the larger one.
	long, marginal progressRate
	// sweepTime is the uptime of the last sweep.
	sweepTime int64
	// Until the uptime exemptionEnd the larger share may be exempt, but no request that has waited longer than exemptWaitNs.
	// exemptWaitNs is zero otherwise.
	exemptionEnd, exemptWaitNs int64
}

// beginSweep sets exemptWaitNs to twice the mean wait of the long samples that have made progress.
func (p *stallPolicy) beginSweep(now int64) {
	var progressCount, totalWaitNs int64
	p.marginal.takeSamples(p.sweepTime)
	for _, s := range p.long.takeSamples(p.sweepTime) {
		progressCount, totalWaitNs = progressCount+1, totalWaitNs+now-s.waitStart
	}
	if progressCount > 0 {
		p.exemptWaitNs = max(2*totalWaitNs/progressCount, int64(minExemptWait))
		p.exemptionEnd = now + p.exemptWaitNs
	} else if now > p.exemptionEnd {
		p.exemptWaitNs = 0
	}
	p.sweepTime = now
}

// abortExcess charges stalls to budget, and aborts those that do not fit.
func (p *stallPolicy) abortExcess(stalls []stall, budget *stallBudget) {
	divisor, maxWaitNs := int64(probeDivisor), int64(math.MaxInt64)
	if p.exemptWaitNs != 0 {
		if maxWaitNs = p.exemptWaitNs; p.long.getValue() > p.marginal.getValue() {
			divisor = exemptDivisor
		}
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
	exemptCutoff := candidates[min(keptCount, (keptCount+len(exempt))*(exemptDivisor-1)/exemptDivisor)].waitStart
	for index, s := range append(exempt, candidates[:keptCount]...) {
		if s.waitStart <= probeCutoff && index < len(exempt) {
			p.long.samples = append(p.long.samples, s)
		} else if s.waitStart <= exemptCutoff {
			p.marginal.samples = append(p.marginal.samples, s)
		}
	}
}
