package exchange

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
)

const (
	// targetDelay is the queue that bulk chunks may add to a round trip.
	targetDelay = 3 * time.Millisecond
	// The mean delay may reach a multiple of targetDelay.
	fillMeanFactor, urgentMeanFactor = 2, 12

	initialWindowBytes = 128 << 10
	minWindowBytes     = 32 << 10
	maxWindowBytes     = 2 << 20
	// A window is used in about batchesPerWindow messages, so that the link stays busy while one is replaced.
	batchesPerWindow = 4
	maxBatchBytes    = 256 << 10

	minRoundDuration = 10 * time.Millisecond
	// A round that sees delay goes on until it has shrinkSampleCount samples, or for shrinkDuration, so that
	// jitter in a few samples does not shrink the window.
	shrinkSampleCount = 8
	shrinkDuration    = 50 * time.Millisecond
	// peakRateHalfLife counts only the time in which bulk chunks flow.
	peakRateHalfLife = 5 * time.Second
	// Bytes that a dead or slow node leaves unanswered occupy a window for reservationRoundCount round trips,
	// and at least for minReservationDuration.
	reservationRoundCount  = 4
	minReservationDuration = 100 * time.Millisecond
)

// window limits a node's bulk bytes in flight, in one direction and over all of its peers, so that their
// queue delay stays near targetDelay. It does no I/O and is not safe for concurrent use.
//
// It is adjusted once a round. The least delay of the round, which is the standing queue, may reach
// targetDelay. The mean, which also reflects bursts and the queues on other nodes' links, may reach a multiple of that.
type window struct {
	limitBytes int
	// peakRate, in bytes per second, sets a floor: a window that drains in targetDelay at that rate is
	// not the cause of a longer queue.
	peakRate float64
	// roundTrip is that of the last round, with its queue delay.
	roundTrip time.Duration

	round round
}

// round holds the observations since the last adjustment.
type round struct {
	startTime              time.Time
	byteCount, sampleCount int
	// base is the base round trip of the sample with leastDelay.
	base, leastDelay, totalDelay time.Duration
	// isLimiting is set by the owner when the bytes in flight come near the limit. Only then does it grow.
	isLimiting bool
	// isUrgent is set by the owner for a message above PriorityBackground, and on a node with nothing else that such a message could delay.
	isUrgent bool
}

// estimateQueueDelay returns the delay that the window is to keep at targetDelay.
//
// Busy virtual machines add jitter that no window causes. A version without demand yields to that too, but an urgent round would shrink the
// window to messages of two chunks, whose CPU time adds more jitter. Before it shrinks, it therefore discounts the spread of
// its samples, which also raises the least of a few. See journal/cold-searches.md.
func (r *round) estimateQueueDelay() time.Duration {
	meanDelay := r.totalDelay / time.Duration(max(r.sampleCount, 1))
	if r.isUrgent {
		return max(r.leastDelay-(meanDelay-r.leastDelay)/3, min(r.leastDelay, targetDelay), meanDelay/urgentMeanFactor)
	}
	return max(r.leastDelay, meanDelay/fillMeanFactor)
}

func newWindow() window { return window{limitBytes: initialWindowBytes} }

func (w *window) getBatchBytes() int { return min(w.limitBytes/batchesPerWindow, maxBatchBytes) }

// getFillBatchBytes is larger, because a message costs more CPU time than its bytes. A version without demand need not keep the link
// busy. Other fills have two messages in flight, so that one late server or reader does not stop them.
func (w *window) getFillBatchBytes(priority Priority) int {
	if priority == PriorityBackground {
		return min(w.limitBytes, maxBatchBytes)
	}
	return min(w.limitBytes/2, maxBatchBytes)
}

func (w *window) getReservationDuration() time.Duration {
	return max(reservationRoundCount*w.roundTrip, minReservationDuration)
}

// observeDelivery records that byteCount bytes have arrived. sample may be zero.
func (w *window) observeDelivery(now time.Time, byteCount int, sample transport.RoundTrip) {
	current := &w.round
	current.byteCount += byteCount
	if !sample.SendTime.IsZero() {
		if current.sampleCount == 0 || sample.QueueDelay < current.leastDelay {
			current.base, current.leastDelay = sample.Base, sample.QueueDelay
		}
		current.sampleCount++
		current.totalDelay += sample.QueueDelay
	}
	elapsed := now.Sub(current.startTime)
	roundTrip := current.base + current.estimateQueueDelay()
	lacksEvidence := roundTrip > current.base+targetDelay && current.sampleCount < shrinkSampleCount && elapsed < shrinkDuration
	if elapsed < max(minRoundDuration, roundTrip) || lacksEvidence {
		return
	}
	decay := math.Exp2(-min(elapsed, w.getReservationDuration()).Seconds() / peakRateHalfLife.Seconds())
	w.peakRate = max(w.peakRate*decay, float64(current.byteCount)/elapsed.Seconds())
	// The throughput of a full link is the window divided by the round trip, so this factor meets the target.
	factor := min(max((current.base+targetDelay).Seconds()/roundTrip.Seconds(), 0.5), 2)
	if factor < 1 || current.isLimiting && current.byteCount >= w.getBatchBytes()/2 {
		floor := min(int(w.peakRate*targetDelay.Seconds()), w.limitBytes)
		w.limitBytes = min(max(int(float64(w.limitBytes)*factor), floor, minWindowBytes), maxWindowBytes)
	}
	w.roundTrip, w.round = roundTrip, round{startTime: now}
}
