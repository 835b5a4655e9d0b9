package runs_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// The delay would keep the token of a handler that may not need the answer, and so leave reserved slots unused.
func TestLostSandboxDoesNotDelayTheRerun(t *testing.T) {
	for attempt := uint32(1); attempt < 6; attempt++ {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			held, releaseCallee := context.WithCancel(t.Context())
			defer releaseCallee()
			f.caller, f.startErr = &fakeCaller{waitForRelease: func() { <-held.Done() }}, errors.New("sandbox was killed")
			request := newRequest("a")
			request.Attempt = attempt
			go f.release(request) // A failed start is answered only with its outcome.
			finishRuns()
			require.Len(t, f.outcomes, 1, "attempt %d", attempt)
			releaseCallee()
			finishRuns()
			require.NotEmpty(t, f.outcomes[0].PlatformError)
		})
	}
}
