// Package memory divides a host's memory among its sandboxes, by what their functions are measured to use.
//
// Sandboxes share most of their pages, so the sum of their limits says little. The budget samples them instead,
// and keeps one estimate for each function, which later versions inherit. A function is in one of two states:
//
//	unmeasured -> (a run ends, a running sandbox stops growing, or a scheduler passes on an estimate) -> measured
//
// While it is unmeasured, its runs start only as far as their whole limits fit, and the others wait in their
// slots. That takes a few samples. The first run of a function never waits, so every function gets measured.
package memory

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/wire"
)

// Sandbox is what the budget samples.
type Sandbox interface {
	// GetPrivateBytes returns the memory that the sandbox's exit would free.
	GetPrivateBytes() int64
	// IsRunnable reports whether any thread is running or waiting for a CPU.
	IsRunnable() bool
	// StallTime returns the total time for which it has waited for pages.
	StallTime() time.Duration
	// SetMemoryShare names the fraction of the capacity within which the sandbox should not be killed for lack of memory.
	SetMemoryShare(share float64)
}

// Config configures a Budget. No callback is called with the budget locked.
type Config struct {
	// TemporaryBytes is the memory that a sandbox's /tmp can take in addition to its limit.
	TemporaryBytes int64
	// GetCapacity returns the memory that sandboxes may use in all, given what they use now.
	GetCapacity func(usedBytes int64) int64
	// EvictIdle kills up to count idle sandboxes.
	EvictIdle func(count int)
	// OnEstimate is called when a function's estimate is new or has changed noticeably.
	OnEstimate func(*wire.MemoryEstimate)
	// OnCapacityChange is called when the capacity has changed noticeably.
	OnCapacityChange func()
}

// Budget is safe for concurrent use.
type Budget struct {
	config Config
	// wakeup makes Run sample before its period has passed.
	wakeup chan struct{}

	mu sync.Mutex
	// changed is broadcast when a waiting run may fit.
	changed                              sync.Cond
	capacityBytes, reportedCapacityBytes int64
	functions                            map[string]*function
	// running holds the functions with a run.
	running map[*function]struct{}
	// accounts holds every open *Account, least recently sampled first.
	accounts list.List
	// isIdle is set while the next sample is idleInterval away.
	isIdle bool
}

type function struct {
	name    string
	version *wire.Version
	// temporaryBytes is Config.TemporaryBytes.
	temporaryBytes int64
	// estimateBytes is the largest sample so far while the function is unmeasured.
	estimateBytes, reportedBytes int64
	isMeasured                   bool
	accountCount, runningCount   int
	admittedBytes                int64 // the sum over its accounts
	usedAt                       time.Time
}

// getMeasuredBytes returns zero for a nil or unmeasured function.
func (f *function) getMeasuredBytes() int64 {
	if f == nil || !f.isMeasured {
		return 0
	}
	return max(1, f.estimateBytes)
}

// getRunBytes returns the memory with which a run is admitted.
func (f *function) getRunBytes() int64 {
	if !f.isMeasured {
		return int64(f.version.GetConfig().GetMemoryMb())<<20 + f.temporaryBytes
	}
	return f.getMeasuredBytes()
}

// Account is one sandbox's part of a Budget. Its runs must not overlap.
type Account struct {
	// shareMu orders the calls of SetMemoryShare. share is guarded by Budget.mu.
	shareMu sync.Mutex
	share   float64

	budget   *Budget
	function *function
	sandbox  Sandbox

	// The fields below are guarded by Budget.mu.
	element *list.Element
	// isDelivered is set from the first event on. Earlier samples say nothing about the handler.
	isRunning, isDelivered bool
	// isStale is set unless the sandbox was sampled after its last run. An idle one is frozen, and does not change.
	isStale              bool
	usedBytes, peakBytes int64
	// admittedBytes is what the run in progress was admitted with, and zero between runs.
	admittedBytes int64
	// grownAt is when peakBytes last grew, and stallAtGrowth the sandbox's StallTime then.
	grownAt       time.Time
	stallAtGrowth time.Duration
}

// New returns a budget that has measured its capacity once.
func New(config Config) *Budget {
	b := &Budget{
		config: config, wakeup: make(chan struct{}, 1), capacityBytes: config.GetCapacity(0),
		functions: map[string]*function{}, running: map[*function]struct{}{},
	}
	b.changed.L, b.reportedCapacityBytes = &b.mu, b.capacityBytes
	return b
}

