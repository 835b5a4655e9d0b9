package tracee

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

const (
	// supervisorsPerThread balances two linear costs of each event: the kernel visits every waiting thread
	// of this process, and waitid visits every tracee of its caller.
	supervisorsPerThread = 32

	minWakeRetryDelay = time.Millisecond
	maxWakeRetryDelay = 100 * time.Millisecond
)

// tracerThread is an OS thread that traces the processes of several Supervisors. It never waits for a
// particular tracee.
type tracerThread struct {
	supervisorCount int // guarded by tracerThreads.mu
	hasCalls        chan struct{}

	mu         sync.Mutex
	calls      []func()
	waitingID  int // the thread's ID from just before waitid until just after it, and otherwise 0
	retryTimer *time.Timer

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
	defer t.mu.Unlock()
	if t.calls = append(t.calls, call); len(t.calls) == 1 {
		t.interruptWaitLocked(minWakeRetryDelay)
	}
	select {
	case t.hasCalls <- struct{}{}:
	default:
	}
}

// interruptWaitLocked repeats the signal, because one that arrives just before waitid does not interrupt it.
func (t *tracerThread) interruptWaitLocked(retryDelay time.Duration) {
	if t.waitingID == 0 || len(t.calls) == 0 {
		return
	}
	_ = unix.Tgkill(os.Getpid(), t.waitingID, wakeSignal)
	t.retryTimer = time.AfterFunc(retryDelay, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.interruptWaitLocked(min(2*retryDelay, maxWakeRetryDelay))
	})
}

// takeCalls is followed by waitid in thread waitingID if it returns no call and that is not 0.
func (t *tracerThread) takeCalls(waitingID int) (calls []func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.retryTimer != nil {
		t.retryTimer.Stop()
	}
	if calls, t.calls, t.retryTimer, t.waitingID = t.calls, nil, nil, 0; len(calls) == 0 {
		t.waitingID = waitingID
	}
	return calls
}

func (t *tracerThread) serve() error {
	for threadID := unix.Gettid(); ; {
		waitingID := 0
		eventCount, hasTracees := t.serveEvents()
		if eventCount == 0 && hasTracees {
			waitingID = threadID
		}
		calls := t.takeCalls(waitingID)
		if len(calls) == 0 && waitingID != 0 {
			waitForEvent(new(childInfo))
			calls = t.takeCalls(0)
		} else if len(calls) == 0 && !hasTracees {
			<-t.hasCalls
		}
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
