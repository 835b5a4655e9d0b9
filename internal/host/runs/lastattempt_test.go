package runs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/dispatch"
)

// Each outage after the first uses one attempt, so the fifth fails the last. Its shard saves Platform.AttemptsExhausted
// unless the outcome exempts that run.
func TestRepeatedOriginOutagesDoNotExhaustTheAttempts(t *testing.T) {
	usedAttemptCount := uint32(0)
	for range dispatch.DefaultMaxAttempts {
		if outcome, _ := runDuringOutage(t, true, usedAttemptCount+1, 0); !outcome.IsHostFault {
			usedAttemptCount++
		}
	}
	knownfailure.Expect(t, "five origin outages during one invocation's handler use all its attempts", func(t require.TestingT) {
		require.Less(t, int(usedAttemptCount), dispatch.DefaultMaxAttempts)
	})
}
