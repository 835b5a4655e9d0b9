package versions

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxStartCount bounds the queue while the CPU is not saturated.
	maxStartCount = 512
	// minCongestedCount keeps a few slow starts on a busy machine from causing refusals.
	minCongestedCount = 8
	// promisedStartTime is the delay at which the queue begins to be limited.
	promisedStartTime = 300 * time.Millisecond
	// targetStartTime leaves most of that for the delays before the restore and inside the runtime.
	targetStartTime = 75 * time.Millisecond
	// probeInterval is how long starts that never end, such as one in a hook that hangs, keep out all others.
	probeInterval = time.Second
)

// startQueue bounds the new sandboxes whose handler has no event yet. While
// the CPU is saturated, the bound follows Little's law: it is the number of starts that the host can
// finish within targetStartTime, and at least one. Otherwise a slow start is waiting for the network
// or for a hook, which refusals would not shorten. It is safe for concurrent use.
type startQueue struct {
	// onCapacityChange is called, with no lock held, when a call changes the result of getCapacity.
	onCapacityChange func()

	mutex sync.Mutex
	// entryTimes holds the time.Time at which each counted start entered, oldest first.
	entryTimes     list.List
	limit          int
	isCPUSaturated bool
	enteredAt      time.Time
}

func newStartQueue(onCapacityChange func()) *startQueue {
	return &startQueue{onCapacityChange: onCapacityChange, limit: maxStartCount}
}

func (q *startQueue) update(now time.Time, change func()) {
	q.mutex.Lock()
	oldCount, wasLimited := q.getCapacityLocked(now)
	change()
	count, isLimited := q.getCapacityLocked(now)
	q.mutex.Unlock()
	if count != oldCount || isLimited != wasLimited {
		q.onCapacityChange()
	}
}

// enter counts a start until the result is passed to leave.
func (q *startQueue) enter(now time.Time) (position *list.Element) {
	q.update(now, func() { position, q.enteredAt = q.entryTimes.PushBack(now), now })
	return position
}

// leave may be repeated.
func (q *startQueue) leave(position *list.Element, now time.Time) {
	q.update(now, func() { q.entryTimes.Remove(position) })
}

// estimateLimitLocked returns the count at which starts that now take duration would meet the target.
func (q *startQueue) estimateLimitLocked(duration time.Duration) int {
	return max(1, int(time.Duration(q.entryTimes.Len())*targetStartTime/max(duration, 1)))
}

// reduceLimitLocked begins to limit the queue only once it is long and takes promisedStartTime.
func (q *startQueue) reduceLimitLocked(duration time.Duration) {
	if q.limit < maxStartCount || q.entryTimes.Len() >= minCongestedCount && duration >= promisedStartTime {
		q.limit = min(q.limit, q.estimateLimitLocked(duration))
	}
}

// recordStart adjusts the limit for a start that is still counted.
func (q *startQueue) recordStart(duration time.Duration, now time.Time) {
	q.update(now, func() {
		if q.isCPUSaturated && duration > targetStartTime {
			q.reduceLimitLocked(duration)
		} else if q.estimateLimitLocked(duration) > q.limit {
			q.limit = min(q.limit+1, maxStartCount)
		}
	})
}

// setCPUSaturated quadruples the limit each time that it is called with false. With true, it judges the
// starts that are still waiting, because a host that is far behind finishes none for a long time.
func (q *startQueue) setCPUSaturated(isSaturated bool, now time.Time) {
	q.update(now, func() {
		if q.isCPUSaturated = isSaturated; !isSaturated {
			q.limit = min(4*q.limit, maxStartCount)
		} else if age := q.getMedianAgeLocked(now); age > targetStartTime {
			q.reduceLimitLocked(age)
		}
	})
}

func (q *startQueue) getMedianAgeLocked(now time.Time) time.Duration {
	median := q.entryTimes.Front()
	if median == nil {
		return 0
	}
	for range q.entryTimes.Len() / 2 {
		median = median.Next()
	}
	return now.Sub(median.Value.(time.Time))
}

// isActive reports whether the CPU's state matters: the queue is limited, or has been used recently.
func (q *startQueue) isActive(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entryTimes.Len() > 0 || q.limit < maxStartCount || now.Sub(q.enteredAt) < probeInterval
}

func (q *startQueue) isFull(now time.Time) bool {
	count, isLimited := q.getCapacity(now)
	return isLimited && count == 0
}

func (q *startQueue) getCapacity(now time.Time) (count int, isLimited bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getCapacityLocked(now)
}

func (q *startQueue) getCapacityLocked(now time.Time) (count int, isLimited bool) {
	switch waitingCount := q.entryTimes.Len(); {
	case waitingCount >= maxStartCount:
		return 0, true
	case q.limit == maxStartCount:
		return 0, false
	case waitingCount < q.limit:
		return q.limit - waitingCount, true
	case now.Sub(q.enteredAt) >= probeInterval:
		return 1, true
	}
	return 0, true
}
