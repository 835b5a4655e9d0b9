package descriptors

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSlotsAreThoseThatTheLimitAllows(t *testing.T) {
	require.Less(t, CountSlots(1536, true), 200, "a host with this limit was measured to fail at about 210 sandboxes")
	require.Equal(t, 1, CountSlots(0, true))
	require.Greater(t, CountSlots(math.MaxUint64, true), 1<<20)
	rapid.Check(t, func(t *rapid.T) {
		slotCount, usesCgroups := rapid.IntRange(2, 1<<20).Draw(t, "slotCount"), rapid.Bool().Draw(t, "usesCgroups")
		limit := uint64(CountNeeded(slotCount, usesCgroups))
		require.Equal(t, slotCount, CountSlots(limit, usesCgroups))
		require.Equal(t, slotCount-1, CountSlots(limit-1, usesCgroups))
	})
}
