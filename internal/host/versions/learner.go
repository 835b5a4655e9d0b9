package versions

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// maxWorkingSetCount bounds what a version can accumulate.
	maxWorkingSetCount = 4
	sampleCount        = 3
	// A sample ends with its invocation, or after sampleInterval if another invocation has begun.
	sampleInterval = 2 * time.Second
	// Until its handler has a working set, a version is slow on every new host. Its first sample
	// therefore also ends after quietInterval without a fault, and is final if it has at most
	// maxImmediatePages.
	quietInterval     = 250 * time.Millisecond
	maxImmediatePages = 512
	// sampleWaitTimeout is how long the learner waits for a restore to take its next sample from.
	sampleWaitTimeout = 5 * time.Second
	// maxUnconfirmedPages is the most that is published without sampleCount samples.
	maxUnconfirmedPages = 1024
	// minFirstHandlerPages is the least that is worth publishing for a version whose only working
	// set ends before the handler. Any other version needs minFurtherPages for each invocation.
	minFirstHandlerPages = 8
	minFurtherPages      = 48
)

// pageTracer is the part of an imagefs.Volume that the learner uses.
type pageTracer interface {
	StartTrace()
	StopTrace() []manifest.Page
	EvictPages([]manifest.Page)
	StallTime() time.Duration
}

// learner finds the pages that every invocation needs and no working set has.
//
// A sample is the faults during the first invocation of a restored copy. It includes pages that only
// that event needs. The page cache would hide every later use, so the learner evicts the candidates
// before each further sample and keeps those that fault again. A reused sandbox is no sample,
// because it has private copies of the pages that it wrote.
type learner struct {
	tracer          pageTracer
	workingSetCount int
	invocationCount atomic.Int64
	// offers passes a first invocation to learnPages, if that is waiting for one.
	offers chan *sample
}

// sample is one invocation. It waits for traced before it starts, and closes ended afterwards.
type sample struct {
	traced, ended chan struct{}
}

func newLearner(tracer pageTracer, workingSetCount int) *learner {
	l := &learner{tracer: tracer, workingSetCount: workingSetCount, offers: make(chan *sample)}
	if workingSetCount < maxWorkingSetCount {
		tracer.StartTrace()
	}
	return l
}

// observeInvocation is called before each invocation, and the function that it returns afterwards.
func (l *learner) observeInvocation(isFirstOfSandbox bool) (end func()) {
	l.invocationCount.Add(1)
	if isFirstOfSandbox {
		offer := &sample{traced: make(chan struct{}), ended: make(chan struct{})}
		select {
		case l.offers <- offer:
			<-offer.traced
			return func() { close(offer.ended) }
		default:
		}
	}
	return func() {}
}

// learnPages returns the pages to publish in access order, or nil. It returns nil once isSuperseded.
func (l *learner) learnPages(ctx context.Context, isSuperseded func() bool) []manifest.Page {
	if l.workingSetCount >= maxWorkingSetCount {
		return nil
	}
	candidates, _ := l.takeSample(ctx, nil, l.workingSetCount <= 1, func() {})
	minPages, confirmationCount := minFirstHandlerPages, sampleCount-1
	if l.workingSetCount > 1 {
		minPages = minFurtherPages
		if len(candidates) < minFurtherPages*int(l.invocationCount.Load()) {
			return nil
		}
	} else if len(candidates) <= maxImmediatePages {
		confirmationCount = 0
	}
	for range confirmationCount {
		if len(candidates) < minPages || isSuperseded() {
			return nil
		}
		pages, isTaken := l.takeSample(ctx, time.After(sampleWaitTimeout), false, func() {
			l.tracer.EvictPages(slices.SortedFunc(slices.Values(candidates), manifest.ComparePages))
			l.tracer.StartTrace()
		})
		if !isTaken {
			if len(candidates) > maxUnconfirmedPages {
				return nil
			}
			break
		}
		slices.SortFunc(pages, manifest.ComparePages)
		candidates = slices.DeleteFunc(candidates, func(page manifest.Page) bool {
			_, isRepeated := slices.BinarySearchFunc(pages, page, manifest.ComparePages)
			return !isRepeated
		})
	}
	if len(candidates) < minPages || isSuperseded() || ctx.Err() != nil {
		return nil
	}
	return candidates
}

// takeSample waits for a first invocation, calls prepare before it starts, and returns the trace.
func (l *learner) takeSample(ctx context.Context, timeout <-chan time.Time, endsWhenQuiet bool, prepare func()) (pages []manifest.Page, isTaken bool) {
	select {
	case offer := <-l.offers:
		prepare()
		close(offer.traced)
		l.waitSampleEnd(ctx, offer, endsWhenQuiet)
		return l.tracer.StopTrace(), true
	case <-timeout:
	case <-ctx.Done():
	}
	return nil, false
}

func (l *learner) waitSampleEnd(ctx context.Context, offer *sample, endsWhenQuiet bool) {
	startedAt, initialCount, initialStall := time.Now(), l.invocationCount.Load(), l.tracer.StallTime()
	for previousStall := initialStall; ; {
		select {
		case <-time.After(quietInterval):
		case <-offer.ended:
			return
		case <-ctx.Done():
			return
		}
		stall := l.tracer.StallTime()
		isQuiet := stall > initialStall && stall == previousStall
		if endsWhenQuiet && isQuiet || l.invocationCount.Load() > initialCount && time.Since(startedAt) >= sampleInterval {
			return
		}
		previousStall = stall
	}
}
