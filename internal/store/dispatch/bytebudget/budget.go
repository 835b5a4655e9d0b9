// Package bytebudget admits invocations by the bytes that they put on a store's link, so that large
// payloads are refused before they queue in front of every other commit. It performs no I/O.
// journal/event-byte-admission.md has the measurements behind the constants.
package bytebudget

import (
	"cmp"
	"maps"
	"sync"
	"time"
)

const (
	// A leader sends each payload sendCount times: to two followers, and to a host or a gateway.
	sendCount = 3
	// linkShare is the part of the link that admitted payloads use on average.
	linkShare = 0.5
	// maxBurst is how far a function may be ahead of its rate.
	maxBurst = 150 * time.Millisecond

	// The limits on bytes in flight are the bytes that the link carries in these times. A function can
	// fill half of the window. For congestionInterval after it has found the window full, it is
	// admitted only while the store has less than the congested window in flight.
	windowTime          = 48 * time.Millisecond
	congestedWindowTime = 2 * time.Millisecond
	congestionInterval  = 100 * time.Millisecond
	// A smaller event has an earlier deadline. It queues behind less than queuedEventCount times its size
	// of its function's events, or 1/queueWindowDivisor of the window if that is more.
	queuedEventCount   = 3
	queueWindowDivisor = 8
	// defaultBitsPerSecond sizes the windows of a link whose rate is unknown.
	defaultBitsPerSecond = 1e9
)

// Budget is shared by the shards that one store leads. It is safe for concurrent use.
//
// The rate keeps a link of known speed partly idle. The window follows the real speed of commits, so it
// also covers an unknown link, a slow disk and a lack of CPU.
type Budget struct {
	// bytesPerSecond is the rate of admitted payloads, and zero for no limit.
	bytesPerSecond                    float64
	windowBytes, congestedWindowBytes int

	mu            sync.Mutex // guards the fields below
	inFlightBytes int
	// accounts is keyed by function. Reserve deletes the idle ones.
	accounts map[string]*account
}

type account struct {
	inFlightBytes int
	// drainTime is when the function's rate will have covered the bytes admitted so far.
	drainTime         time.Time
	congestionEndTime time.Time
}

func (a *account) isIdle(now time.Time) bool {
	return a.inFlightBytes == 0 && !a.drainTime.After(now) && !a.congestionEndTime.After(now)
}

// New returns the budget of a link. A linkBitsPerSecond of zero means that its rate is unknown.
func New(linkBitsPerSecond int64) *Budget {
	windowBytesPerSecond := float64(cmp.Or(linkBitsPerSecond, defaultBitsPerSecond)) / 8
	return &Budget{
		bytesPerSecond:       float64(linkBitsPerSecond) / 8 * linkShare / sendCount,
		windowBytes:          int(windowBytesPerSecond * windowTime.Seconds()),
		congestedWindowBytes: int(windowBytesPerSecond * congestedWindowTime.Seconds()),
		accounts:             map[string]*account{},
	}
}

// Reserve admits an invocation of function, or returns nil. eventBytes stay in flight until the one
// call of release. They and resultBytes count against the rate, unless isUsed is false in that call.
// The limits apply to earlier reservations only, so an idle store admits a payload of any size.
func (b *Budget) Reserve(now time.Time, function string, eventBytes, resultBytes int) (release func(isUsed bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.accounts, func(_ string, a *account) bool { return a.isIdle(now) })
	a := b.accounts[function]
	if a == nil {
		a = &account{}
		b.accounts[function] = a
	}
	if a.drainTime.Sub(now) > maxBurst {
		return nil
	}
	if eventBytes > 0 && b.isWindowFull(now, a, eventBytes) {
		a.congestionEndTime = now.Add(congestionInterval)
		return nil
	}
	if a.drainTime.Before(now) {
		a.drainTime = now
	}
	// With this cap, one function's events never fill the window for another.
	weight := min(eventBytes, b.windowBytes/2)
	cost := b.computeCost(eventBytes + resultBytes)
	a.drainTime = a.drainTime.Add(cost)
	a.inFlightBytes += weight
	b.inFlightBytes += weight
	return func(isUsed bool) {
		b.mu.Lock()
		defer b.mu.Unlock()
		a.inFlightBytes -= weight
		b.inFlightBytes -= weight
		if !isUsed {
			a.drainTime = a.drainTime.Add(-cost)
		}
	}
}

func (b *Budget) isWindowFull(now time.Time, a *account, eventBytes int) bool {
	if a.congestionEndTime.After(now) {
		return b.inFlightBytes >= b.congestedWindowBytes
	}
	if a.inFlightBytes >= max(queuedEventCount*eventBytes, b.windowBytes/queueWindowDivisor) {
		return true
	}
	return a.inFlightBytes+b.inFlightBytes >= b.windowBytes
}

// computeCost divides the rate equally among the functions that are not idle.
func (b *Budget) computeCost(byteCount int) time.Duration {
	if b.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * float64(len(b.accounts)) / b.bytesPerSecond * float64(time.Second))
}
