package runs_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// The handler may not need the answer of its open call.
func TestLostSandboxDoesNotDelayTheRerun(t *testing.T) {
	for attempt := uint32(1); attempt < 6; attempt++ {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.caller, f.startErr = &fakeCaller{unanswered: []*wire.AwaitedCall{{Function: "export"}}}, errors.New("sandbox was killed")
			request := newRequest("a")
			request.Attempt = attempt
			go f.release(request) // A failed start is answered only with its outcome.
			finishRuns()
			require.Len(t, f.outcomes, 1, "attempt %d", attempt)
			finishRuns()
			require.NotEmpty(t, f.outcomes[0].PlatformError)
			require.Empty(t, f.outcomes[0].AwaitedCalls)
		})
	}
}
