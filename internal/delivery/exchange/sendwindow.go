package exchange

import (
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
)

// With more than maxFewWaiterCount readers waiting, the window is at least bytesPerWaiter for each further one. The queues on their own
// links can shrink it to one message, and each slow reader in turn would then stop all others. See journal/cold-searches.md.
const maxFewWaiterCount, bytesPerWaiter = 16, 16 << 10

// sendWindow admits a server's bulk messages, as fast as its link carries them. They go by Priority, and
// then in order of arrival. A message waits for no acknowledgement of one that goes after it.
//
// The link is first in, first out, so a frame from any reader acknowledges all messages that were sent,
// to any reader, before the one that it echoes. Few messages need an acknowledgement of their own, and a
// dead reader holds nothing up.
type sendWindow struct {
	mu sync.Mutex
	window
	reservations []*sendReservation // oldest first
	waiters      []sendWaiter
	timer        *time.Timer
	// unmarkedBytes were sent after the last message that asked for an acknowledgement.
	unmarkedBytes int
}

// sendReservation is the share of the window of one message.
type sendReservation struct {
	startTime time.Time
	sendTime  time.Time // zero while the message is being loaded
	byteCount int
	priority  Priority
	isUrgent  bool
}

func (r *sendReservation) addTo(usedBytes *[priorityCount]int) {
	for priority := r.priority; priority < priorityCount; priority++ {
		usedBytes[priority] += r.byteCount
	}
}

type sendWaiter struct {
	// priority may change during the wait.
	priority *atomicPriority
	granted  chan *sendReservation
}

// acquire waits for room, and returns a reservation of the size that the message should have.
func (w *sendWindow) acquire(priority *atomicPriority) *sendReservation {
	granted := make(chan *sendReservation, 1)
	w.mu.Lock()
	w.waiters = append(w.waiters, sendWaiter{priority, granted})
	w.admitLocked(time.Now())
	w.mu.Unlock()
	return <-granted
}

// commit records a message that is about to be sent, and reports whether it needs an acknowledgement.
func (w *sendWindow) commit(reservation *sendReservation, byteCount int, isUrgent bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	reservation.sendTime, reservation.byteCount, reservation.isUrgent = time.Now(), byteCount, isUrgent
	w.unmarkedBytes += byteCount
	usedBytes, _ := w.sumReservationsLocked(reservation.sendTime)
	w.admitLocked(reservation.sendTime)
	// While half of the window is free, the readers' next requests are acknowledgements enough.
	if usedBytes[PriorityBackground] < w.limitBytes/2 {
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
	w.reservations = slices.DeleteFunc(w.reservations, func(reservation *sendReservation) bool {
		isAcknowledged := !reservation.sendTime.IsZero() && !reservation.sendTime.After(sample.SendTime)
		if isAcknowledged {
			byteCount, w.round.isUrgent = byteCount+reservation.byteCount, w.round.isUrgent || reservation.isUrgent
		}
		return isAcknowledged
	})
	if byteCount > 0 {
		now := time.Now()
		w.observeDelivery(now, byteCount, sample)
		w.admitLocked(now)
	}
}

// sumReservationsLocked returns the bytes of the unexpired reservations that each priority waits for, and when the first one expires.
// An expired reservation is kept, because a late acknowledgement measures a long queue.
func (w *sendWindow) sumReservationsLocked(now time.Time) (usedBytes [priorityCount]int, expiryTime time.Time) {
	w.reservations = slices.DeleteFunc(w.reservations, func(reservation *sendReservation) bool { return now.Sub(reservation.startTime) >= maxSilence })
	reservationDuration := w.getReservationDuration()
	expiryTime = now.Add(reservationDuration)
	for _, reservation := range slices.Backward(w.reservations) {
		if now.Sub(reservation.startTime) >= reservationDuration {
			break
		}
		reservation.addTo(&usedBytes)
		expiryTime = reservation.startTime.Add(reservationDuration)
	}
	return usedBytes, expiryTime
}

func (w *sendWindow) admitLocked(now time.Time) {
	usedBytes, expiryTime := w.sumReservationsLocked(now)
	limitBytes := max(w.limitBytes, min((len(w.waiters)-maxFewWaiterCount)*bytesPerWaiter, maxWindowBytes))
	for priority := range priorityCount {
		for usedBytes[priority] < limitBytes {
			index := slices.IndexFunc(w.waiters, func(waiter sendWaiter) bool { return waiter.priority.load() <= priority })
			if index < 0 {
				break
			}
			reservation := &sendReservation{startTime: now, priority: priority, byteCount: w.getFillBatchBytes(priority)}
			if priority == PriorityAwaited {
				share := (limitBytes - usedBytes[priority]) / len(w.waiters)
				reservation.byteCount = min(max(share, w.getBatchBytes()), maxBatchBytes)
			}
			w.reservations = append(w.reservations, reservation)
			reservation.addTo(&usedBytes)
			w.waiters[index].granted <- reservation
			w.waiters = slices.Delete(w.waiters, index, index+1)
		}
	}
	if len(w.waiters) > 0 {
		resetTimer(&w.timer, expiryTime.Sub(now), w.expireReservations)
	}
}

func (w *sendWindow) expireReservations() {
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
