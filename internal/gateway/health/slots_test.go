package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestDemandIsSummedOverShardsUpToTheCap(t *testing.T) {
	var observation Observation
	for range 2 {
		observation.AddSlotDemands(&wire.ShardStatus{
			UnfinishedCounts: map[string]uint32{"uncapped": 8, "retrying": 100, "of an earlier release": 3},
			SlotDemands: map[string]*wire.SlotDemand{
				"uncapped": {RunningCount: 8, WaitingCount: 92}, "retrying": {},
				"capped": {RunningCount: 2, WaitingCount: 50, MaxConcurrency: 10}, "above its cap": {RunningCount: 6, WaitingCount: 1, MaxConcurrency: 10},
			},
		})
	}
	neededCounts := map[string]uint64{}
	for function, demand := range observation.SlotDemands {
		neededCounts[function] = countNeededSlots(demand)
	}
	require.Equal(t, map[string]uint64{"uncapped": 200, "retrying": 0, "of an earlier release": 6, "capped": 10, "above its cap": 12}, neededCounts)
}
