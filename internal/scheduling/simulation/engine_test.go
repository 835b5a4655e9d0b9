package simulation

import (
	"container/heap"
	"time"
)

// networkDelay is one way.
const networkDelay = 500 * time.Microsecond

// engine runs events in time order, and simultaneous ones in the order in which they were scheduled.
type engine struct {
	elapsed      time.Duration
	events       eventHeap
	lastSequence int
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

func (e *engine) getTime() time.Time { return time.Unix(0, 0).Add(e.elapsed) }

func (e *engine) schedule(delay time.Duration, run func()) {
	e.lastSequence++
	heap.Push(&e.events, event{at: e.elapsed + delay, sequence: e.lastSequence, run: run})
}

func (e *engine) runUntil(end time.Duration) {
	for len(e.events) > 0 && e.events[0].at <= end {
		next := heap.Pop(&e.events).(event)
		e.elapsed = next.at
		next.run()
	}
	e.elapsed = end
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
