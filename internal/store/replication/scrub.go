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
	scrubStepBytes      = 256 << 10
)

// scrub compares the records of one group after another with their checksum until the store stops. It
// finds damage to records that nobody reads before a second replica has any.
func (e *engine) scrub() {
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubStepBytes)
	byteCount := 0
	pace := func(key, value []byte) error {
		for byteCount += max(len(key)+len(value), scrubMinRecordBytes); byteCount >= scrubStepBytes; byteCount -= scrubStepBytes {
			if err := limiter.WaitN(e.ctx, scrubStepBytes); err != nil {
				return err
			}
		}
		return nil
	}
	for index := 0; clock.Sleep(e.ctx, e.config.ScrubInterval/time.Duration(len(e.orderedReplicas))); index++ {
		r := e.orderedReplicas[index%len(e.orderedReplicas)]
		view, state := r.applier.openSavedState()
		_, err := verifyRecords(view, r.groupID, state, pace)
		mustSucceed(view.Close())
		e.failIfDamaged(err)
	}
}

// failIfDamaged stops the store if err reports a checksum mismatch. Its next start rebuilds it.
func (e *engine) failIfDamaged(err error) {
	if errors.Is(err, errChecksumMismatch) {
		err = e.db.markCorrupt(err)
		e.postEvent(func() { e.fail(err) })
	}
}
