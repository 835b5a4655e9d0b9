package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// If a handler abandons its call and the stall ends before the host's probe, only these refusals could name the stall.
func TestFirstRefusalAtAStalledCapNamesTheStall(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 1, time.Minute)
	w.callDepth = 1
	require.Equal(t, statusCounts{statusAccepted: 1}, w.submitAndDecide(1, smallEvent))
	w.hosts[0].isPaused = true
	w.advanceTime(time.Second)
	var causes []wire.WaitCause
	for range 4 {
		request := w.submitEvents(1, smallEvent)[0]
		w.advanceTime(3 * decisionLimit)
		require.Equal(t, statusRefused, request.getLastReply().GetStatus())
		causes = append(causes, request.getLastReply().WaitCause)
	}
	require.Equal(t, wire.WaitCause_WAIT_CAUSE_STALLED_CAP, causes[len(causes)-1])
	knownfailure.Expect(t, "a handler that abandons a call at a stalled cap keeps its error if the stall ends before the probe", func(t require.TestingT) {
		require.NotContains(t, causes, wire.WaitCause_WAIT_CAUSE_SETTINGS)
	})
}
