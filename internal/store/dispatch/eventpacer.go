package dispatch

import "time"

// Short events can drain a backlog as fast as a store's processors allow, and every synchronous request would then queue behind
// their commits. While there are such requests, events therefore take only the time up to targetUtilization.
// journal/durable-queue.md has the figures.
const (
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

	rate float64
	// startCount counts the reservations since adjustedAt. nextStart follows the last of them.
	startCount            int
	adjustedAt, nextStart time.Time
}

// reserveStart returns how long after now the caller may start one event.
func (p *eventPacer) reserveStart(now time.Time) time.Duration {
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
		p.rate, p.startCount, p.adjustedAt = max(minEventRate, factor*usedRate), 0, now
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
