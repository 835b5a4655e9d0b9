package policy

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// poolLifetime is how long a spare credit waits for an arrival. It is far below CreditTimeout.
	poolLifetime = 200 * time.Millisecond
	// A pool holds the arrivals of refillFactor refill times, and of minHorizon at least, which covers a restore.
	refillFactor = 4
	minHorizon   = 20 * time.Millisecond
	// rateWindow is the window of a pool's rates, and noiseCount how many events in it are still taken as chance.
	rateWindow = 100 * time.Millisecond
	noiseCount = 2
	// maxRoundCount bounds the rounds for one invocation without a reserved slot, and cellBatchCount the credits for which one cell is chosen.
	maxRoundCount  = 3
	cellBatchCount = 16
)

// poolKey names the invocations that can use each other's credits.
type poolKey struct {
	manifest  string
	priority  wire.Priority
	callDepth uint32
	// avoided encodes the hosts that a rerun avoids.
	avoided string
	// backlogPosition gives each invocation of the backlog a request of its own, which the scheduler orders.
	backlogPosition *wire.BacklogPosition
}

// pool holds credits or waiting invocations, never both. It asks in rounds, each of one request for one or more
// cells, and starts a round only when the last has ended. Its messages are therefore bounded by the round trip
// whatever the arrival rate, also under overload, and its batches grow with that rate.
type pool struct {
	key poolKey
	// latest is the last request, with the highest generation.
	latest  *wire.PlaceRequest
	credits []pooledCredit // oldest first
	waiters []waiter       // oldest first

	arrivals, restores decay.Sum
	refillTime         time.Duration
	zones              []zoneUsage
	// runBytes is the last CreditGrant.RunBytes.
	runBytes uint64

	// requestCount counts the unanswered requests of the round, which is for the first askedCount waiters.
	requestCount, askedCount int
	// isRoundVoid is set if a scheduler has failed during the round.
	isRoundVoid bool
	// refusedCells and refusal are the cells and the last answer that gave too few credits to the present waiters.
	refusedCells []string
	refusal      *wire.CreditGrant
	// smallCells have answered the present waiters with CreditGrant.HasOnlySmallHosts.
	smallCells []string
	// awaitedCells have answered the present waiters with CreditGrant.AwaitsSandbox.
	awaitedCells []string
}

func (p *pool) isRestoring(now time.Time) bool {
	return p.restores.GetSum(rateWindow, now) > noiseCount
}

type pooledCredit struct {
	*wire.Credit
	grantedAt time.Time
}

type waiter struct {
	done       func(*wire.PlaceResponse)
	roundCount int
}

// Place calls done once, now or from a later method of the Fleet: with a credit, with a refusal, or with nil
// if no scheduler has answered. done must not call back into the Fleet.
func (f *Fleet) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse), now time.Time) {
	if f.mayOvertake(request) {
		done(&wire.PlaceResponse{RefusalReason: ReasonNoSlot, RetryAfterMs: uint32(QueueTimeout.Milliseconds())})
		return
	}
	p := f.getPool(request, now)
	p.arrivals.Add(1, rateWindow, now)
	p.waiters = append(p.waiters, waiter{done: done})
	f.Counters.Pooled += uint64(f.serveWaiters(p, now))
	if p.requestCount == 0 {
		f.startRound(p, now)
	}
}

func (f *Fleet) getPool(request *wire.PlaceRequest, now time.Time) *pool {
	key := poolKey{manifest: string(request.Version.Manifest), priority: getPriority(request), callDepth: request.CallDepth, backlogPosition: request.BacklogPosition}
	if slices.ContainsFunc(request.AvoidEpochs, func(epoch uint64) bool { return !f.view.IsEpochEnded(epoch) }) || len(request.ExcludedAddresses) > 0 {
		key.avoided = fmt.Sprint(request.AvoidEpochs, request.ExcludedAddresses)
	}
	p := f.pools[key]
	if p == nil {
		p = &pool{key: key, latest: request}
		f.pools[key] = p
		f.scheduleTick(now.Add(poolLifetime / 2))
	}
	if request.Version.Generation >= p.latest.Version.Generation {
		p.latest = request
	}
	return p
}

func getPriority(request *wire.PlaceRequest) wire.Priority {
	switch {
	case request.Accepted:
		return wire.Priority_PRIORITY_ACCEPTED
	case request.CallDepth > 0:
		return wire.Priority_PRIORITY_NESTED
	}
	return wire.Priority_PRIORITY_ARRIVAL
}

