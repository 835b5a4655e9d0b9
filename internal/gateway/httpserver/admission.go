package httpserver

import (
	"hash/maphash"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxQueueDelay is how long a request may wait for CPU. It leaves most of the promised 50 ms to the decision.
	// A queue that has existed for less than transientDuration is a burst or a pause, and may take that long to drain.
	maxQueueDelay     = 10 * time.Millisecond
	transientDuration = 40 * time.Millisecond
	// runnablePerCore keeps every core busy while a reader wakes, and is about a millisecond of work.
	runnablePerCore = 16
	accountCount    = 256
)

// Shedder tells which requests may be refused for lack of CPU. The connection's reader calls it, so it must not block.
type Shedder interface {
	// Classify returns what the request shares the CPU by, or "" for a request that never waits. One that is not
	// refusable is served however long it has waited.
	Classify(method, path string, getHeader func(lowerCaseName string) string) (account string, isRefusable bool)
	// Refuse returns the response to a request that has waited for queueDelay.
	Refuse(path string, getHeader func(lowerCaseName string) string, queueDelay time.Duration) Refusal
}

// Refusal is a response whose body fits one frame.
type Refusal struct {
	Status         int
	NamesAndValues []string
	Body           []byte
}

// admission keeps the queue of new requests in the sockets, where the kernel's timestamps measure it, and out of
// Go's scheduler, where it would delay the goroutines that finish accepted work.
//
// Each account has an equal share of the handlers that have not reached their first wait. That includes those that
// contend for a lock. A request within its
// account's share is admitted however late it is, so shedding never leaves a core idle. Any other waits, and its
// connection with it, until it is within the share or has waited for maxQueueDelay.
type admission struct {
	seed        maphash.Seed
	maxRunnable int

	mu sync.Mutex // guards the fields below
	// runnableCounts is indexed by the account's hash. activeCount of them are positive.
	runnableCounts [accountCount]int
	activeCount    int
	drained        sync.Cond
	// Requests have exceeded their share from queueStart to queueEnd, with no gap of transientDuration.
	queueStart, queueEnd time.Time
}

func newAdmission() *admission {
	a := &admission{seed: maphash.MakeSeed(), maxRunnable: runnablePerCore * runtime.GOMAXPROCS(0)}
	a.drained.L = &a.mu
	return a
}

func (a *admission) getIndex(account string) uint64 {
	return maphash.String(a.seed, account) % accountCount
}

// admit returns nil for a request that must be refused. Otherwise its handler must call leaveQueue at least once.
func (a *admission) admit(account string, isRefusable bool, arrivalTime time.Time) (leaveQueue func()) {
	count := &a.runnableCounts[a.getIndex(account)]
	a.mu.Lock()
	defer a.mu.Unlock()
	for *count*a.activeCount >= a.maxRunnable {
		now := time.Now()
		if now.Sub(a.queueEnd) > transientDuration {
			a.queueStart = now
		}
		if a.queueEnd = now; isRefusable && now.Sub(a.queueStart) > transientDuration && now.Sub(arrivalTime) > maxQueueDelay {
			return nil
		}
		a.drained.Wait()
	}
	if *count++; *count == 1 {
		a.activeCount++
	}
	var hasLeft atomic.Bool
	return func() {
		if hasLeft.Swap(true) {
			return
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if *count--; *count == 0 {
			a.activeCount--
		}
		if *count*a.activeCount <= a.maxRunnable/2 {
			a.drained.Broadcast()
		}
	}
}

// admitLocked returns nil if it has answered the request. It releases mu while the request waits.
func (c *connection) admitLocked(request *http2.MetaHeadersFrame) (leaveQueue func()) {
	path, getRequestHeader := request.PseudoValue("path"), func(name string) string { return getHeader(request, name) }
	account, isRefusable := c.shedder.Classify(request.PseudoValue("method"), path, getRequestHeader)
	if account == "" {
		return func() {}
	}
	c.mu.Unlock()
	arrivalTime := c.timedSocket.GetArrivalTime()
	var refusal Refusal
	if leaveQueue = c.admission.admit(account, isRefusable, arrivalTime); leaveQueue == nil {
		refusal = c.shedder.Refuse(path, getRequestHeader, time.Since(arrivalTime))
	}
	c.mu.Lock()
	if leaveQueue == nil {
		c.writeRefusalLocked(request, refusal)
	}
	return leaveQueue
}

// writeRefusalLocked needs no stream. Without a window for the body, it sends the headers alone.
func (c *connection) writeRefusalLocked(request *http2.MetaHeadersFrame, refusal Refusal) {
	c.encodeField(":status", strconv.Itoa(refusal.Status))
	for index := 0; index < len(refusal.NamesAndValues); index += 2 {
		c.encodeField(refusal.NamesAndValues[index], refusal.NamesAndValues[index+1])
	}
	c.writeHeaderBlockLocked(request.StreamID)
	if int64(len(refusal.Body)) > min(c.sendWindow, c.initialSendWindow) || request.PseudoValue("method") == "HEAD" {
		refusal.Body = nil
	}
	c.sendWindow -= int64(len(refusal.Body))
	_ = c.writer.WriteData(request.StreamID, true, refusal.Body)
	// A small body is already under way.
	if length := getContentLength(request); !request.StreamEnded() && (length < 0 || length > frameBytes) {
		_ = c.writer.WriteRSTStream(request.StreamID, http2.ErrCodeNo)
	}
	c.startFlushLocked()
}
