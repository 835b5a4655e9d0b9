package versions

import (
	"container/list"
	"sync"
	"time"
)

// The launch queue is congested while it has minCongestedCount restores and the oldest has waited
// maxLaunchDelay, half of the time promised for a start.
const (
	minCongestedCount = 4
	maxLaunchDelay    = 150 * time.Millisecond
)

// launchQueue tracks the restores that have their version and wait only for CPU.
type launchQueue struct {
	mutex sync.Mutex
	// startTimes holds a time.Time for each restore, oldest first.
	startTimes list.List
}

func (q *launchQueue) add() (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	element := q.startTimes.PushBack(time.Now())
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.startTimes.Remove(element)
	}
}

func (q *launchQueue) isCongested() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.startTimes.Len() >= minCongestedCount && time.Since(q.startTimes.Front().Value.(time.Time)) > maxLaunchDelay
}
