package transport

import "time"

// BatchInterval is the spacing of batches on the invocation path while they are worth waiting for. Each hop then
// takes half of it on average. journal/store-loop.md has the measurements.
const BatchInterval = 2 * time.Millisecond

// rateWindow is the time over which a Moderator averages the rate of events.
const rateWindow = 50 * time.Millisecond

// Moderator spaces the batches of a busy worker, as interrupt moderation does in a network card. It pauses only
// while the pause is expected to gather events, so it costs no latency at low load. One goroutine may use it.
type Moderator struct {
	Interval time.Duration
	// MinEventCount is the number of events that an Interval must have on average.
	MinEventCount float64

	eventsPerSecond float64
	lastTime        time.Time
}

// Pause follows a batch of eventCount events that began at startTime.
func (m *Moderator) Pause(startTime time.Time, eventCount int) {
	elapsed := startTime.Sub(m.lastTime)
	m.eventsPerSecond = (m.eventsPerSecond*rateWindow.Seconds() + float64(eventCount)) / (rateWindow.Seconds() + elapsed.Seconds())
	m.lastTime = startTime
	if m.eventsPerSecond*m.Interval.Seconds() >= m.MinEventCount {
		time.Sleep(m.Interval - time.Since(startTime))
	}
}
