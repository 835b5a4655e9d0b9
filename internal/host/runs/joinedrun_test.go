package runs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestHandlerTimeOfAJoinedRunExcludesTheStallsOfItsCalls(t *testing.T) {
	var handlerTime time.Duration
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		defer finishRuns()
		f.caller = &fakeCaller{stall: calls.Stall{Duration: 3 * time.Second}}
		f.release(newRequest("a"))
		time.Sleep(10 * time.Second)
		handlerTime = f.GetHandlerTime(t.Context(), &wire.HandlerTimeRequest{Function: "f", InvocationId: "a"})
	})
	knownfailure.Expect(t, "the stall of a joined run counts against its caller", func(t require.TestingT) {
		require.Equal(t, 7*time.Second, handlerTime)
	})
}
