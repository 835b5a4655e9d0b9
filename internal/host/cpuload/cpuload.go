// Package cpuload measures how many threads compete for the CPUs on which this process may run.
//
// It counts every process, so it sees handlers, the kernel and other hosts on the machine, with or without
// cgroups.
package cpuload

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// minSampleInterval is ten of the kernel's accounting ticks.
	minSampleInterval = 100 * time.Millisecond
	minSaturatedShare = 0.8
)

// Monitor is safe for concurrent use.
type Monitor struct {
	// GetIdleClassTime, if set, returns the total CPU time of the threads that yield to all others, which do not count.
	GetIdleClassTime func() time.Duration

	mutex                           sync.Mutex
	sampledAt                       time.Time
	previous                        sample
	load, utilization, processShare float64
}

// sample holds CPU seconds since boot.
type sample struct {
	// ownBusy and ownTotal cover the ownCount allowed CPUs, and machineBusy all CPUs and all threads.
	ownBusy, ownTotal, machineBusy float64
	ownCount                       int
	processBusy                    float64
	// runnableCount is the machine's running and waiting threads at that instant, without the reader.
	runnableCount int
}

// GetLoad returns the mean number of running and waiting threads since the previous sample. It takes a new
// sample if that is older than maxAge, and returns zero if the kernel provides none.
func (m *Monitor) GetLoad(maxAge time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(maxAge)
	return m.load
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

func (m *Monitor) refreshLocked(maxAge time.Duration) {
	if now := time.Now(); now.Sub(m.sampledAt) >= max(maxAge, minSampleInterval) {
		current := readSample()
		if m.GetIdleClassTime != nil {
			current.ownBusy -= m.GetIdleClassTime().Seconds()
		}
		if ownTime := current.ownTotal - m.previous.ownTotal; ownTime > 0 {
			m.utilization = (current.ownBusy - m.previous.ownBusy) / ownTime
			m.processShare = (current.processBusy - m.previous.processBusy) / ownTime
		}
		m.load, m.previous, m.sampledAt = computeLoad(m.previous, current), current, now
	}
}

// computeLoad has only the machine's total of waiting threads. That is one instant, usually just after a
// start, so it counts only as far as the allowed CPUs were busy beyond minSaturatedShare, and is divided by the use of CPUs.
func computeLoad(previous, current sample) float64 {
	ownTime, ownBusy := current.ownTotal-previous.ownTotal, current.ownBusy-previous.ownBusy
	if previous.ownTotal == 0 || ownTime <= 0 || ownBusy <= 0 {
		return 0
	}
	elapsed := ownTime / float64(current.ownCount)
	ownUse, machineUse := ownBusy/elapsed, max(ownBusy, current.machineBusy-previous.machineBusy)/elapsed
	waitingCount := max(0, float64(current.runnableCount)-machineUse)
	return ownUse + waitingCount*(ownUse/machineUse)*max(0, ownBusy/ownTime-minSaturatedShare)/(1-minSaturatedShare)
}

func readSample() (s sample) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return s
	}
	var processTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &processTime)
	s.processBusy = time.Duration(processTime.Nano()).Seconds()
	stat, _ := proc.Stat()
	s.runnableCount = int(stat.ProcessesRunning) - 1
	for index, cpu := range stat.CPU {
		busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		s.machineBusy += busy
		if allowed.IsSet(int(index)) {
			s.ownBusy, s.ownTotal, s.ownCount = s.ownBusy+busy, s.ownTotal+busy+cpu.Idle+cpu.Iowait, s.ownCount+1
		}
	}
	return s
}
