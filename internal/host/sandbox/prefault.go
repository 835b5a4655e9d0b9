package sandbox

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// A first invocation writes to up to thousands of the snapshot's pages, and most are the same in every copy. An image learns them from
// its first copies, and later ones take them during their restore: that costs about half as much, and overlaps the commit of the
// acceptance. See journal/first-invocation.md.
const (
	pageSampleCount, maxPageSampleAttempts = 3, 12
	// maxPrefaultPages bounds the delay and the memory of a copy that needs none of them.
	maxPrefaultPages = 4096
	// maxSampledBytes bounds the time of a sample, and maxSampleWait its delay of a result.
	maxSampledBytes, maxSampleWait = 4 << 30, 10 * time.Millisecond
)

// pageLearner finds the pages that every sampled copy of an image has written.
type pageLearner struct {
	// entry is nil until the pages are known.
	entry atomic.Pointer[launcher.Entry]

	mu                        sync.Mutex // held during a sample
	sampleCount, attemptCount int
	commonPages               []uint64
}

func (i *Image) getEntry() *launcher.Entry { return cmp.Or(i.pages.entry.Load(), i.entry) }

// samplePages must follow the first invocation of s, and precede its death.
func (i *Image) samplePages(s *Sandbox) {
	learner := &i.pages
	if i.metadata.Command != nil || i.writableBytes > maxSampledBytes || !learner.mu.TryLock() {
		return
	} else if learner.sampleCount == pageSampleCount || learner.attemptCount == maxPageSampleAttempts {
		learner.mu.Unlock()
		return
	}
	learner.attemptCount++
	sampled := make(chan struct{})
	go func() { // the read waits for a thread that holds the lock of the address space
		defer close(sampled)
		defer learner.mu.Unlock()
		pages, err := i.process.ListWrittenPages(s.process.PID)
		if err != nil || s.isKilled.Load() {
			return
		}
		if learner.sampleCount++; learner.sampleCount > 1 {
			pages = slices.DeleteFunc(pages, func(page uint64) bool {
				_, isCommon := slices.BinarySearch(learner.commonPages, page)
				return !isCommon
			})
		}
		if learner.commonPages = pages; learner.sampleCount == pageSampleCount {
			learner.entry.Store(i.entry.WithPopulatedPages(pages[:min(len(pages), maxPrefaultPages)]))
			learner.commonPages = nil
		}
	}()
	select {
	case <-sampled:
	case <-time.After(maxSampleWait):
	}
}
