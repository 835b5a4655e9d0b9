package versions

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// maxSaturatedIdleShare is above zero because a saturated machine still idles while threads wait for locks.
	maxSaturatedIdleShare = 0.1
	// minSaturationTime tells overload from a spike, such as the opening of a version.
	minSaturationTime = 450 * time.Millisecond
	// saturationHoldTime covers the idle time that the refusals themselves cause.
	saturationHoldTime = time.Second
)

// cpuTimes is the time since boot, in seconds, summed over the CPUs on which this process may run.
type cpuTimes struct{ idle, total float64 }

// cpuMonitor detects lasting saturation. It is not safe for concurrent use.
type cpuMonitor struct {
	previous cpuTimes
	// busySince is the time of the last sample that followed idle time, or of the first sample.
	busySince      time.Time
	saturatedUntil time.Time
}

// addSample reports whether every interval between samples has been saturated for minSaturationTime.
// The result stays true until none has been for saturationHoldTime. Zero times mean that nothing was measured.
func (m *cpuMonitor) addSample(times cpuTimes, now time.Time) (isSaturated bool) {
	previous := m.previous
	m.previous = times
	if previous.total == 0 || times.total <= previous.total || times.idle-previous.idle > maxSaturatedIdleShare*(times.total-previous.total) {
		m.busySince = now
	} else if now.Sub(m.busySince) >= minSaturationTime || now.Before(m.saturatedUntil) {
		m.saturatedUntil = now.Add(saturationHoldTime)
	}
	return now.Before(m.saturatedUntil)
}

// readCPUTimes returns zero times if the kernel does not provide them.
func readCPUTimes() (times cpuTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := proc.Stat()
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			times.idle += cpu.Idle + cpu.Iowait
			times.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	return times
}
