package invoker

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadWaitsForALeaderOnlyWithALease(t *testing.T) {
	outage := strings.Repeat("unsent ", 100) + "COMPLETED"
	for name, test := range map[string]struct {
		script               string
		hasLease, isAnswered bool
	}{
		"outage with a lease":    {outage, true, true},
		"outage without a lease": {outage, false, false},
		"leader without a lease": {"COMPLETED", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i, _ := newScriptedInvoker(test.script)
				start := time.Now()
				_, err := i.GetWhile(t.Context(), "f", "id", time.Minute, func() bool { return test.hasLease })
				if test.isAnswered {
					require.NoError(t, err)
				} else {
					require.ErrorAs(t, err, new(*UnconfirmedError))
					require.Zero(t, time.Since(start))
				}
			})
		})
	}
}

func TestUnansweredReadEndsWithinASecondOfTheLease(t *testing.T) {
	for name, test := range map[string]struct {
		script              string
		lease, expectedTime time.Duration
	}{
		"dropped packets without a lease": {"", 0, readTimeout},
		"lease expires during the read":   {"", 2500 * time.Millisecond, 3 * readTimeout},
		"dropped packets with a lease":    {"", time.Hour, time.Minute + readTimeout},
		"only followers without a lease":  {strings.Repeat("NOT_LEADER ", 10000), 0, readTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				i, _ := newScriptedInvoker(test.script)
				start := time.Now()
				_, err := i.GetWhile(t.Context(), "f", "id", time.Minute, func() bool { return time.Since(start) < test.lease })
				require.ErrorAs(t, err, new(*UnconfirmedError))
				require.InDelta(t, test.expectedTime, time.Since(start), float64(2*meanRetryAfter))
			})
		})
	}
}

func TestAnsweredReadWaitsForTheResultWithoutALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, _ := newScriptedInvoker("NOT_LEADER ACCEPTED")
		start := time.Now()
		state, err := i.GetWhile(t.Context(), "f", "id", time.Minute, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, statusAccepted, state.Status)
		require.Equal(t, time.Minute, time.Since(start))
	})
}
