package versions

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// maxStartCount bounds the queue while it is not congested.
	maxStartCount = 512
	// minCongestedStartCount bounds a congested queue on a machine with fewer cores than that.
	minCongestedStartCount = 4

	slowStartTime = 50 * time.Millisecond
	// checkInterval is how long every start must have been slow, and how often the CPU is then checked.
	checkInterval    = 200 * time.Millisecond
	congestionPeriod = time.Second
)

// startQueue bounds the new sandboxes that have their image but whose handler has no event yet. As in
// CoDel, it tells a spike, which drains by itself, from a standing queue, in which no start is fast
// and which only refusals can shorten. A standing queue on a saturated CPU is limited to one start a
// core. It is safe for concurrent use.
type startQueue struct {
	// isCPUSaturated rules out starts that are slow because an after-restore hook waits for I/O.
	isCPUSaturated func() bool
	congestedLimit int

	mutex sync.Mutex
	count int
	// slowSince is when the present series of slow starts began, or zero.
	slowSince                 time.Time
	checkedAt, congestedUntil time.Time
}

func newStartQueue() *startQueue {
	return &startQueue{isCPUSaturated: hasMoreRunnableThreadsThanCores, congestedLimit: max(minCongestedStartCount, runtime.NumCPU())}
}

func hasMoreRunnableThreadsThanCores() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	return err == nil && stat.ProcessesRunning > uint64(runtime.NumCPU())
}

// addCount changes the number of waiting starts.
func (q *startQueue) addCount(change int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.count += change
}

// recordStart records a start that is still counted. Its duration must exclude the time spent waiting
// for pages, because a cold version is no reason to refuse.
func (q *startQueue) recordStart(duration time.Duration, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if duration <= slowStartTime {
		q.slowSince = time.Time{}
	} else if q.slowSince.IsZero() {
		q.slowSince = now
	}
	isStanding := !q.slowSince.IsZero() && now.Sub(q.slowSince) >= checkInterval
	// The limit makes starts fast again, so a queue that still fills half of it is evidence too.
	isThrottled := now.Before(q.congestedUntil) && 2*q.count > q.congestedLimit
	if (isStanding || isThrottled) && now.Sub(q.checkedAt) >= checkInterval {
		q.checkedAt = now
		if q.isCPUSaturated() {
			q.congestedUntil = now.Add(congestionPeriod)
		}
	}
}

func (q *startQueue) isFull(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.count >= maxStartCount || q.count >= q.congestedLimit && now.Before(q.congestedUntil)
}
