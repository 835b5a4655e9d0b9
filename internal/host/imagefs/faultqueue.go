package imagefs

import (
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// A handler that reads much of a version ends sooner by its fill than by its faults. While no CPU is free, those faults take the
// time that the fill needs, and all such handlers become runnable together at its end, ahead of every start. A fault on a range
// that an awaited fill has yet to install therefore waits for a free CPU, the oldest invocation's first. See journal/fault-queue.md.
const (
	// minQueuedLoadCount exceeds the loads of a start, which must not wait.
	minQueuedLoadCount = 32
	// Each poll releases one fault if a CPU is free, and every forcedReleasePeriod-th does so anyway.
	faultPollInterval   = 3 * time.Millisecond
	forcedReleasePeriod = 16
	// A fill that outlasts maxQueuedAge probably lacks bandwidth and not CPU time, so the faults of an older invocation do not wait.
	maxQueuedAge = 5 * time.Second
)

// faultQueue is safe for concurrent use. A queued fault keeps its page locked, so nothing may store its range.
type faultQueue struct {
	countFreeCPUs func() int
	sleep         func(time.Duration)
	maxAge        time.Duration

	mutex sync.Mutex
	// faults is ordered by invokedAt, and has at most one for each range.
	faults    []*queuedFault
	isPolling bool
	fills     map[*Volume]awaitedFill
}

type awaitedFill struct {
	// unstored has the ranges that nothing has begun to store.
	unstored map[manifest.Page]struct{}
	// exemptUserID is the first that would have waited, or zero. One handler's faults take little, and it may end before the fill.
	exemptUserID uint32
}

type queuedFault struct {
	volume    *Volume
	start     manifest.Page
	invokedAt time.Time
	released  chan struct{}
}

// beginFill lets the faults on ranges wait, until end is called. Those that wait by then stay in the queue.
func (q *faultQueue) beginFill(v *Volume, ranges []manifest.Range) (end func()) {
	starts := make(map[manifest.Page]struct{}, len(ranges))
	for _, current := range ranges {
		starts[current.Start] = struct{}{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fills[v] = awaitedFill{unstored: starts}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.fills, v)
	}
}

// enqueue returns nil if the fault of userID on page may be served at once, and otherwise a channel that is closed then.
func (q *faultQueue) enqueue(v *Volume, userID uint32, page manifest.Page) <-chan struct{} {
	start := v.manifest.GetRangeStart(page)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fill := q.fills[v]
	if _, isUnstored := fill.unstored[start]; !isUnstored || userID == fill.exemptUserID || q.findLocked(v, start) >= 0 {
		return nil
	}
	invokedAt, loadCount := v.stalls.getInvocation(userID)
	if loadCount < minQueuedLoadCount || time.Since(invokedAt) >= q.maxAge || q.countFreeCPUs() > 0 {
		return nil
	}
	if fill.exemptUserID == 0 {
		q.fills[v] = awaitedFill{fill.unstored, userID}
		return nil
	}
	fault := &queuedFault{volume: v, start: start, invokedAt: invokedAt, released: make(chan struct{})}
	index, _ := slices.BinarySearchFunc(q.faults, invokedAt, func(other *queuedFault, at time.Time) int { return other.invokedAt.Compare(at) })
	if q.faults = slices.Insert(q.faults, index, fault); !q.isPolling {
		q.isPolling = true
		go q.pollCPUs()
	}
	v.fileSystem.metrics.queuedFaults.Inc()
	return fault.released
}

func (q *faultQueue) findLocked(v *Volume, start manifest.Page) int {
	return slices.IndexFunc(q.faults, func(fault *queuedFault) bool { return fault.volume == v && fault.start == start })
}

func (q *faultQueue) releaseLocked(index int) {
	close(q.faults[index].released)
	q.faults = slices.Delete(q.faults, index, index+1)
}

// pollCPUs runs until the queue is empty.
func (q *faultQueue) pollCPUs() {
	for pollCount, isPolling := 1, true; isPolling; pollCount++ {
		q.sleep(faultPollInterval)
		isDue := pollCount%forcedReleasePeriod == 0 || q.countFreeCPUs() > 0
		q.mutex.Lock()
		if isDue && len(q.faults) > 0 {
			q.releaseLocked(0)
		}
		isPolling = len(q.faults) > 0
		q.isPolling = isPolling
		q.mutex.Unlock()
	}
}

// tryBeginStore must precede an installer's store of the range at start, and fails if a fault on it waits.
func (q *faultQueue) tryBeginStore(v *Volume, start manifest.Page) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.fills[v].unstored, start)
	return q.findLocked(v, start) < 0
}

// beginStore must precede a notifier's store of pageCount pages from first onwards. It releases the faults that wait for them.
func (q *faultQueue) beginStore(v *Volume, first manifest.Page, pageCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for start := v.manifest.GetRangeStart(first); start.Index < first.Index+uint32(pageCount); start = v.advanceRange(start, 1) {
		delete(q.fills[v].unstored, start)
		if index := q.findLocked(v, start); index >= 0 {
			q.releaseLocked(index)
		}
	}
}

// enqueueRequest is faultQueue.enqueue for any request.
func (f *FileSystem) enqueueRequest(r request) <-chan struct{} {
	volume := f.findVolume(r.getInode())
	if volume == nil || r.getOpcode() != opcodeRead {
		return nil
	}
	return f.faults.enqueue(volume, r.getUserID(), manifest.Page{Node: manifest.NodeID(r.getInode()), Index: uint32(r.getReadOffset() / manifest.PageSize)})
}
