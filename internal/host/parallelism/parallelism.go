// Package parallelism sizes the Go scheduler to the load of a process that mostly passes messages.
//
// While a processor is idle, the runtime wakes a thread for every goroutine that becomes runnable.
// A page fault crosses about ten goroutines, and those wake-ups cost more than their work, most of all
// in a virtual machine. With no more processors than the load needs, one thread runs the whole chain.
// journal/fault-path.md has the measurements.
package parallelism

import (
	"context"
	"math"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// targetUtilization leaves room for queueing, and lets a saturated process grow quickly.
	targetUtilization = 0.5
	// minBoostCount keeps a processor idle beside bulk transfers on a small machine. While none is idle, the
	// runtime may not poll the network or the FUSE device for 10 ms.
	minBoostCount = 4
	// See RunForControlRoles.
	minControlCount                    = 3
	controlStartDelay, controlInterval = 5 * time.Second, 100 * time.Millisecond
	// The monitor's slack bounds how late the runtime takes a processor from a blocked system call. That stops the whole
	// process only if it has one. See journal/checkout-wake-ups.md.
	ShortMonitorSlack, LongMonitorSlack = 200 * time.Microsecond, time.Millisecond
)

// Controller sets GOMAXPROCS. It is safe for concurrent use, and a nil Controller does nothing.
type Controller struct {
	minProcessors, maxProcessors int
	setsMonitorSlack             bool

	mutex      sync.Mutex
	boostCount int
	measuredAt time.Time
	cpuTime    time.Duration
	// monitorSlack is the last one that the controller has set.
	monitorSlack time.Duration
}

// New returns a controller that never exceeds the present GOMAXPROCS, or minBoostCount if that is more. It sets the monitor's slack too.
func New() *Controller {
	return &Controller{maxProcessors: max(runtime.GOMAXPROCS(0), minBoostCount), setsMonitorSlack: true, measuredAt: time.Now(), cpuTime: getCPUTime()}
}

// RunForControlRoles sizes a process without a host until ctx ends. It has no Boost, so it keeps minControlCount processors, which
// decide the first requests of a surge while the count grows. Call it after the parts that size themselves by GOMAXPROCS have been built.
func RunForControlRoles(ctx context.Context) error {
	c := &Controller{minProcessors: minControlCount, maxProcessors: runtime.GOMAXPROCS(0), measuredAt: time.Now(), cpuTime: getCPUTime()}
	// The start may replay and verify a whole database, which is sized by GOMAXPROCS too.
	for interval := controlStartDelay; c.maxProcessors > minControlCount && clock.Sleep(ctx, interval); interval = controlInterval {
		c.Adjust()
	}
	return nil
}

// Boost makes all processors available at once, until the first Adjust after end is called.
func (c *Controller) Boost() (end func()) {
	if c == nil {
		return func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.boostCount++
	c.setProcessorsLocked(c.maxProcessors)
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.boostCount--
	}
}

// Adjust follows the CPU use since the previous call. Call it several times a second.
func (c *Controller) Adjust() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, cpuTime := time.Now(), getCPUTime()
	busyCores := float64(cpuTime-c.cpuTime) / float64(now.Sub(c.measuredAt)+1)
	c.measuredAt, c.cpuTime = now, cpuTime
	if c.boostCount == 0 {
		c.setProcessorsLocked(max(c.minProcessors, chooseProcessorCount(runtime.GOMAXPROCS(0), c.maxProcessors, busyCores)))
	}
}

func (c *Controller) setProcessorsLocked(count int) {
	runtime.GOMAXPROCS(count)
	slack := LongMonitorSlack
	if count == 1 {
		slack = ShortMonitorSlack
	}
	if c.setsMonitorSlack && slack != c.monitorSlack {
		c.monitorSlack = slack
		SlowMonitorThread(slack)
	}
}

// chooseProcessorCount shrinks only when the load is well below the next step, because every change
// stops the world.
func chooseProcessorCount(currentCount, maxCount int, busyCores float64) int {
	const shrinkMargin = 1.25
	needed := busyCores / targetUtilization
	return min(maxCount, max(1, int(math.Ceil(needed)), min(currentCount, int(math.Ceil(needed*shrinkMargin)))))
}

func getCPUTime() time.Duration {
	var usage unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &usage)
	return time.Duration(usage.Nano())
}

// SlowMonitorThread lets the kernel delay by slack each of the 20 µs sleeps of sysmon, the first thread that the runtime
// creates. That thread polls for as long as any goroutine runs. Failure costs only the gain.
func SlowMonitorThread(slack time.Duration) {
	if threadIDs, _ := procfile.ListNumbers("/proc/self/task"); len(threadIDs) > 1 {
		_ = os.WriteFile(procfile.Path(threadIDs[1], "timerslack_ns"), strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
	}
}
