package imagefs

import "github.com/burst-runtime/burst/internal/delivery/manifest"

// InstallRanges stores the ranges that hold pages from a notifier thread, even if they have faulted.
func (v *Volume) InstallRanges(pages []manifest.Page) {
	for _, page := range pages {
		v.installRanges([]manifest.Range{v.manifest.FindRange(page)}, v.fileSystem.metrics.samplePages)
	}
}
