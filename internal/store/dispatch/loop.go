package dispatch

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/transport"
)

// loop is the one goroutine that runs the coordinators of a store. Other goroutines post tasks to it.
//
// A round runs everything that has gathered since the last one: first the tasks that advance accepted work, then
// the new arrivals, then endRound, which hands each Raft group one batch. Each stream is written once at the end.
// No task may block. Only post and postArrival may be called from outside the loop.
type loop struct {
	wakeup chan struct{}

	mu              sync.Mutex // guards the two queues
	tasks, arrivals []func()

	// now is when the current tasks were taken.
	now      time.Time
	deferred []func()
	timers   timerHeap
	// unflushed holds the streams with messages that must not wait for a later round.
	unflushed map[*transport.Stream]struct{}
}

func newLoop() *loop {
	return &loop{wakeup: make(chan struct{}, 1), unflushed: map[*transport.Stream]struct{}{}}
}

func (l *loop) post(task func())        { l.enqueue(&l.tasks, task) }
func (l *loop) postArrival(task func()) { l.enqueue(&l.arrivals, task) }

func (l *loop) enqueue(queue *[]func(), task func()) {
	l.mu.Lock()
	*queue = append(*queue, task)
	l.mu.Unlock()
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// runSoon runs task in this round, after the current one.
func (l *loop) runSoon(task func()) { l.deferred = append(l.deferred, task) }

func (l *loop) run(ctx context.Context, endRound func()) {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case <-l.wakeup:
		case <-alarm.C:
		case <-ctx.Done():
			return
		}
		l.runQueue(&l.tasks)
		l.runTimers()
		l.runQueue(&l.arrivals)
		// A placer answers an arrival from its credits by posting a task.
		l.runQueue(&l.tasks)
		endRound()
		for stream := range l.unflushed {
			stream.Flush()
		}
		clear(l.unflushed)
		if next := l.getNextTimer(); next != nil {
			alarm.Reset(time.Until(next.dueTime))
		}
	}
}

func (l *loop) runQueue(queue *[]func()) {
	l.mu.Lock()
	tasks := *queue
	*queue = nil
	l.mu.Unlock()
	l.now = time.Now()
	for _, task := range tasks {
		l.runTask(task)
	}
}

func (l *loop) runTask(task func()) {
	task()
	for index := 0; index < len(l.deferred); index++ {
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
}

// send queues message for the end of the round.
func (l *loop) send(stream *transport.Stream, message proto.Message) {
	stream.SendDeferred(message)
	l.unflushed[stream] = struct{}{}
}

// timer costs no runtime timer. A stopped one has no expire, and stays in the heap until it is the earliest.
type timer struct {
	dueTime time.Time
	expire  func()
}

func (t *timer) stop() (wasPending bool) {
	wasPending, t.expire = t.expire != nil, nil
	return wasPending
}

func (l *loop) startTimer(delay time.Duration, expire func()) *timer {
	t := &timer{dueTime: l.now.Add(delay), expire: expire}
	heap.Push(&l.timers, t)
	return t
}

func (l *loop) getNextTimer() *timer {
	for ; len(l.timers) > 0; heap.Pop(&l.timers) {
		if l.timers[0].expire != nil {
			return l.timers[0]
		}
	}
	return nil
}

// runTimers leaves a timer that is started now to a later round, even one without a delay.
func (l *loop) runTimers() {
	for next := l.getNextTimer(); next != nil && next.dueTime.Before(l.now); next = l.getNextTimer() {
		expire := next.expire
		next.stop()
		l.runTask(expire)
	}
}

type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(value any)    { *h = append(*h, value.(*timer)) }
func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