// serveWaiters gives pooled credits to waiters, and returns how many.
func (f *Fleet) serveWaiters(p *pool, now time.Time) (servedCount int) {
	for len(p.waiters) > 0 && len(p.credits) > 0 {
		next := p.credits[0]
		p.credits = p.credits[1:]
		isDrained := f.view.MemberByEpoch(next.HostEpoch).GetDraining() && !isAcceptedCall(getPriority(p.latest), p.latest.CallDepth)
		if f.view.IsEpochEnded(next.HostEpoch) || isDrained || now.Sub(next.grantedAt) > 2*poolLifetime {
			f.ReturnCredit(next.Credit)
			continue
		}
		if next.Restores {
			p.restores.Add(1, rateWindow, now)
		}
		p.answerWaiters(1, func() *wire.PlaceResponse { return &wire.PlaceResponse{Credit: next.Credit} })
		servedCount++
	}
	return servedCount
}

func (p *pool) answerWaiters(count int, buildResponse func() *wire.PlaceResponse) {
	for _, answered := range p.waiters[:count] {
		answered.done(buildResponse())
	}
	clear(p.waiters[:count])
	p.waiters, p.askedCount = p.waiters[count:], max(0, p.askedCount-count)
}

// getSpareCount returns the number of spare credits to ask for: none while the pool is half full.
func (f *Fleet) getSpareCount(p *pool, now time.Time) int {
	if f.config.DisableReserveAhead || p.latest.Accepted || p.latest.BacklogPosition != nil {
		return 0
	}
	horizon := min(max(refillFactor*p.refillTime, minHorizon), poolLifetime/2)
	expectedCount := max(0, p.arrivals.GetSum(rateWindow, now)-noiseCount) * float64(horizon) / float64(rateWindow)
	targetCount := int(expectedCount + 2*math.Sqrt(expectedCount))
	if 2*len(p.credits) > targetCount {
		return 0
	}
	return targetCount - len(p.credits)
}

// startRound asks for the credits that p lacks, and refuses the waiters for which no cell is left.
func (f *Fleet) startRound(p *pool, now time.Time) {
	version, neededCount, spareCount := p.latest.Version, len(p.waiters), f.getSpareCount(p, now)
	var requests []*request
	var reservedCells []*cellEstimate
	if !f.isNearSandboxCap(p) { // Near the cap, findRestoringCell prefers them.
		reservedCells = f.listReservedCells(p)
	}
	for neededCount+spareCount > 0 {
		cell, batchCount := f.chooseCell(p, neededCount > 0, now), cellBatchCount
		if neededCount > 0 && len(reservedCells) > 0 {
			cell, reservedCells = reservedCells[0], reservedCells[1:]
			batchCount = min(neededCount, int(cell.unusedReservations.counts[version.Function]))
		}
		if cell == nil || neededCount == 0 && cell.summary.IsNearlyFull {
			break
		}
		index := slices.IndexFunc(requests, func(r *request) bool { return r.cell == cell })
		if index < 0 {
			index, requests = len(requests), append(requests, &request{pool: p, cell: cell, message: &wire.CreditRequest{
				Version: version, Priority: getPriority(p.latest), CallDepth: p.latest.CallDepth,
				AvoidEpochs: p.latest.AvoidEpochs, ExcludedAddresses: p.latest.ExcludedAddresses, BacklogPosition: p.latest.BacklogPosition,
				// Reuses justify no restore, so a client that calls in sequence stays on one sandbox.
				SparesMayRestore: p.isRestoring(now),
			}})
		}
		message, batchNeeded := requests[index].message, min(neededCount, batchCount)
		batchSpare := min(spareCount, batchCount-batchNeeded)
		message.NeededCount, message.SpareCount = message.NeededCount+uint32(batchNeeded), message.SpareCount+uint32(batchSpare)
		p.getZoneUsage(cell.zone).requests.Add(float64(batchNeeded), zoneWindow, now)
		neededCount, spareCount, cell.requestedCount = neededCount-batchNeeded, spareCount-batchSpare, cell.requestedCount+batchNeeded+batchSpare
	}
	if neededCount > 0 {
		refusal := &wire.CreditGrant{RefusalReason: ReasonNoScheduler, RetryAfterMs: uint32(4 * minRetryAfter.Milliseconds())}
		if slices.ContainsFunc(f.routes, func(cell *cellEstimate) bool { return cell.summary.Slots > 0 }) {
			refusal.RefusalReason = ReasonCPUFeatures
		}
		f.refuseWaiters(p, len(p.waiters), refusal)
	}
	p.requestCount, p.askedCount, p.isRoundVoid = len(requests), len(p.waiters), false
	for _, r := range requests {
		f.describeOtherCells(r)
		f.sendRequest(r, now)
	}
}

