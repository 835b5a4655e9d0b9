package tracee

import (
	"math"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

const minTraceeLimit = 32

// getTraceeLimit returns the number of tracees from which a thread takes no more Supervisors. It balances two linear costs
// of each event: the kernel visits every waiting thread of this process, and waitid visits every tracee of its caller.
func getTraceeLimit(totalCount int) int {
	return max(minTraceeLimit, int(math.Sqrt(float64(totalCount))))
}

// tracerThread is an OS thread that traces the processes of several Supervisors. It never waits for a
// particular tracee.
type tracerThread struct {
	traceeCount int // as of each Supervisor's start; guarded by tracerThreads.mu
	// The thread waits for hasCalls while it has no tracee, and otherwise in waiter.
	hasCalls chan struct{}
	waiter   eventWaiter

	mu    sync.Mutex
	calls []func()

	// Only the thread itself uses the fields below.
	byThreadID map[int]*Supervisor
	byUserID   map[uint32]*Supervisor
}

// tracerThreads last as long as this process.
var tracerThreads struct {
	mu          sync.Mutex
	all         []*tracerThread
	traceeCount int
}

func acquireTracerThread(traceeCount int) *tracerThread {
	tracerThreads.mu.Lock()
	defer tracerThreads.mu.Unlock()
	tracerThreads.traceeCount += traceeCount
	limit := getTraceeLimit(tracerThreads.traceeCount)
	index := slices.IndexFunc(tracerThreads.all, func(t *tracerThread) bool { return t.traceeCount < limit })
	if index < 0 {
		created := &tracerThread{hasCalls: make(chan struct{}, 1), byThreadID: map[int]*Supervisor{}, byUserID: map[uint32]*Supervisor{}}
		go func() { _ = osthread.RunDisposable(created.serve) }()
		index, tracerThreads.all = len(tracerThreads.all), append(tracerThreads.all, created)
	}
	tracerThreads.all[index].traceeCount += traceeCount
	return tracerThreads.all[index]
}

func (t *tracerThread) release(traceeCount int) {
	tracerThreads.mu.Lock()
	defer tracerThreads.mu.Unlock()
	t.traceeCount -= traceeCount
	tracerThreads.traceeCount -= traceeCount
}

// enqueueCall makes the thread run call, after all earlier ones. It does not wait.
func (t *tracerThread) enqueueCall(call func()) {
	t.mu.Lock()
	t.calls = append(t.calls, call)
	t.mu.Unlock()
	t.waiter.wake()
	select {
	case t.hasCalls <- struct{}{}:
	default:
	}
}

func (t *tracerThread) serve() error {
	for threadID := unix.Gettid(); ; {
		if t.serveEvents() {
			t.waiter.wait(threadID)
		} else {
			<-t.hasCalls
		}
		t.mu.Lock()
		calls := t.calls
		t.calls = nil
		t.mu.Unlock()
		for _, call := range calls {
			call()
		}
	}
}

// serveEvents collects every stop before it resumes any thread. waitid always begins with the same
// tracee, so a thread that stops again at once would otherwise starve the rest.
func (t *tracerThread) serveEvents() (hasTracees bool) {
	var stops []Stop
	for {
		var info childInfo
		hasTracees = waitID(&info, unix.WNOHANG) == nil
		tid := int(info.pid)
		if tid == 0 {
			break
		}
		owner := t.findSupervisor(tid)
		switch {
		case info.code == codeTrapped:
			if stop, isStopped := consumeStop(tid); isStopped {
				stops = append(stops, stop)
			}
		case owner == nil:
			reapThread(tid)
		default:
			owner.handleExit(tid, info.code == codeKilled && syscall.Signal(info.status) == unix.SIGKILL)
		}
	}
	for _, stop := range stops {
		// A process that outlives its Supervisor stays stopped until it is killed.
		if owner := t.byThreadID[stop.Thread.ID]; owner != nil {
			owner.handleStop(stop)
		}
	}
	return hasTracees
}

// findSupervisor identifies a new thread by its user, because it may stop before its creator reports it.
func (t *tracerThread) findSupervisor(tid int) *Supervisor {
	owner := t.byThreadID[tid]
	if owner == nil {
		if owner = t.byUserID[ReadUserID(tid)]; owner != nil {
			owner.addThread(tid)
			if owner.observer.OnThreadStart != nil {
				owner.observer.OnThreadStart()
			}
		}
	}
	return owner
}
