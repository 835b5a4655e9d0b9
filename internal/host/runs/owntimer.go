package runs

import (
	"encoding/json"
	"fmt"
	"regexp"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// minDoubtedPageStall is the wait for pages from which any error is doubted, because a handler can turn a timeout into
// an error of its own. Shorter waits are common in a version's first runs on a busy host.
const minDoubtedPageStall = time.Second

var timeoutPattern = regexp.MustCompile(`(?i)timed?[ _-]?out|deadline|abort|cancel`)

// getDoubtedCPUWait returns the wait for a CPU that may explain a failure. It is zero after the first attempt, because
// every run on a saturated fleet waits, and each rerun adds to that load.
func getDoubtedCPUWait(request *wire.ReleaseRequest, failure string, getWait func() time.Duration) time.Duration {
	if failure == "" || request.Attempt > 1+request.RetryCount+request.ExemptAttemptCount {
		return 0
	}
	return getWait()
}

// isDeadlineFault reports whether the platform may have caused a failure by taking time that the handler's deadline still counts.
// A wait for a CPU grows with a run's length, so it explains only a failure in the last lateErrorStallDivisor-th of timeout.
func isDeadlineFault(remaining, timeout, stall, cpuWait time.Duration) bool {
	minStall := timeout / lateErrorStallDivisor
	return stall+cpuWait >= minStall && stall+min(cpuWait, minStall) >= remaining
}

// findTimerFault returns an error if the platform may have caused the failure by letting one of the handler's own timers
// expire. They run on during a pause, and while the sandbox waits for pages or a CPU.
// See journal/errors-after-a-wait-for-pages.md.
func (r handlerResult) findTimerFault(pause, cpuWait time.Duration, mayHaveUndoneCall bool) error {
	if pause >= minLongPause {
		return fmt.Errorf("the function failed with %s after the host had paused for %s", r.getFailure(), pause.Round(time.Millisecond))
	}
	if mayHaveUndoneCall {
		return nil
	}
	// On a saturated host every run waits for a CPU, so that wait alone must not repeat every error.
	if r.pageStall >= minDoubtedPageStall || pause+r.pageStall+cpuWait >= minLongPause && r.mentionsTimeout() {
		return fmt.Errorf("the function failed with %s after it had waited %s for pages and %s for a CPU",
			r.getFailure(), r.pageStall.Round(time.Millisecond), cpuWait.Round(time.Millisecond))
	}
	return nil
}

// mentionsTimeout ignores a stack trace, whose source lines often set a timeout.
func (r handlerResult) mentionsTimeout() bool {
	var object struct {
		Message string `json:"errorMessage"`
	}
	if r.httpError != "" || json.Unmarshal(r.Body, &object) != nil {
		object.Message = string(r.Body)
	}
	const maxMessageBytes = 16 << 10
	return timeoutPattern.MatchString(r.getFailure() + " " + object.Message[:min(len(object.Message), maxMessageBytes)])
}
