package imagefs

import (
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// pageTrace lists distinct pages in the order of their first use.
type pageTrace struct {
	pages []manifest.Page
	seen  map[manifest.Page]bool
}

// StartTrace starts recording the pages that are read through Open or fault, other than those of the
// working sets. It replaces any trace in progress.
func (v *Volume) StartTrace() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.trace = &pageTrace{seen: map[manifest.Page]bool{}}
	// These fault too once the kernel has reclaimed them.
	for _, page := range slices.Concat(v.workingSetPages...) {
		v.trace.seen[page] = true
	}
}

// StopTrace returns the recorded pages in the order of their first use.
func (v *Volume) StopTrace() []manifest.Page {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	trace := v.trace
	if trace == nil {
		return nil
	}
	v.trace = nil
	return trace.pages
}

func (v *Volume) recordPage(page manifest.Page) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.trace != nil && !v.trace.seen[page] && len(v.trace.pages) < manifest.MaxWorkingSetPages {
		v.trace.seen[page] = true
		v.trace.pages = append(v.trace.pages, page)
	}
}
