// Package cpuload measures how many threads compete for the CPUs on which this process may run.
//
// It counts every process, so it sees handlers, the kernel and other hosts on the machine, with or without
// cgroups.
package cpuload

import (
	"cmp"
	"math"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// defaultSampleInterval is ten of the kernel's accounting ticks. A shorter one needs minCPUTimePerSample of all CPUs together.
	defaultSampleInterval, minSampleInterval = 100 * time.Millisecond, 40 * time.Millisecond
	minCPUTimePerSample                      = 400 * time.Millisecond
	tick                                     = 10 * time.Millisecond
	minSaturatedShare                        = 0.8
	// runnableWindow is the time over which the instants at which the runnable threads are counted are averaged.
	runnableWindow = 50 * time.Millisecond
	// stealWindow is the time over which the stolen share is averaged.
	stealWindow = time.Second
	// Waking an idle virtual CPU counts as stolen time, which can equal the work of a quiet machine. The stolen share
	// therefore refers to at least minWorkShare of the CPUs' time.
	minWorkShare = 0.5
)

// GetShortestInterval returns the least Monitor.SampleInterval that is accurate for the allowed CPUs.
func GetShortestInterval() time.Duration {
	return min(max(minCPUTimePerSample/time.Duration(runtime.NumCPU()), minSampleInterval), defaultSampleInterval)
}

// Monitor is safe for concurrent use.
type Monitor struct {
	// GetIdleClassTime, if set, returns the total CPU time of the threads that yield to all others, which do not count.
	GetIdleClassTime func() time.Duration
	// SampleInterval is the least time between two samples of the CPUs' use. Zero means 100 ms.
	SampleInterval time.Duration

	mutex                     sync.Mutex
	sampledAt, countedAt      time.Time
	previous, current         sample
	utilization, processShare float64
	meanRunnableCount         float64
	steal                     stealAverage
}

// stealAverage holds CPU seconds whose weight falls with their age. work includes stolen.
type stealAverage struct{ stolen, work, total float64 }

func (a *stealAverage) add(previous, current sample) {
	elapsed := current.ownTotal - previous.ownTotal
	if previous.ownTotal == 0 || current.ownCount != previous.ownCount || elapsed <= 0 {
		return
	}
	weight := math.Exp(-elapsed / float64(current.ownCount) / stealWindow.Seconds())
	a.stolen, a.work = weight*a.stolen+current.ownStolen-previous.ownStolen, weight*a.work+current.ownWork-previous.ownWork
	a.total = weight*a.total + elapsed
}

func (a *stealAverage) getShare() float64 {
	if a.stolen <= 0 {
		return 0
	}
	return min(1, a.stolen/max(a.work, minWorkShare*a.total))
}

// sample holds CPU seconds since boot.
type sample struct {
	// ownBusy and ownTotal cover the ownCount allowed CPUs, and machineBusy all CPUs and all threads.
	ownBusy, ownTotal, machineBusy float64
	// ownWork is ownBusy with the threads of the idle class, and ownStolen the part of it that the hypervisor has taken.
	ownWork, ownStolen     float64
	ownCount, machineCount int
	processBusy            float64
}

// GetLoad returns the mean number of running and waiting threads since the previous sample. It takes a new
// sample if that is older than maxAge, and returns zero if the kernel provides none.
func (m *Monitor) GetLoad(maxAge time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(maxAge)
	m.countRunnableLocked()
	return computeLoad(m.previous, m.current, m.meanRunnableCount)
}

// CountFreeCPUs returns the number of allowed CPUs that have no thread at this instant.
func (m *Monitor) CountFreeCPUs() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(0)
	return int(math.Ceil(max(0, float64(runtime.NumCPU())-computeLoad(m.previous, m.current, m.countRunnableLocked()))))
}

// countRunnableLocked returns the machine's running and waiting threads, without the reader, or zero if they do not matter.
func (m *Monitor) countRunnableLocked() (count float64) {
	if m.utilization <= minSaturatedShare {
		m.countedAt = time.Time{}
		return 0
	}
	if fields := strings.Fields(string(procfile.ReadHead("/proc/loadavg", make([]byte, 64)))); len(fields) > 3 {
		runnable, _, _ := strings.Cut(fields[3], "/")
		count = parseNumber(runnable) - 1
	}
	now := time.Now()
	m.meanRunnableCount += (count - m.meanRunnableCount) * min(1, now.Sub(m.countedAt).Seconds()/runnableWindow.Seconds())
	m.countedAt = now
	return count
}

