package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestRecursionOfAnAliasOrACanaryCounts(t *testing.T) {
	t.Parallel()
	recursive := buildVersion(testFunction, 2, 0)
	recursive.Config.AllowInvoke = []string{"helper"}
	helper := buildVersion("helper", 1, 0)
	helper.Config.AllowInvoke = []string{testFunction}
	for routing, isExpected := range map[*wire.FunctionRouting]bool{
		{Aliases: map[string][]byte{"live": recursive.Manifest}}:             true,
		{Canary: &wire.Canary{Manifest: recursive.Manifest, BasisPoints: 1}}: true,
		{}: false,
	} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Millisecond)
		routing.Sequence, routing.Versions = 1, []*wire.Version{recursive}
		w.setFunction(&wire.SetFunctionRequest{Version: buildVersion(testFunction, 3, 0), Routing: routing}, func() {})
		w.deployVersion(helper)
		w.advanceTime(decisionLimit)
		c := w.shards[0].getCurrentLeader().coordinator
		for _, function := range []string{testFunction, "helper"} {
			shallow, deep := c.computeRank(&wire.LedgerRecord{Function: function, CallDepth: 1}), c.computeRank(&wire.LedgerRecord{Function: function, CallDepth: 2})
			require.Equal(t, isExpected, compareRanks(deep, shallow) < 0, "%s with %v", function, routing)
		}
	}
}
