package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseIsWorthwhileOnlyAtHighRates(t *testing.T) {
	m, now := moderator{}, time.Unix(1e9, 0)
	countWrites := func(gap time.Duration, messageCount int64) (isWorthwhile bool) {
		for range 100 {
			now = now.Add(gap)
			isWorthwhile = m.isPauseWorthwhile(now, messageCount, time.Millisecond)
		}
		return isWorthwhile
	}
	require.False(t, countWrites(5*time.Millisecond, 2))
	require.True(t, countWrites(time.Millisecond, 3))
	require.False(t, countWrites(5*time.Millisecond, 2))
}
