package imagefs

import (
	"math"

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