func (b *Budget) getFunctionLocked(version *wire.Version) *function {
	f := b.functions[version.Function]
	if f == nil {
		f = &function{name: version.Function, temporaryBytes: b.config.TemporaryBytes}
		b.functions[f.name] = f
	}
	f.version, f.usedAt = version, time.Now()
	return f
}

// AdoptEstimate takes another host's estimate for an unmeasured function. It ignores zero.
func (b *Budget) AdoptEstimate(version *wire.Version, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f := b.getFunctionLocked(version); bytes > 0 && !f.isMeasured {
		f.isMeasured, f.estimateBytes, f.reportedBytes = true, max(bytes, f.estimateBytes), bytes
		b.changed.Broadcast()
	}
}

// ListEstimates returns those of the measured functions.
func (b *Budget) ListEstimates() (estimates []*wire.MemoryEstimate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, f := range b.functions {
		if f.isMeasured {
			estimates = append(estimates, &wire.MemoryEstimate{Function: name, Bytes: uint64(f.getMeasuredBytes())})
		}
	}
	return estimates
}

// GetFreeBytes returns the capacity that remains beside the given numbers of runs. Idle sandboxes count as free.
func (b *Budget) GetFreeBytes(runCounts map[*wire.Version]int) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	freeBytes := b.capacityBytes
	for version, count := range runCounts {
		freeBytes -= int64(count) * policy.GetMemoryCharge(version, b.functions[version.Function].getMeasuredBytes())
	}
	return max(0, freeBytes)
}

// Open starts to sample a sandbox of version. The caller must Close the account.
func (b *Budget) Open(version *wire.Version, sandbox Sandbox) *Account {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := &Account{budget: b, function: b.getFunctionLocked(version), sandbox: sandbox, isStale: true}
	a.function.accountCount++
	a.element = b.accounts.PushBack(a)
	return a
}

// Close follows the sandbox's exit.
func (a *Account) Close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.budget.accounts.Remove(a.element)
	a.function.accountCount--
	a.function.usedAt = time.Now()
}

// BeginRun waits until the run fits. If it returns nil, the caller must call EndRun.
func (a *Account) BeginRun(ctx context.Context) error {
	defer a.applyShare()
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasRoomLocked(a.function) {
		defer context.AfterFunc(ctx, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.changed.Broadcast()
		})()
	}
	for !b.hasRoomLocked(a.function) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		b.changed.Wait()
	}
	a.isRunning, a.isStale, b.running[a.function] = true, true, struct{}{}
	a.admittedBytes = a.function.getRunBytes()
	a.function.admittedBytes += a.admittedBytes
	a.share = float64(a.admittedBytes) / float64(max(1, b.capacityBytes)) // until the next updateShares
	// A run that needs a noticeable part of the capacity may need it before the next periodic sample.
	if a.function.runningCount++; b.isIdle || !a.function.isMeasured || a.function.estimateBytes-a.usedBytes > b.capacityBytes/noticeableDivisor {
		b.requestSample()
	}
	return nil
}

func (b *Budget) hasRoomLocked(f *function) bool {
	if f.runningCount == 0 {
		return true
	}
	return int64(f.runningCount+1)*f.getRunBytes() <= b.capacityBytes-b.sumRunningBytesLocked(f)
}

// sumRunningBytesLocked leaves out one function, which may be nil.
func (b *Budget) sumRunningBytesLocked(excluded *function) (bytes int64) {
	for f := range b.running {
		if f != excluded {
			bytes += int64(f.runningCount) * policy.GetMemoryCharge(f.version, f.getMeasuredBytes())
		}
	}
	return bytes
}

// MarkDelivered records that the handler has its event.
func (a *Account) MarkDelivered() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.isDelivered, a.grownAt = true, time.Now()
}

// EndRun gives the run's memory to a waiting one. The sandbox keeps its share until the next sample, so the next run rarely changes it.
func (a *Account) EndRun() {
	b := a.budget
	b.mu.Lock()
	a.function.admittedBytes -= a.admittedBytes
	a.isRunning, a.admittedBytes = false, 0
	if a.function.runningCount--; a.function.runningCount == 0 {
		delete(b.running, a.function)
	}
	needsSample := a.isDelivered && !a.function.isMeasured
	b.changed.Broadcast()
	b.mu.Unlock()
	if needsSample {
		a.takeSample()
	}
}
