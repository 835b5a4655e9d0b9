package dispatch

import (
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/decay"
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

// eventPacer spaces the promotions of a store's queued events. It belongs to the loop.
type eventPacer struct {
	getUtilization     func() float64
	lastForegroundTime time.Time
	submits            decay.Sum
	// hasLateEvent is set if an event that risks expiry has been reserved since adjustedAt. catchUpRate does not apply then.
	hasLateEvent bool

	rate float64
	// startCount counts the reservations since adjustedAt. nextStart follows the last of them.
	startCount            int
	adjustedAt, nextStart time.Time
}

// recordSubmit counts queued submits too, so a steady flow of events builds no backlog.
func (p *eventPacer) recordSubmit(isForeground bool, now time.Time) {
	if p.submits.Add(1, submitRateWindow, now); isForeground {
		p.lastForegroundTime = now
	}
}

// reserveStart returns how long after now the caller may start one event.
func (p *eventPacer) reserveStart(isLate bool, now time.Time) time.Duration {
	p.hasLateEvent = p.hasLateEvent || isLate
	isPacing := now.Sub(p.lastForegroundTime) < foregroundWindow
	if elapsed := now.Sub(p.adjustedAt); elapsed >= pacingInterval {
		factor := rateIncrease
		if isPacing && p.getUtilization() > targetUtilization {
			factor = rateDecrease
		}
		// The rate in use bounds the next one, so an idle time earns no burst.
		usedRate := float64(p.startCount) / elapsed.Seconds()
		if isPacing {
			usedRate = min(p.rate, 2*usedRate)
		}
		if p.rate = max(minEventRate, factor*usedRate); !p.hasLateEvent {
			p.rate = min(p.rate, catchUpRate+p.submits.GetRate(submitRateWindow, now))
		}
		p.startCount, p.adjustedAt, p.hasLateEvent = 0, now, false
	}
	if p.startCount++; !isPacing {
		return 0
	}
	delay := max(0, p.nextStart.Sub(now))
	// A caller that is a little late loses no start, or the rate could not exceed that of the loop's timers.
	if earliest := now.Add(-time.Millisecond); p.nextStart.Before(earliest) {
		p.nextStart = earliest
	}
	p.nextStart = p.nextStart.Add(time.Duration(float64(time.Second) / p.rate))
	return delay
}
