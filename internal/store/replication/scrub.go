package replication

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// scrubBytesPerSecond keeps a scrub at a few percent of one core. A record counts as at least
	// scrubMinRecordBytes.
	scrubBytesPerSecond = 32 << 20
	scrubMinRecordBytes = 1 << 10
	scrubStepsPerSecond = 128
	// firstScrubSpeedup applies to the pass that completes the verification of a start.
	firstScrubSpeedup = 8
)

// scrub compares the records of one group after another with their checksum until the store stops. It
// finds damage to records that nobody reads before a second replica has any.
func (e *engine) scrub() {
	if startTime := time.Now(); e.db.hasUnverifiedRecords.Load() {
		for _, r := range e.orderedReplicas {
			if !e.scrubGroup(r, firstScrubSpeedup*scrubBytesPerSecond) {
				return
			}
		}
		e.db.hasUnverifiedRecords.Store(false)
		e.config.Logger.Info("verified the results in the store database", "duration", time.Since(startTime))
	}
	for index := 0; clock.Sleep(e.ctx, e.config.ScrubInterval/time.Duration(len(e.orderedReplicas))); index++ {
		e.scrubGroup(e.orderedReplicas[index%len(e.orderedReplicas)], scrubBytesPerSecond)
	}
}

// scrubGroup reports whether it has read all records of r and found them intact.
func (e *engine) scrubGroup(r *replica, bytesPerSecond rate.Limit) bool {
	limiter, byteCount := rate.NewLimiter(bytesPerSecond, int(bytesPerSecond/scrubStepsPerSecond)), 0
	view, state := r.applier.openSavedState()
	_, err := verifyRecords(view, r.groupID, state, func(key, value []byte) error {
		for byteCount += max(len(key)+len(value), scrubMinRecordBytes); byteCount >= limiter.Burst(); byteCount -= limiter.Burst() {
			if err := limiter.WaitN(e.ctx, limiter.Burst()); err != nil {
				return err
			}
		}
		return nil
	})
	mustSucceed(view.Close())
	e.failIfDamaged(err)
	return err == nil
}

// failIfDamaged stops the store if err reports a checksum mismatch. Its next start rebuilds it.
func (e *engine) failIfDamaged(err error) {
	if errors.Is(err, errChecksumMismatch) {
		err = e.db.markCorrupt(err)
		e.postEvent(func() { e.fail(err) })
	}
}