func parseNumber(text string) float64 {
	number, _ := strconv.ParseUint(text, 10, 64) // zero after an error
	return float64(number)
}

// GetUtilization returns the share of the CPUs' time that was in use between the last two samples.
func (m *Monitor) GetUtilization() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(0)
	return m.utilization
}

// GetProcessUtilization is GetUtilization, but counts no more of other programs' time than this process has used. The
// kernel's and a proxy's work for it are then included, and a neighbour that it cannot relieve is not.
func (m *Monitor) GetProcessUtilization() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(0)
	return min(m.utilization, 2*m.processShare)
}

// GetStolenShare returns the share of the CPUs' recent work time that the hypervisor has given to other machines. It takes no sample.
func (m *Monitor) GetStolenShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.steal.getShare()
}

// CountMachineCPUs returns the number of CPUs in the last sample, allowed or not.
func (m *Monitor) CountMachineCPUs() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current.machineCount
}

func (m *Monitor) refreshLocked(maxAge time.Duration) {
	if now := time.Now(); now.Sub(m.sampledAt) >= max(maxAge, cmp.Or(m.SampleInterval, defaultSampleInterval)) {
		current := readSample()
		if m.GetIdleClassTime != nil {
			current.ownBusy -= m.GetIdleClassTime().Seconds()
		}
		if ownTime := current.ownTotal - m.current.ownTotal; ownTime > 0 {
			m.utilization = (current.ownBusy - m.current.ownBusy) / ownTime
			m.processShare = (current.processBusy - m.current.processBusy) / ownTime
		}
		m.steal.add(m.current, current)
		m.previous, m.current, m.sampledAt = m.current, current, now
	}
}

// computeLoad has only the machine's total of waiting threads. That is read at instants, usually just after a
// start, so it counts only as far as the allowed CPUs were busy beyond minSaturatedShare, and is divided by the use of CPUs.
func computeLoad(previous, current sample, runnableCount float64) float64 {
	ownTime, ownBusy := current.ownTotal-previous.ownTotal, current.ownBusy-previous.ownBusy
	if previous.ownTotal == 0 || ownTime <= 0 || ownBusy <= 0 {
		return 0
	}
	elapsed := ownTime / float64(current.ownCount)
	ownUse, machineUse := ownBusy/elapsed, max(ownBusy, current.machineBusy-previous.machineBusy)/elapsed
	waitingCount := max(0, runnableCount-machineUse)
	return ownUse + waitingCount*(ownUse/machineUse)*max(0, ownBusy/ownTime-minSaturatedShare)/(1-minSaturatedShare)
}

// readSample parses /proc/stat itself, because the library takes 0.5 ms for it.
func readSample() (s sample) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return s
	}
	var processTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processTime)
	s.processBusy = time.Duration(processTime.Nano()).Seconds()
	stat, _ := procfile.Read("/proc/stat")
	s.addCPUTimes(stat, &allowed)
	return s
}

func (s *sample) addCPUTimes(stat string, allowed *unix.CPUSet) {
	for line := range strings.Lines(stat) {
		name, rest, _ := strings.Cut(line, " ")
		index, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil {
			continue
		}
		// The columns are user, nice, system, idle, iowait, irq, softirq and steal. The first two include the rest.
		var times [8]float64
		fields := strings.Fields(rest)
		for column := range min(len(fields), len(times)) {
			times[column] = parseNumber(fields[column]) * tick.Seconds()
		}
		busy := times[0] + times[1] + times[2] + times[5] + times[6] + times[7]
		s.machineCount++
		if s.machineBusy += busy; allowed.IsSet(index) {
			s.ownBusy, s.ownTotal, s.ownCount = s.ownBusy+busy, s.ownTotal+busy+times[3]+times[4], s.ownCount+1
			s.ownWork, s.ownStolen = s.ownBusy, s.ownStolen+times[7]
		}
	}
}
