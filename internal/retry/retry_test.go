package retry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysDoubleUpToTheMaximumUntilReset(t *testing.T) {
	delays := NewBackoff(time.Second, 4*time.Second)
	for range 2 {
		for _, expected := range []float64{1, 2, 4, 4} {
			require.InDelta(t, expected, delays.NextBackOff().Seconds(), expected/2)
		}
		delays.Reset()
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.False(t, NewBackoff(time.Hour, time.Hour).Sleep(ctx))
}
