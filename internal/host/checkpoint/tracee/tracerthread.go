package tracee

import (
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

// supervisorsPerThread balances two linear costs of each event: the kernel visits every waiting thread
// of this process, and waitid visits every tracee of its caller.
const supervisorsPerThread = 32

// tracerThread is an OS thread that traces the processes of several Supervisors. It never waits for a
// particular tracee.
type tracerThread struct {
	supervisorCount int // guarded by tracerThreads.mu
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
	mu  sync.Mutex
	all []*tracerThread
}

func acquireTracerThread() *tracerThread {
	tracerThreads.mu.Lock()
	defer tracerThreads.mu.Unlock()
	index := slices.IndexFunc(tracerThreads.all, func(t *tracerThread) bool { return t.supervisorCount < supervisorsPerThread })
	if index < 0 {
		created := &tracerThread{hasCalls: make(chan struct{}, 1), byThreadID: map[int]*Supervisor{}, byUserID: map[uint32]*Supervisor{}}
		go func() { _ = osthread.RunDisposable(created.serve) }()
		index, tracerThreads.all = len(tracerThreads.all), append(tracerThreads.all, created)
	}
	tracerThreads.all[index].supervisorCount++
	return tracerThreads.all[index]
}

func (t *tracerThread) release() {
	tracerThreads.mu.Lock()
	defer tracerThreads.mu.Unlock()
	t.supervisorCount--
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
		if eventCount, hasTracees := t.serveEvents(); !hasTracees {
			<-t.hasCalls
		} else if eventCount == 0 {
			t.waiter.wait(threadID)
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
func (t *tracerThread) serveEvents() (eventCount int, hasTracees bool) {
	var stops []Stop
	for ; ; eventCount++ {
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
	return eventCount, hasTracees
}

// findSupervisor identifies a new thread by its user, because it may stop before its creator reports it.
func (t *tracerThread) findSupervisor(tid int) *Supervisor {
	owner := t.byThreadID[tid]
	if owner == nil {
		if owner = t.byUserID[ReadUserID(tid)]; owner != nil {
			owner.addThread(tid)
		}
	}
	return owner
}
