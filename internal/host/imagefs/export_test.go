package imagefs

import (
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// InstallRanges stores the ranges that hold pages from a notifier thread, even if they have faulted.
func (v *Volume) InstallRanges(pages []manifest.Page) {
	for _, page := range pages {
		v.installRanges([]manifest.Range{v.manifest.FindRange(page)}, v.fileSystem.metrics.samplePages)
	}
}

// IgnoreFaultDurations makes each remote fault count once. It must precede the first fault.
func (f *FileSystem) IgnoreFaultDurations() { f.remoteFaultTime = math.MaxInt64 }

// SetCPUs replaces the count of free CPUs, and the sleep between two polls of it. It must precede the first fault.
func (f *FileSystem) SetCPUs(countFreeCPUs func() int, sleep func(time.Duration)) {
	f.countFreeCPUs, f.faults.countFreeCPUs, f.faults.sleep = countFreeCPUs, countFreeCPUs, sleep
}

// SetMaxQueuedAge replaces the age of an invocation from which its faults do not wait for a fill.
func (f *FileSystem) SetMaxQueuedAge(age time.Duration) {
	f.faults.mutex.Lock()
	defer f.faults.mutex.Unlock()
	f.faults.maxAge = age
}
