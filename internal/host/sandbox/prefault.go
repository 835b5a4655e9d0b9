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
	// The pages of the first sample are used at once. Until the last, one restore in samplingInterval goes without them.
	samplingInterval = 4
	// maxPrefaultPages bounds the delay and the memory of a copy that needs none of them.
	maxPrefaultPages = 4096
	// maxSampledBytes bounds the time of a sample, and maxSampleWait its delay of a result.
	maxSampledBytes, maxSampleWait = 4 << 30, 10 * time.Millisecond
)

// pageLearner finds the pages that every sampled copy of an image has written.
type pageLearner struct {
	// entry is nil until the first sample.
	entry        atomic.Pointer[launcher.Entry]
	isFinished   atomic.Bool
	restoreCount atomic.Uint32

	mu                        sync.Mutex // held during a sample
	sampleCount, attemptCount int
	commonPages               []uint64
}

// selectEntry returns the entry for the new copy s. Only a copy without populated pages can be a sample.
func (i *Image) selectEntry(s *Sandbox) *launcher.Entry {
	learner := &i.pages
	entry, isLearning := learner.entry.Load(), !learner.isFinished.Load() && i.metadata.Command == nil && i.writableBytes <= maxSampledBytes
	if isLearning && (entry == nil || learner.restoreCount.Add(1)%samplingInterval == 0) {
		s.isPageSample.Store(true)
		return i.entry
	}
	return cmp.Or(entry, i.entry)
}

// samplePages must follow the first invocation of s, and precede its death.
func (i *Image) samplePages(s *Sandbox) {
	learner := &i.pages
	if learner.isFinished.Load() || !learner.mu.TryLock() {
		return
	}
	sampled := make(chan struct{})
	go func() { // the read waits for a thread that holds the lock of the address space
		defer close(sampled)
		defer learner.mu.Unlock()
		pages, err := i.process.ListWrittenPages(s.process.PID)
		if err == nil && !s.isKilled.Load() {
			learner.commonPages = slices.DeleteFunc(pages, func(page uint64) bool {
				_, isCommon := slices.BinarySearch(learner.commonPages, page)
				return !isCommon && learner.sampleCount > 0
			})
			learner.sampleCount++
			learner.entry.Store(i.entry.WithPopulatedPages(learner.commonPages[:min(len(learner.commonPages), maxPrefaultPages)]))
		}
		learner.attemptCount++
		learner.isFinished.Store(learner.sampleCount >= pageSampleCount || learner.attemptCount >= maxPageSampleAttempts)
	}()
	select {
	case <-sampled:
	case <-time.After(maxSampleWait):
	}
}
