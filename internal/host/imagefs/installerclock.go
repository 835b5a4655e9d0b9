package imagefs

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// installerClock sums the CPU time of installers. It misses what each uses after the last reading.
type installerClock struct {
	mutex sync.Mutex
	total time.Duration
	// readings is keyed by the process IDs of the running installers.
	readings map[int]time.Duration
}

func (c *installerClock) track(pid int) (stop func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readings == nil {
		c.readings = map[int]time.Duration{}
	}
	c.readings[pid] = 0
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.readings, pid)
	}
}

// GetInstallerCPUTime returns a counter of the CPU time that Fill calls have used at the lowest priority.
func (f *FileSystem) GetInstallerCPUTime() time.Duration {
	c := &f.installerClock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for pid, previous := range c.readings {
		var reading unix.Timespec
		// The clock ID is that of clock_getcpuclockid(3).
		if unix.ClockGettime(int32(^pid<<3|2), &reading) == nil {
			c.total, c.readings[pid] = c.total+time.Duration(reading.Nano())-previous, time.Duration(reading.Nano())
		}
	}
	return c.total
}
