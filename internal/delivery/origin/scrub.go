package origin

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/membership"
)

const (
	scrubInterval = 24 * time.Hour
	// A scrub is paced after scrubBurstBytes, so that it leaves the disk and the processors to Raft. The
	// first one is faster, because the origin does not count as fully replicated until it ends.
	firstScrubBytesPerSecond = 256 << 20
	scrubBytesPerSecond      = 32 << 20
	scrubBurstBytes          = 512 << 20
	scrubBatchBytes          = 1 << 20
)

// scrubPeriodically verifies every chunk now and about daily, until ctx ends.
func (r *replica) scrubPeriodically(ctx context.Context) {
	if !r.scrub(ctx, firstScrubBytesPerSecond) {
		return
	}
	r.isScrubbed.Store(true)
	for membership.SleepWithJitter(ctx, scrubInterval) {
		r.scrub(ctx, scrubBytesPerSecond)
	}
}

// scrub verifies every chunk, and reports whether it finished before ctx ended.
func (r *replica) scrub(ctx context.Context, bytesPerSecond int) bool {
	totalBytes, batchBytes, batchStart := 0, 0, time.Now()
	for _, hash := range r.listHashes() {
		stored, _ := r.read(hash) // read handles a corrupt chunk.
		if batchBytes += len(stored); batchBytes < scrubBatchBytes {
			continue
		}
		if totalBytes += batchBytes; totalBytes > scrubBurstBytes {
			membership.SleepWithJitter(ctx, computeScrubPause(batchBytes, time.Since(batchStart), bytesPerSecond))
		}
		if ctx.Err() != nil {
			return false
		}
		batchBytes, batchStart = 0, time.Now()
	}
	return true
}

// computeScrubPause keeps a scrub below bytesPerSecond, and idle for at least half of the time on a disk
// or a processor that is slower than that.
func computeScrubPause(byteCount int, readTime time.Duration, bytesPerSecond int) time.Duration {
	return max(readTime, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)-readTime)
}
