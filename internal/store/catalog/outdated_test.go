package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestVersionIsOutdatedOnceEveryShardHasALaterChange(t *testing.T) {
	const generation = 5
	listVersions := func(current uint64) []*wire.Version { return []*wire.Version{{Generation: current}} }
	for name, test := range map[string]struct {
		function     *wire.CatalogFunction
		lastSequence uint64
		expected     bool
	}{
		"current, with a learned working set": {&wire.CatalogFunction{Versions: listVersions(5), Sequence: 7, PropagatedSequence: 7}, 9, false},
		"being replaced":                      {&wire.CatalogFunction{Versions: listVersions(7), Sequence: 7, PropagatedSequence: 5}, 9, false},
		"replaced":                            {&wire.CatalogFunction{Versions: listVersions(7), Sequence: 8, PropagatedSequence: 7}, 9, true},
		"being deleted":                       {&wire.CatalogFunction{Sequence: 7, PropagatedSequence: 5}, 9, false},
		"deleted":                             {&wire.CatalogFunction{Sequence: 7, PropagatedSequence: 7}, 9, true},
		"deleted and forgotten":               {nil, 9, true},
		"unknown to a deposed leader":         {nil, 4, false},
		"newer than a deposed leader's":       {&wire.CatalogFunction{Versions: listVersions(3), Sequence: 3, PropagatedSequence: 3}, 4, false},
	} {
		s := newState()
		s.counters.LastSequence, s.functions.rows[functionName] = test.lastSequence, test.function
		require.Equal(t, test.expected, s.isOutdatedLocked(functionName, generation), name)
	}
}
