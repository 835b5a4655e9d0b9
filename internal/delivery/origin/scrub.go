package origin

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
)

const (
	scrubInterval = 24 * time.Hour
	// minScrubInterval keeps a disk that corrupts chunks continuously from being read without a pause.
	minScrubInterval = 500 * time.Millisecond
	// A scrub is paced after scrubBurstBytes, so that it leaves the disk and the processors to Raft. A
	// requested one is faster, because the origin does not count as fully replicated until it ends.
	requestedScrubBytesPerSecond = 256 << 20
	scrubBytesPerSecond          = 32 << 20
	scrubBurstBytes              = 512 << 20
	scrubBatchBytes              = 1 << 20
)

// isScrubbed reports whether every chunk has been verified since the replica was opened, and since its last corrupt read.
func (r *replica) isScrubbed() bool { return r.servedRequestCount.Load() == r.scrubRequestCount.Load() }

// recordCorruption requests a scrub, because damage seldom affects one chunk only. That holds for a scrub's own reads
// too: the damage may be newer than its start.
func (r *replica) recordCorruption() {
	r.metrics.hashFailures.Inc()
	r.scrubRequestCount.Add(1)
	select {
	case r.scrubRequests <- struct{}{}:
	default:
	}
}

// scrubPeriodically verifies every chunk now, after a corrupt read and about daily, until ctx ends.
func (r *replica) scrubPeriodically(ctx context.Context) {
	for r.scrub(ctx) && membership.SleepWithJitter(ctx, minScrubInterval) {
		dailyTimer := time.After(scrubInterval/2 + rand.N(scrubInterval))
		for isDue := false; !isDue && r.isScrubbed(); {
			select {
			case <-r.scrubRequests:
			case <-dailyTimer:
				isDue = true
			case <-ctx.Done():
				return
			}
		}
	}
}

// scrub verifies every chunk, and reports whether it finished before ctx ended.
func (r *replica) scrub(ctx context.Context) bool {
	requestCount := r.scrubRequestCount.Load()
	totalBytes, batchBytes, batchStart := 0, 0, time.Now()
	for _, hash := range r.listHashes() {
		stored, _ := r.read(hash) // read handles a corrupt chunk.
		if batchBytes += len(stored); batchBytes < scrubBatchBytes {
			continue
		}
		if totalBytes += batchBytes; totalBytes > scrubBurstBytes {
			bytesPerSecond := requestedScrubBytesPerSecond
			if r.isScrubbed() {
				bytesPerSecond = scrubBytesPerSecond
			}
			membership.SleepWithJitter(ctx, computeScrubPause(batchBytes, time.Since(batchStart), bytesPerSecond))
		}
		if ctx.Err() != nil {
			return false
		}
		batchBytes, batchStart = 0, time.Now()
	}
	r.servedRequestCount.Store(requestCount)
	return true
}

// computeScrubPause keeps a scrub below bytesPerSecond, and idle for at least half of the time on a disk
// or a processor that is slower than that.
func computeScrubPause(byteCount int, readTime time.Duration, bytesPerSecond int) time.Duration {
	return max(readTime, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)-readTime)
}
