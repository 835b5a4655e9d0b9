package placer

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduler/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// minHedgeDelay leaves a working scheduler the time to give up on a silent host first.
	minHedgeDelay = policy.AckTimeout + 4*time.Millisecond
	// maxCellsPerCall bounds the probes of one request.
	maxCellsPerCall = 3
	// callTimeout bounds a call whose context does not.
	callTimeout = 2 * time.Second
)

// call is one Place. Responses advance it on the sessions' goroutines, under Placer.mu.
type call struct {
	placer    *Placer
	request   *wire.PlaceRequest
	startedAt time.Time
	// tried lists every link that was asked, and awaited those that have not answered.
	tried, awaited []*link
	refusedCells   []string
	lastRefusal    *wire.PlaceResponse
	queued         bool

	// done is closed once placement or err is set.
	done      chan struct{}
	finished  bool
	placement *wire.Placement
	err       error
}

// Place reserves a slot, under the ID that the placement names, which may not be the request's.
// The error is a *RefusedError, or a context's error. A request with Accepted
// set waits up to policy.QueueTimeout in each of several cells, ahead of new arrivals.
func (p *Placer) Place(ctx context.Context, request *wire.PlaceRequest) (*wire.Placement, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	placement := p.takeAheadLocked(request)
	if placement == nil {
		c, hedgeDelay := p.startCallLocked(request), p.hedger.Delay()
		p.mu.Unlock()
		err := c.wait(ctx, hedgeDelay)
		p.mu.Lock()
		if err != nil {
			return nil, err
		}
		placement = c.placement
	}
	p.refillAheadLocked(request.Version, placement)
	return placement, nil
}

func (p *Placer) startCallLocked(request *wire.PlaceRequest) *call {
	c := &call{placer: p, request: request, startedAt: time.Now(), done: make(chan struct{})}
	c.askNextCellLocked()
	return c
}

// wait returns when the call has finished, and hedges it meanwhile.
func (c *call) wait(ctx context.Context, hedgeDelay time.Duration) error {
	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	for time.Since(c.startedAt) < callTimeout {
		select {
		case <-c.done:
			return c.err
		case <-ctx.Done():
			return c.abandon(ctx.Err())
		case <-ticker.C:
			if c.hedge() {
				ticker.Reset(callTimeout / 4)
			}
		}
	}
	return c.abandon(context.DeadlineExceeded)
}

// askNextCellLocked sends the request to the best cell that has not refused it, or refuses it.
func (c *call) askNextCellLocked() {
	p := c.placer
	var choice policy.Choice
	if len(c.refusedCells) < maxCellsPerCall {
		choice = p.fleet.ChooseCell(p.listEstimatesLocked(c.refusedCells, c.tried), c.request, time.Now())
	}
	if choice.Cell == nil {
		if c.lastRefusal != nil {
			choice.RefusalReason = c.lastRefusal.RefusalReason
			choice.RetryAfter = time.Duration(c.lastRefusal.RetryAfterMs) * time.Millisecond
		}
		p.events.WithLabelValues("refused").Inc()
		c.finishLocked(nil, &RefusedError{Reason: choice.RefusalReason, RetryAfter: addJitter(choice.RetryAfter)})
		return
	}
	c.sendLocked(p.findRouteLocked(choice.Cell.Name()).chooseLink(c.tried))
}

func addJitter(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.5 + rand.Float64()))
}

func (c *call) sendLocked(target *link) {
	c.tried, c.awaited = append(c.tried, target), append(c.awaited, target)
	target.sendRequestLocked(c)
}

// hedge also asks the cell's other scheduler. It returns false if the hedge budget made it wait.
func (c *call) hedge() bool {
	p := c.placer
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.finished || c.queued {
		return true
	}
	slow := c.awaited[0]
	other := p.findRouteLocked(slow.cell).chooseLink(c.tried)
	if other == nil {
		return true
	}
	if isReplaced := slow.session.silent && !other.session.silent; !isReplaced && !p.hedger.Spend() {
		return false
	}
	p.events.WithLabelValues("hedged").Inc()
	c.sendLocked(other)
	return true
}

// applyResponseLocked takes in the final response from one link. A nil response means that the
// session broke.
func (c *call) applyResponseLocked(source *link, response *wire.PlaceResponse) {
	c.awaited = slices.DeleteFunc(c.awaited, func(other *link) bool { return other == source })
	placement := response.GetPlacement()
	switch {
	case c.finished:
		// Two schedulers often choose the same host, where they then share one reservation.
		if placement != nil && placement.HostEpoch != c.placement.GetHostEpoch() {
			source.session.cancelLocked(placement, c.request.ReservationId)
		}
		return
	case placement != nil:
		placement.Scheduler = source.session.address
		c.finishLocked(placement, nil)
		return
	case response != nil:
		c.refusedCells, c.lastRefusal = append(c.refusedCells, source.cell), response
	default:
		c.placer.events.WithLabelValues("failed_over").Inc()
	}
	if len(c.awaited) == 0 {
		c.askNextCellLocked()
	}
}

// abandon ends a call that has run out of time, unless it has just finished.
func (c *call) abandon(cause error) error {
	c.placer.mu.Lock()
	defer c.placer.mu.Unlock()
	if c.finished {
		return c.err
	}
	c.finishLocked(nil, cause)
	return cause
}

// finishLocked ends the call. A scheduler that has said nothing since it was asked becomes silent.
func (c *call) finishLocked(placement *wire.Placement, err error) {
	for _, unanswered := range c.awaited {
		if time.Since(unanswered.session.heardAt) >= c.placer.hedger.Delay() && !c.queued {
			unanswered.session.silent = true
		}
	}
	c.finished, c.placement, c.err = true, placement, err
	close(c.done)
}
