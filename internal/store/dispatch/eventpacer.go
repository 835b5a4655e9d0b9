package dispatch

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/wire"
)

// Short events can drain a backlog as fast as a store's processors allow. Every synchronous request would then wait for their commits, and
// for the batching that their rate turns on. While there are such requests, a store therefore starts events only catchUpRate faster than
// it gets submits, and only up to targetUtilization. journal/durable-queue.md has the figures.
const (
	// catchUpRate is in starts per second. With their two commands each, it keeps a quiet store's rounds unbatched.
	catchUpRate       = 100
	submitRateWindow  = time.Second
	targetUtilization = 0.5
	// foregroundWindow is how long after a synchronous request events are paced.
	foregroundWindow = 5 * time.Second
	pacingInterval   = 100 * time.Millisecond
	// minEventRate keeps a store that is busy for hours from expiring every event. The unit is starts per second.
	minEventRate = 20
	// The rate changes by one of these factors in each pacingInterval.
	rateIncrease, rateDecrease = 1.1, 0.8
)

// eventPacer spaces the promotions of a store's queued events, and the errors of those that do not run. It belongs to the loop.
type eventPacer struct {
	getUtilization     func() float64
	lastForegroundTime time.Time
	// handlerEvents is the part of submits that handlers have queued.
	submits, handlerEvents decay.Sum
	// freeStartCount has a start for each Event that a handler has queued, up to those of about a submitRateWindow. These are part of requests
	// that have passed admission, so they need no turn. A rate would lag behind a step, and take seconds to catch up.
	freeStartCount int
	// hasLateEvent is set if an event that risks expiry has been reserved since the last adjustment. catchUpRate does not apply then.
	hasLateEvent    bool
	starts, endings pace
}

// pace is the rate of one kind of action, in actions per second.
type pace struct {
	rate float64
	// count counts the reservations since adjustedAt. nextTime follows the last of them.
	count                int
	adjustedAt, nextTime time.Time
}

// recordSubmit counts queued submits too, so a steady flow of events builds no backlog.
func (p *eventPacer) recordSubmit(submit *wire.SubmitRequest, now time.Time) {
	switch p.submits.Add(1, submitRateWindow, now); {
	case !submit.IsQueued && submit.CallDepth == 0:
		p.lastForegroundTime = now
	case submit.IsQueued && submit.CallDepth > 0:
		p.handlerEvents.Add(1, submitRateWindow, now)
		p.freeStartCount++
	}
}

// reserveStart returns how long after now the caller may start one event.
func (p *eventPacer) reserveStart(isLate bool, now time.Time) time.Duration {
	p.hasLateEvent = p.hasLateEvent || isLate
	if p.freeStartCount = min(p.freeStartCount, int(math.Round(p.handlerEvents.GetSum(submitRateWindow, now)))); p.freeStartCount > 0 {
		p.freeStartCount--
		return 0
	}
	if p.adjustRate(&p.starts, now) {
		if !p.hasLateEvent {
			p.starts.rate = min(p.starts.rate, catchUpRate+p.submits.GetRate(submitRateWindow, now)-p.handlerEvents.GetRate(submitRateWindow, now))
		}
		p.hasLateEvent = false
	}
	return p.reserveAction(&p.starts, now)
}

// reserveEnding returns how long after now the caller may save the error of one event. Errors always outpace the submits,
// because no event starts behind an expired one.
func (p *eventPacer) reserveEnding(now time.Time) time.Duration {
	if p.adjustRate(&p.endings, now) {
		p.endings.rate = max(p.endings.rate, catchUpRate+p.submits.GetRate(submitRateWindow, now))
	}
	return p.reserveAction(&p.endings, now)
}

func (p *eventPacer) isPacing(now time.Time) bool {
	return now.Sub(p.lastForegroundTime) < foregroundWindow
}

// adjustRate returns false until pacingInterval has passed.
func (p *eventPacer) adjustRate(actions *pace, now time.Time) bool {
	elapsed := now.Sub(actions.adjustedAt)
	if elapsed < pacingInterval {
		return false
	}
	// The rate in use bounds the next one, so an idle time earns no burst.
	factor, usedRate := rateIncrease, float64(actions.count)/elapsed.Seconds()
	if p.isPacing(now) {
		if usedRate = min(actions.rate, 2*usedRate); p.getUtilization() > targetUtilization {
			factor = rateDecrease
		}
	}
	actions.rate, actions.count, actions.adjustedAt = max(minEventRate, factor*usedRate), 0, now
	return true
}

func (p *eventPacer) reserveAction(actions *pace, now time.Time) time.Duration {
	if actions.count++; !p.isPacing(now) {
		return 0
	}
	delay := max(0, actions.nextTime.Sub(now))
	// A caller that is a little late loses no action, or the rate could not exceed that of the loop's timers.
	if earliest := now.Add(-time.Millisecond); actions.nextTime.Before(earliest) {
		actions.nextTime = earliest
	}
	actions.nextTime = actions.nextTime.Add(time.Duration(float64(time.Second) / actions.rate))
	return delay
}
