package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveredHostRunsItsInvocationWhileAnotherIsFull(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 2, slotCount: 1, maxAttempts: 6}, 0, 10*time.Minute)
	requests := w.submitEvents(2, smallEvent)
	for range 2 {
		w.advanceTime(time.Second)
		w.crashHost(0, 0, 0)
	}
	w.advanceTime(11 * time.Minute)
	for _, request := range requests {
		require.Equal(t, statusCompleted, request.getLastReply().GetStatus())
		require.Empty(t, request.getLastReply().Result.FunctionError)
	}
}

func TestHostThatKeepsCrashingLeavesTheLastAttemptsToAnother(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 2, slotCount: 1, maxAttempts: 6}, 0, 10*time.Minute)
	requests := w.submitEvents(2, smallEvent)
	for range 300 {
		w.advanceTime(time.Second)
		w.crashHost(0, 0, 0)
	}
	w.advanceTime(20 * time.Minute)
	for _, request := range requests {
		require.Equal(t, statusCompleted, request.getLastReply().GetStatus())
		require.Empty(t, request.getLastReply().Result.FunctionError)
		require.Less(t, request.getLastReply().Result.Attempt, w.config.maxAttempts)
	}
}
