package exchange

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
)

const (
	// targetDelay is the queue that bulk chunks may add to a round trip.
	targetDelay = 3 * time.Millisecond

	initialWindowBytes = 128 << 10
	minWindowBytes     = 32 << 10
	maxWindowBytes     = 4 << 20
	// A window is used in about batchesPerWindow messages, so that the link stays busy while one is replaced.
	batchesPerWindow = 4
	maxBatchBytes    = 256 << 10

	minRoundDuration = 10 * time.Millisecond
	// peakRateHalfLife counts only the time in which bulk chunks flow.
	peakRateHalfLife = 5 * time.Second
	// Bytes that a dead or slow node leaves unanswered occupy a window for leaseRoundCount round trips,
	// and at least for minLeaseDuration.
	leaseRoundCount  = 4
	minLeaseDuration = 100 * time.Millisecond
)

// window limits a node's bulk bytes in flight, in one direction and over all of its peers, so that their
// queue delay stays near targetDelay. It does no I/O and is not safe for concurrent use.
//
// It is adjusted once a round, by the least delay of that round: a queue on the node's own link delays
// every peer, and a queue elsewhere is left to the window of the node that it belongs to.
type window struct {
	limitBytes int
	// peakRate, in bytes per second, sets a floor: a window that drains in targetDelay at that rate is
	// not the cause of a longer queue.
	peakRate float64
	// roundTrip is that of the last round, with its queue delay.
	roundTrip time.Duration

	roundStart  time.Time
	roundBytes  int
	leastSample transport.RoundTrip
	// wasFull is set by the owner when the limit holds bytes back.
	wasFull bool
}

func newWindow() window { return window{limitBytes: initialWindowBytes} }

func (w *window) getBatchBytes() int { return min(w.limitBytes/batchesPerWindow, maxBatchBytes) }

func (w *window) getLeaseDuration() time.Duration {
	return max(leaseRoundCount*w.roundTrip, minLeaseDuration)
}

// observeDelivery records that byteCount bytes have arrived. sample may be zero.
func (w *window) observeDelivery(now time.Time, byteCount int, sample transport.RoundTrip) {
	if now.Sub(w.roundStart) > 2*w.getLeaseDuration() {
		w.startRound(now) // The link was idle.
	}
	w.roundBytes += byteCount
	if !sample.SendTime.IsZero() && (w.leastSample.SendTime.IsZero() || sample.QueueDelay < w.leastSample.QueueDelay) {
		w.leastSample = sample
	}
	elapsed := now.Sub(w.roundStart)
	if elapsed < max(minRoundDuration, w.leastSample.Base+w.leastSample.QueueDelay) {
		return
	}
	base, delay := w.leastSample.Base, w.leastSample.QueueDelay
	w.roundTrip = base + delay
	w.peakRate = max(w.peakRate*math.Exp2(-elapsed.Seconds()/peakRateHalfLife.Seconds()), float64(w.roundBytes)/elapsed.Seconds())
	// The throughput of a full link is the window divided by the round trip, so this factor meets the target.
	factor := min(max((base+targetDelay).Seconds()/w.roundTrip.Seconds(), 0.5), 2)
	if factor < 1 || w.wasFull {
		floor := min(int(w.peakRate*targetDelay.Seconds()), w.limitBytes)
		w.limitBytes = min(max(int(float64(w.limitBytes)*factor), floor, minWindowBytes), maxWindowBytes)
	}
	w.startRound(now)
	w.wasFull = false
}

func (w *window) startRound(now time.Time) {
	w.roundStart, w.roundBytes, w.leastSample = now, 0, transport.RoundTrip{}
}
