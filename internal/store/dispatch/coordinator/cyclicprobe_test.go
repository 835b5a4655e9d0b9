package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// The only token goes from a reservation to a call whose host is paused, so no holder ever runs.
func TestCyclicProbeWaitsWhileAStalledCapChangesItsHolder(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 2}, 1, time.Minute)
	deployCaller(w, "payment", 0, testFunction)
	deployCaller(w, testFunction, 1, "payment")
	probeWaitCause := func() wire.WaitCause {
		return sendLookups(w, &wire.SubmitRequest{InvocationId: "callback", ProbingFunction: "payment"})[0].WaitCause
	}
	w.callDepth = 1
	keys := reserveTokens(w, "call-")
	require.Len(t, keys, 1)
	w.advanceTime(holderCheckInterval)
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, probeWaitCause())

	w.hosts[0].isPaused = true
	call := w.sendRequest(keys[0], smallEvent, true)
	w.advanceTime(holderCheckInterval)
	require.Equal(t, statusAccepted, call.getLastReply().GetStatus())
	var causes []wire.WaitCause
	for range 10 {
		causes = append(causes, probeWaitCause())
	}
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, causes[len(causes)-1])
	knownfailure.Expect(t, "a caller without a cap in a cycle does not stay delayed at a stalled cap", func(t require.TestingT) {
		require.NotContains(t, causes, wire.WaitCause_WAIT_CAUSE_NONE)
	})
}
