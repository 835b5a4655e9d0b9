package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// No admission has limited the Events that a function's own events send.
func TestRecursiveEventsArePacedOnABusyStore(t *testing.T) {
	now, pacer := time.Unix(1e9, 0), &eventPacer{getUtilization: func() float64 { return 1 }}
	pacer.recordSubmit(&wire.SubmitRequest{Function: "shop"}, now)
	var delay time.Duration
	for range 100 {
		pacer.recordSubmit(&wire.SubmitRequest{Function: "tree", IsQueued: true, CallDepth: 5, CallContext: &wire.CallContext{CallerFunction: "tree"}}, now)
		delay = pacer.reserveStart(false, now)
	}
	knownfailure.Expect(t, "the Events of a recursive function start without the pace of a busy store", func(t require.TestingT) { require.Positive(t, delay) })
}
