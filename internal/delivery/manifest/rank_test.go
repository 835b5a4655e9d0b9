package manifest_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
)

// buildWeighted builds one file with a page-sized chunk for each of pages. A page's first byte is its weight.
func buildWeighted(t *testing.T, pages ...[]byte) *manifest.Manifest {
	store, directory := &chunktest.Store{}, manifesttest.WriteFiles(t, map[string][]byte{"memory": slices.Concat(pages...)})
	summary, err := manifesttest.NewBuilder(t, manifest.PageSize).BuildWithPrior(t.Context(), directory, store, func(_ string, data []byte) uint8 { return data[0] })
	require.NoError(t, err)
	loaded, err := manifesttest.Load(t.Context(), store, summary.Hash)
	require.NoError(t, err)
	return loaded
}

func newWeightedPage(weight uint8, randomByteCount int) []byte {
	page := slices.Concat([]byte{weight}, manifesttest.GenerateBytes(weight, randomByteCount))
	return append(page, bytes.Repeat([]byte{1}, manifest.PageSize-len(page))...)
}

func listPageIndexes(ranges []manifest.Range) (indexes []uint32) {
	for _, current := range ranges {
		indexes = append(indexes, current.Start.Index)
	}
	return indexes
}

func TestRankPrefersSampleThenWeightPerStoredByte(t *testing.T) {
	hole := make([]byte, manifest.PageSize)
	m := buildWeighted(t, newWeightedPage(10, 4000), hole, newWeightedPage(8, 0), newWeightedPage(0, 0), newWeightedPage(20, 4000), newWeightedPage(0, 0), hole)
	ranking := m.Rank([]manifest.Page{{Node: 1, Index: 5}})
	require.Equal(t, []uint32{5, 2, 4, 0}, listPageIndexes(ranking.Weighted))
	require.Equal(t, []uint32{1}, listPageIndexes(ranking.Holes))
	require.NotContains(t, listPageIndexes(ranking.Weighted), uint32(3))
}

func TestCodeIsInstalledOnlyBesideMoreStateOrOnRequest(t *testing.T) {
	state, code := newWeightedPage(manifest.StateWeight, 0), newWeightedPage(2, 0)
	require.Equal(t, []uint32{1, 2, 0}, listPageIndexes(buildWeighted(t, code, state, state).Rank(nil).ListWorthInstalling(manifest.StateWeight)))
	small := buildWeighted(t, code, code, code, code, state)
	require.Equal(t, []uint32{2, 4}, listPageIndexes(small.Rank([]manifest.Page{{Node: 1, Index: 2}}).ListWorthInstalling(manifest.StateWeight)))
	withFile := buildWeighted(t, newWeightedPage(1, 0), code, code, state)
	require.Equal(t, []uint32{3, 1, 2}, listPageIndexes(withFile.Rank(nil).ListWorthInstalling(manifest.CodeWeight)))
}

func TestNeighboursAreTheDataOfEachPagesGroup(t *testing.T) {
	pages := slices.Repeat([][]byte{newWeightedPage(manifest.StateWeight, 0)}, 35)
	pages[1], pages[2] = newWeightedPage(2, 0), make([]byte, manifest.PageSize)
	state, code := buildWeighted(t, pages...).ListNeighbours([]manifest.Page{{Node: 1, Index: 33}, {Node: 1, Index: 5}, {Node: 1, Index: 34}})
	require.Equal(t, []uint32{32, 33, 34, 0, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, listPageIndexes(state))
	require.Equal(t, []uint32{1}, listPageIndexes(code))
}

func TestSmallStateIsTheLargestClassThatFits(t *testing.T) {
	m := buildWeighted(t, newWeightedPage(1, 4000), newWeightedPage(manifest.StateWeight, 4000), newWeightedPage(0, 4000))
	require.Equal(t, []uint32{0, 1}, listPageIndexes(m.ListSmallState(100_000)))
	require.Equal(t, []uint32{1}, listPageIndexes(m.ListSmallState(5000)))
	require.Empty(t, m.ListSmallState(2000))
}

func TestProbesEstimateTheWeightOfAnyPrefix(t *testing.T) {
	const probeCount = 125
	rapid.Check(t, func(t *rapid.T) {
		var ranking manifest.Ranking
		totalWeight, prefixWeight := 0, 0
		weights := rapid.SliceOfN(rapid.Uint8Min(1), 1, 500).Draw(t, "weights")
		prefixLength := rapid.IntRange(0, len(weights)).Draw(t, "prefixLength")
		for index, weight := range weights {
			ranking.Weighted, totalWeight = append(ranking.Weighted, manifest.Range{ChunkIndex: int32(index), Weight: weight}), totalWeight+int(weight)
			if index < prefixLength {
				prefixWeight += int(weight)
			}
		}
		probes := manifest.ChooseProbes(ranking.Weighted, probeCount)
		require.Len(t, probes, probeCount)
		inPrefix := slices.DeleteFunc(probes, func(probe manifest.Range) bool { return int(probe.ChunkIndex) >= prefixLength })
		require.Len(t, inPrefix, probeCount*prefixWeight/totalWeight)
	})
}
