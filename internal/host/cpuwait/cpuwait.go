// Package cpuwait measures the time that a sandbox loses because other processes use the CPUs.
//
// That is the time in which its threads are in a run queue and none of them has a CPU. The sandbox's own CPU time is
// never a wait, so threads that compete with each other still time out. See journal/cpu-wait-counts-against-the-timeout.md.
package cpuwait

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/host/threadstate"
)

const (
	// A wait extends a timeout by at most baseExtension plus extensionFactor timeouts. A saturated host admits 16 runs
	// for each CPU, so handlers that spin use up their timeouts within that, and need no rerun.
	baseExtension   = time.Minute
	extensionFactor = 16
	// minSampleInterval keeps repeated calls of Meter.GetTotal from reading /proc.
	minSampleInterval = 5 * time.Millisecond
	// minSampleCount is the number of samples that are too few to show how often the sandbox is runnable.
	minSampleCount = 10
	// A host that is not saturated adds under one routineQueueDivisor-th to a thread's CPU time.
	routineQueueDivisor = 10
)

// GetMaxExtension returns the longest wait that extends timeout.
func GetMaxExtension(timeout time.Duration) time.Duration {
	return baseExtension + extensionFactor*timeout
}

// Meter measures nothing until Start. It is safe for concurrent use.
type Meter struct {
	mutex         sync.Mutex
	readThreads   func() threadstate.Sample
	getOtherStall func() time.Duration
	// readCPUTime and maxSleepTime are those of SkipSamplesDuringSleep.
	readCPUTime  func() time.Duration
	maxSleepTime time.Duration
	// readTimes is that of OmitStatesAtTheEnds, and hasEnded is set by RecordEnd.
	readTimes    func() threadstate.Times
	hasEnded     bool
	nextSampleAt time.Time
	sampleCount  int
	previous     sample
	period       period
	// settledWait is the total of the earlier periods.
	settledWait time.Duration
	// runnableTime bounds the total, because the queue times of threads that wake together overlap.
	runnableTime time.Duration
	// threadDelay is the highest one of any interval that ends at the last sample, and maxThreadDelay of any interval.
	threadDelay, maxThreadDelay time.Duration
}

type sample struct {
	threadstate.Sample
	takenAt    time.Time
	otherStall time.Duration
	// cpuTime was read before the threads.
	cpuTime time.Duration
}

// period lasts until a sample has no runnable thread. Times are compared over a period, and not from one sample to
// the next, because the kernel reports a wait only when it ends.
type period struct {
	timeWithoutCPU, queueTime, unreportedQueueTime, wait time.Duration
}

// Start must be called once. The first sample is taken after firstSampleDelay, so that a short run costs nothing.
// The wait excludes the growth of getOtherStall, which extends the same timeout.
func (m *Meter) Start(firstSampleDelay time.Duration, readThreads func() threadstate.Sample, getOtherStall func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextSampleAt, m.readThreads, m.getOtherStall = time.Now().Add(firstSampleDelay), readThreads, getOtherStall
}

// SkipSamplesDuringSleep must precede Start. While readCPUTime stays as it was at a sample without a runnable thread, the threads'
// times are unchanged too, and only a thread that has woken and not run since could be waiting. The meter looks for one every
// maxSleepTime. It loses no wait that ends earlier, because the next interval includes that.
func (m *Meter) SkipSamplesDuringSleep(maxSleepTime time.Duration, readCPUTime func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readCPUTime, m.maxSleepTime = readCPUTime, maxSleepTime
}

// OmitStatesAtTheEnds must precede Start. The threads' states are two thirds of a sample's cost, and most runs have only a first
// and a last sample. No interval follows the last, and the first counts as runnable, which the second corrects.
func (m *Meter) OmitStatesAtTheEnds(readTimes func() threadstate.Times) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readTimes = readTimes
}

// RecordEnd says that the handler has its result, so that none of its waits is in progress.
func (m *Meter) RecordEnd() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasEnded = true
}

func (m *Meter) readThreadsLocked() threadstate.Sample {
	if m.readTimes != nil && (m.hasEnded || m.previous.takenAt.IsZero()) {
		return threadstate.Sample{IsRunnable: !m.hasEnded, Times: m.readTimes()}
	}
	return m.readThreads()
}

// GetTotal takes a sample, and returns the wait since the first one. It never decreases.
func (m *Meter) GetTotal() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.readThreads != nil && !time.Now().Before(m.nextSampleAt) {
		var cpuTime time.Duration
		if m.readCPUTime != nil {
			cpuTime = m.readCPUTime()
		}
		if m.previous.IsRunnable || cpuTime != m.previous.cpuTime || time.Since(m.previous.takenAt) >= m.maxSleepTime {
			m.addSampleLocked(sample{m.readThreadsLocked(), time.Now(), m.getOtherStall(), cpuTime})
		}
		m.nextSampleAt = time.Now().Add(minSampleInterval)
	}
	return min(m.settledWait+m.period.wait, m.runnableTime)
}

// GetExtension returns the part of GetTotal that extends timeout.
func (m *Meter) GetExtension(timeout time.Duration) time.Duration {
	return min(m.GetTotal(), GetMaxExtension(timeout))
}

// GetThreadDelay returns the most that the threads together have waited in any interval, beyond the waits of a host that is
// not saturated. It includes the waits of one thread while another ran. With hasExited, one such interval is the life of
// the process, because a garbage collector that has fallen behind can exhaust the memory of a later run.
func (m *Meter) GetThreadDelay(hasExited bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if hasExited && m.readThreads != nil {
		times := m.readThreads().Times
		return max(m.maxThreadDelay, times.QueueTime-times.RunTime/routineQueueDivisor)
	}
	return m.maxThreadDelay
}

func (m *Meter) addSampleLocked(current sample) {
	// The times are zero on a kernel without schedstat, and decrease if a thread has gone unrecorded.
	isComparable := m.previous.RunTime > 0 && current.RunTime >= m.previous.RunTime && current.QueueTime >= m.previous.QueueTime
	if isComparable {
		m.period.addInterval(m.previous, current)
		m.threadDelay = max(m.threadDelay+current.QueueTime-m.previous.QueueTime-(current.RunTime-m.previous.RunTime)/routineQueueDivisor, 0)
		m.maxThreadDelay = max(m.maxThreadDelay, m.threadDelay)
		if m.sampleCount++; m.previous.IsRunnable || m.sampleCount <= minSampleCount {
			m.runnableTime += current.takenAt.Sub(m.previous.takenAt)
		}
	}
	if !isComparable || !current.IsRunnable {
		m.settledWait += m.period.wait
		m.period = period{}
	}
	m.previous = current
}

func (p *period) addInterval(start, end sample) {
	interval := end.takenAt.Sub(start.takenAt)
	// The stall of a call is reported late, so it may belong to earlier intervals.
	p.timeWithoutCPU += interval - (end.RunTime - start.RunTime) - min(max(0, end.otherStall-start.otherStall), interval)
	p.queueTime += end.QueueTime - start.QueueTime
	if start.IsRunnable && end.IsRunnable && end.Times == start.Times {
		p.unreportedQueueTime += interval
	} else {
		p.unreportedQueueTime = 0
	}
	p.wait = max(p.wait, min(p.queueTime+p.unreportedQueueTime, p.timeWithoutCPU))
}
