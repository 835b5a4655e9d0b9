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

// StartTrace starts recording the pages that are read through Open or enter the page cache on
// demand. It replaces any trace in progress.
func (v *Volume) StartTrace() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.trace = &pageTrace{seen: map[manifest.Page]bool{}}
}

// StopTrace returns the recorded pages that are in none of the volume's working sets.
func (v *Volume) StopTrace() []manifest.Page {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	trace := v.trace
	if trace == nil {
		return nil
	}
	v.trace = nil
	for _, pages := range v.workingSetPages {
		for _, page := range pages {
			delete(trace.seen, page)
		}
	}
	return slices.DeleteFunc(trace.pages, func(page manifest.Page) bool { return !trace.seen[page] })
}

func (v *Volume) recordPages(pages ...manifest.Page) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.trace == nil {
		return
	}
	for _, page := range pages {
		if !v.trace.seen[page] && len(v.trace.pages) < manifest.MaxWorkingSetPages {
			v.trace.seen[page] = true
			v.trace.pages = append(v.trace.pages, page)
		}
	}
}
