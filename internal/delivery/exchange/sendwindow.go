package exchange

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
)

// sendWindow admits a server's bulk messages, as fast as its link carries them. They go in order of
// arrival, except that those with only fill replies go last.
//
// The link is first in, first out, so a frame from any reader acknowledges all messages that were sent,
// to any reader, before the one that it echoes. Few messages need an acknowledgement of their own, and a
// dead reader holds nothing up.
type sendWindow struct {
	mu sync.Mutex
	window
	leases  []*sendLease // oldest first
	waiters []sendWaiter
	timer   *time.Timer
	// unmarkedBytes were sent after the last message that asked for an acknowledgement.
	unmarkedBytes int
}

// sendLease is the share of the window of one message.
type sendLease struct {
	startTime time.Time
	sendTime  time.Time // zero while the message is being loaded
	byteCount int
}

type sendWaiter struct {
	// isUrgent may become true during the wait.
	isUrgent *atomic.Bool
	granted  chan *sendLease
}

// acquire waits for room, and returns a lease of the size that the message should have.
func (w *sendWindow) acquire(isUrgent *atomic.Bool) *sendLease {
	granted := make(chan *sendLease, 1)
	w.mu.Lock()
	w.waiters = append(w.waiters, sendWaiter{isUrgent, granted})
	w.admitLocked(time.Now())
	w.mu.Unlock()
	return <-granted
}

// commit records a message that is about to be sent, and reports whether it needs an acknowledgement.
func (w *sendWindow) commit(lease *sendLease, byteCount int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	lease.sendTime, lease.byteCount = time.Now(), byteCount
	w.unmarkedBytes += byteCount
	usedBytes, _ := w.sumLeasesLocked(lease.sendTime)
	w.admitLocked(lease.sendTime)
	// While half of the window is free, the readers' next requests are acknowledgements enough.
	if usedBytes < w.limitBytes/2 {
		return false
	}
	w.round.isLimiting = true
	if w.unmarkedBytes < w.getBatchBytes() {
		return false
	}
	w.unmarkedBytes = 0
	return true
}

// acknowledge releases the messages that were sent until sample.SendTime.
func (w *sendWindow) acknowledge(sample transport.RoundTrip) {
	w.mu.Lock()
	defer w.mu.Unlock()
	byteCount := 0
	w.leases = slices.DeleteFunc(w.leases, func(lease *sendLease) bool {
		isAcknowledged := !lease.sendTime.IsZero() && !lease.sendTime.After(sample.SendTime)
		if isAcknowledged {
			byteCount += lease.byteCount
		}
		return isAcknowledged
	})
	if byteCount > 0 {
		now := time.Now()
		w.observeDelivery(now, byteCount, sample)
		w.admitLocked(now)
	}
}

// sumLeasesLocked returns the bytes of the leases that have not expired, and when the first of them expires.
// An expired lease is kept, because a late acknowledgement measures a long queue.
func (w *sendWindow) sumLeasesLocked(now time.Time) (usedBytes int, expiryTime time.Time) {
	w.leases = slices.DeleteFunc(w.leases, func(lease *sendLease) bool { return now.Sub(lease.startTime) >= maxSilence })
	leaseDuration := w.getLeaseDuration()
	expiryTime = now.Add(leaseDuration)
	for _, lease := range slices.Backward(w.leases) {
		if now.Sub(lease.startTime) >= leaseDuration {
			break
		}
		usedBytes, expiryTime = usedBytes+lease.byteCount, lease.startTime.Add(leaseDuration)
	}
	return usedBytes, expiryTime
}

func (w *sendWindow) admitLocked(now time.Time) {
	usedBytes, expiryTime := w.sumLeasesLocked(now)
	for len(w.waiters) > 0 && usedBytes < w.limitBytes {
		index := slices.IndexFunc(w.waiters, func(waiter sendWaiter) bool { return waiter.isUrgent.Load() })
		share := (w.limitBytes - usedBytes) / len(w.waiters)
		lease := &sendLease{startTime: now, byteCount: min(max(share, w.getBatchBytes()), maxBatchBytes)}
		if index < 0 {
			index, lease.byteCount = 0, w.getFillBatchBytes()
		}
		w.leases = append(w.leases, lease)
		usedBytes += lease.byteCount
		w.waiters[index].granted <- lease
		w.waiters = slices.Delete(w.waiters, index, index+1)
	}
	if len(w.waiters) > 0 {
		resetTimer(&w.timer, expiryTime.Sub(now), w.expireLeases)
	}
}

func (w *sendWindow) expireLeases() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.admitLocked(time.Now())
}

// resetTimer creates *timer if it is nil.
func resetTimer(timer **time.Timer, delay time.Duration, expire func()) {
	if *timer == nil {
		*timer = time.AfterFunc(delay, expire)
	} else {
		(*timer).Reset(delay)
	}
}
