package invoker

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnverifiedUploadsYieldOnlyToAMuchFasterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, abortCount := newMemoryBudget(64<<20), 0
		newReservation := func() *reservation {
			return &reservation{budget: budget, account: UnverifiedAccount, abort: func() { abortCount++ }, startTime: time.Now()}
		}
		var uploads []*reservation
		for range 8 {
			uploads = append(uploads, newReservation())
		}
		similar := newReservation()
		time.Sleep(3 * time.Second)
		for _, upload := range uploads { // Each has just made progress, so it is not slow.
			require.True(t, upload.resize(4<<20))
		}
		require.False(t, similar.resize(4<<20))
		fast := newReservation()
		time.Sleep(10 * time.Millisecond)
		require.True(t, fast.resize(256<<10))
		require.Equal(t, 1, abortCount)
	})
}

func TestAcceptedEventHasItsOwnAccountAndTheWholeTimeForItsDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, ledger := newScriptedInvoker("EVENT_NEEDED ACCEPTED")
		event := readEvent(t, i, UnverifiedAccount, bytes.NewReader(make([]byte, 128<<10)))
		defer event.Release()
		time.Sleep(2 * DecisionTimeout)
		event.Accept("f")
		require.Equal(t, map[string]int64{"f": 128 << 10}, i.budget.bytesByAccount)
		_, err := i.Submit(t.Context(), Request{Function: "f", ID: "id", Event: event})
		require.NoError(t, err)
		require.EqualValues(t, DecisionTimeout.Microseconds(), ledger.submits[0].DecisionTimeoutUs)
	})
}
