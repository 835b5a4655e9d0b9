package transport

import "time"

// BatchInterval is the FlushInterval of the invocation path. Longer ones add latency and save no CPU time; see
// journal/store-loop.md.
const BatchInterval = time.Millisecond

// rateWindow is the time over which a moderator averages the rate of messages.
const rateWindow = 50 * time.Millisecond

// moderator spaces the writes of a busy stream, as interrupt moderation does in a network card.
type moderator struct {
	messagesPerSecond float64
	lastTime          time.Time
}

// isPauseWorthwhile counts a write, and reports whether a pause of interval is expected to gather a message.
func (m *moderator) isPauseWorthwhile(now time.Time, messageCount int64, interval time.Duration) bool {
	window := rateWindow.Seconds()
	m.messagesPerSecond = (m.messagesPerSecond*window + float64(messageCount)) / (window + now.Sub(m.lastTime).Seconds())
	m.lastTime = now
	return m.messagesPerSecond*interval.Seconds() >= 1
}
