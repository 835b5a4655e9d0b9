package probe

import (
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxClockDriftPPM is the fastest rate at which NTP slews a monotonic clock.
const maxClockDriftPPM = 500

// readClocks finds how long requests have waited for a gateway to read them, which the gateway cannot see.
//
// A response's Burst-Read-Time is on the gateway's monotonic clock. The least difference between such a time and the start
// of its request is an upper bound of the two clocks' offset plus the shortest way through the network. The wait is the
// excess over it, from the last byte. A delay in this process can therefore only shorten the result.
type readClocks struct {
	mu sync.Mutex
	// byID has an entry for each gateway process.
	byID map[string]*readClock
}

// readClock is the least delayed request: it began at startTime, and was read at readTime.
type readClock struct {
	startTime time.Time
	readTime  time.Duration
}

// estimateReadTime returns the gateway's time at which it would read, without a wait, a request that is sent at sendTime.
func (c *readClock) estimateReadTime(sendTime time.Time) time.Duration {
	elapsed := sendTime.Sub(c.startTime)
	return c.readTime + elapsed + elapsed.Abs()/1e6*maxClockDriftPPM
}

// measureWait returns false if header is not a Burst-Read-Time.
func (c *readClocks) measureWait(header string, startTime, lastByteTime time.Time) (wait time.Duration, isMeasured bool) {
	id, text, _ := strings.Cut(header, ":")
	nanoseconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	readTime, clock := time.Duration(nanoseconds), c.byID[id]
	if clock == nil || readTime < clock.estimateReadTime(startTime) {
		c.byID[id] = &readClock{startTime: startTime, readTime: readTime}
		return 0, true
	}
	return max(0, readTime-clock.estimateReadTime(lastByteTime)), true
}
