package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildOrderWithASoldOutSeat holds seats with two workers, each of which calls store after a success. The first seat is sold out.
func buildOrderWithASoldOutSeat(durations []time.Duration, store func(*run)) func(*run) bool {
	return func(r *run) bool {
		if r.runCount == 1 {
			r.failingOperation = "refuse"
		}
		nextIndex := 0
		work := func() bool {
			for nextIndex < len(durations) {
				operation := map[bool]string{true: "refuse", false: "hold"}[nextIndex == 0]
				request := fmt.Sprint("seats ", operation, " ", r.order, nextIndex, " takes=", durations[nextIndex])
				if nextIndex++; r.call(request) {
					store(r)
				}
			}
			return true
		}
		return r.runWithTimeout(time.Hour, work, work) && chargeAndMail(r, "payment charge "+r.order+" takes=2s")
	}
}

// The first write after the failure is the other worker's, which a rerun with faster answers makes before the failure.
func TestWriteOfAnotherThreadAfterAFailureCausesNoDivergence(t *testing.T) {
	for name, handle := range map[string]func(*run) bool{
		"after an answer": buildOrderWithASoldOutSeat([]time.Duration{30 * tick, 20 * tick, 20 * tick}, func(r *run) { r.query("insert seat", tick) }),
		"after a reply": buildOrderWithASoldOutSeat([]time.Duration{30 * tick, 26 * tick}, func(r *run) {
			r.query("insert seat", 8*tick)
			r.query("commit", tick)
		}),
	} {
		counts := countOutcomes(handle, 5*time.Second, rules{})
		t.Logf("%s: confirmed, failed, diverged and wrong: %v", name, counts)
		require.Equal(t, outcomeCounts{confirmed: int(*seedCount)}, counts, name)
	}
}

// Only the first run gives up at the failure.
func TestRerunThatOmitsTheReleaseAfterAFailureConfirmsNothing(t *testing.T) {
	counts := countOutcomes(func(r *run) bool {
		if r.runCount == 1 {
			r.failingOperation = "charge"
		}
		r.sendBytes()
		if !r.call("payment charge "+r.order+" takes=500ms") && r.runCount == 1 {
			r.sendRequest("returns release seat-12")
			r.sleep(time.Second)
			return false
		}
		return r.call("mailer mail " + r.order)
	}, shortKillTime, rules{})
	require.Zero(t, counts[wrong])
	require.Positive(t, counts[diverged])
}
