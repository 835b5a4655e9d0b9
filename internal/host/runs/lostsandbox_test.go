package runs_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASecondLostSandboxDelaysTheRerun(t *testing.T) {
	for attempt, expectedOutcomeCount := range map[uint32]int{1: 1, 2: 0} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			held, releaseCallee := context.WithCancel(t.Context())
			defer releaseCallee()
			f.caller, f.startErr = &fakeCaller{waitForRelease: func() { <-held.Done() }}, errors.New("sandbox was killed")
			request := newRequest("a")
			request.Attempt = attempt
			go f.release(request) // A failed start is answered only with its outcome.
			finishRuns()
			require.Len(t, f.outcomes, expectedOutcomeCount, "attempt %d", attempt)
			releaseCallee()
			finishRuns()
			require.NotEmpty(t, f.outcomes[0].PlatformError)
		})
	}
}
