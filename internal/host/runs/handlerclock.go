package runs

import (
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/cpuwait"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/wire"
)

// handlerClock gathers the runclock.Loss of one run from the host's meters.
type handlerClock struct {
	startedAt time.Time
	isRerun   bool
	// These return the times for which this host has kept the sandbox from running.
	getPageStall, getSuspension, getNetworkSetup func() time.Duration
	// cpuWait is started by the sandbox, which adds it to getStall.
	cpuWait cpuwait.Meter
	// caller is nil if the function may make no calls.
	caller calls.Caller
	// beforeLastWrite is nil until the run has written to the network.
	beforeLastWrite atomic.Pointer[runclock.Interval]
	// finalReport is nil until the handler has ended.
	finalReport atomic.Pointer[runclock.Report]
}

// getStall is runtimeapi.Invocation.StallTime.
func (c *handlerClock) getStall() time.Duration {
	return c.getSuspension() + c.getNetworkSetup() + min(c.getPageStall(), runclock.MaxPageLoss)
}

func (c *handlerClock) getLoss() runclock.Loss {
	loss := runclock.Loss{Pause: c.getSuspension(), Pages: c.getPageStall(), CPU: c.cpuWait.GetTotal(), Network: c.getNetworkSetup()}
	if c.caller != nil {
		loss.Calls = c.caller.GetLoss()
	}
	return loss
}

func (c *handlerClock) recordWrite() {
	c.beforeLastWrite.Store(&runclock.Interval{
		Elapsed: time.Since(c.startedAt), Pause: c.getSuspension(), Pages: c.getPageStall(), CPU: c.cpuWait.GetTotal(), Network: c.getNetworkSetup(),
	})
}

func (c *handlerClock) measureSinceLastWrite() *runclock.Interval {
	before := c.beforeLastWrite.Load()
	if before == nil {
		return nil
	}
	return &runclock.Interval{
		Elapsed: time.Since(c.startedAt) - before.Elapsed, Pause: c.getSuspension() - before.Pause, Pages: c.getPageStall() - before.Pages,
		CPU: c.cpuWait.GetTotal() - before.CPU, Network: c.getNetworkSetup() - before.Network,
	}
}

// stop keeps the time that the platform takes to judge and save the result out of the run's progress.
func (c *handlerClock) stop() runclock.Loss {
	elapsed, loss := time.Since(c.startedAt), c.getLoss()
	c.finalReport.Store(&runclock.Report{Progress: loss.BuildReport(elapsed).Progress})
	return loss
}

func (c *handlerClock) getReport() runclock.Report {
	elapsed := time.Since(c.startedAt)
	if final := c.finalReport.Load(); final != nil {
		return runclock.Report{Elapsed: elapsed, Progress: final.Progress}
	}
	return c.getLoss().BuildReport(elapsed)
}

// GetHandlerTime answers wire.HostServer.GetHandlerTime. It sends no request, so a report costs the same at any depth.
func (t *Table[S]) GetHandlerTime(request *wire.HandlerTimeRequest) *wire.HandlerTime {
	var latest *handlerClock
	t.mutex.Lock()
	for _, r := range t.active {
		if r.id.InvocationId != request.InvocationId || r.id.Function != request.Function {
			continue
		}
		if clock := r.clock.Load(); clock != nil && (latest == nil || clock.startedAt.After(latest.startedAt)) {
			latest = clock
		}
	}
	t.mutex.Unlock()
	if latest == nil {
		return &wire.HandlerTime{}
	}
	report := latest.getReport()
	return &wire.HandlerTime{DurationNs: int64(report.Progress), ElapsedNs: int64(report.Elapsed), UnknownNs: int64(report.Unknown), IsRerun: latest.isRerun}
}