func (f *Fleet) refuseWaiters(p *pool, count int, refusal *wire.CreditGrant) {
	f.Counters.Refused += uint64(count)
	p.answerWaiters(count, func() *wire.PlaceResponse {
		return &wire.PlaceResponse{RefusalReason: refusal.RefusalReason, RetryAfterMs: refusal.RetryAfterMs/2 + f.config.Random.Uint32N(refusal.RetryAfterMs+1)}
	})
}

func (f *Fleet) applyAnswer(r *request, answer *wire.CreditGrant, now time.Time) {
	p := r.pool
	p.runBytes = answer.RunBytes
	for _, granted := range answer.Credits {
		p.credits = append(p.credits, pooledCredit{granted, now})
	}
	// Spare credits count only now, because a cell in which the version is cold grants none.
	p.getZoneUsage(r.cell.zone).requests.Add(float64(max(0, len(answer.Credits)-int(r.message.NeededCount))), zoneWindow, now)
	f.Counters.Awaited += uint64(f.serveWaiters(p, now))
	if r.isAbandoned || r.cell.summary.GetIsNearlyFull() || p.latest.Accepted || p.latest.BacklogPosition != nil {
		f.returnPooled(p, func(pooled pooledCredit) bool { return pooled.Cell == r.cell.name })
	}
	if r.isAbandoned {
		return
	}
	p.refillTime += (now.Sub(r.sentAt) - p.refillTime) / 4
	if answer.AwaitsSandbox {
		p.awaitedCells = append(p.awaitedCells, r.cell.name)
	}
	// Accepted invocations that got any credit return to the cell's queue.
	if answer.RefusalReason != "" && (!p.latest.Accepted || len(answer.Credits) == 0) {
		if answer.HasOnlySmallHosts && !slices.Contains(p.smallCells, r.cell.name) { // This costs the waiters no round.
			p.smallCells = append(p.smallCells, r.cell.name)
		} else {
			p.refusedCells, p.refusal = append(p.refusedCells, r.cell.name), answer
		}
	}
	f.endRequest(p, now)
}

// endRequest follows the last request of a round with the next round, if anything waits.
func (f *Fleet) endRequest(p *pool, now time.Time) {
	if p.requestCount--; p.requestCount > 0 {
		return
	}
	if p.refusal != nil && !p.isRoundVoid {
		hasOtherCell, allowedRoundCount, refusedCount := f.chooseCell(p, false, now) != nil, maxRoundCount, 0
		if len(f.listReservedCells(p)) > 0 { // Other stores may have taken the part of each cell that p has asked.
			hasOtherCell, allowedRoundCount = true, maxRoundCount+len(f.routes)
		}
		for index := range p.waiters[:p.askedCount] {
			if p.waiters[index].roundCount++; p.waiters[index].roundCount >= allowedRoundCount || !hasOtherCell {
				refusedCount++
			}
		}
		f.refuseWaiters(p, refusedCount, p.refusal)
	}
	if p.refusal = nil; p.askedCount == 0 || len(p.refusedCells) >= len(f.routes) {
		p.refusedCells = p.refusedCells[:0]
	}
	if len(p.waiters) > 0 {
		f.startRound(p, now)
	} else {
		p.smallCells, p.awaitedCells = nil, nil
		if p.latest.BacklogPosition != nil {
			f.returnPooled(p, func(pooledCredit) bool { return true })
			delete(f.pools, p.key)
		}
	}
}

func (f *Fleet) returnPooled(p *pool, isReturned func(pooledCredit) bool) {
	p.credits = slices.DeleteFunc(p.credits, func(pooled pooledCredit) bool {
		if !isReturned(pooled) {
			return false
		}
		f.ReturnCredit(pooled.Credit)
		return true
	})
}

func (f *Fleet) expirePools(now time.Time) {
	for key, p := range f.pools {
		f.returnPooled(p, func(pooled pooledCredit) bool { return now.Sub(pooled.grantedAt) >= poolLifetime })
		if p.requestCount == 0 && len(p.credits) == 0 && p.arrivals.GetSum(rateWindow, now) < 0.5 {
			delete(f.pools, key)
		}
	}
	if len(f.pools) > 0 {
		f.scheduleTick(now.Add(poolLifetime / 2))
	}
}
