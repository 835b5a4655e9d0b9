package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/activity"
)

func TestFailingFastAndNewFunctionsAreListedAmongThousands(t *testing.T) {
	deployedUnixMs, summaries := map[string]int64{"new": 1e6, "failing": 1, "fast": 1, "tail": 1}, activity.Summaries{}
	for index := range 6000 {
		name := fmt.Sprint("tail-", index)
		deployedUnixMs[name], summaries[name] = int64(index), &activity.Summary{SuccessCount: 100}
	}
	summaries["failing"], summaries["fast"] = &activity.Summary{FailureCount: 3}, &activity.Summary{SuccessCount: 1e4}
	listNames := func(search string, expectedMatchCount int) (names []string) {
		loads, matchCount := selectFunctions(describeFunctions(deployedUnixMs, map[string]uint64{"tail-7": 50}, nil, summaries), search)
		require.Equal(t, expectedMatchCount, matchCount)
		for _, load := range loads {
			names = append(names, load.Function)
		}
		return names
	}
	names := listNames("", 6004)
	require.Equal(t, []string{"failing", "fast", "tail-7"}, names[:3])
	require.Equal(t, []string{"new"}, names[listedFunctionCount:])
	require.Contains(t, listNames("tail", 6001), "tail")
	require.Equal(t, []string{"fast"}, listNames("FAS", 1))
	require.Empty(t, listNames("a b", 0))
}
