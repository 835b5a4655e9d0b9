package checkpoint

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

func TestFindPrivatePagesCoversEveryPrivatePageWithFewRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pageCount := rapid.IntRange(1, 20000).Draw(t, "pageCount")
		privatePages := rapid.SliceOfN(rapid.IntRange(0, pageCount-1), 0, 50).Draw(t, "privatePages")
		entries := slices.Repeat([]uint64{pagePresent | pageFileBacked}, pageCount)
		for _, index := range privatePages {
			entries[index] = rapid.SampledFrom([]uint64{pagePresent, pageSwapped}).Draw(t, "entry")
		}
		pagemap, _ := binary.Append(nil, binary.LittleEndian, entries)

		runs, err := findPrivatePages(bytes.NewReader(pagemap), Range{0, uint64(pageCount) * stub.PageSize})
		require.NoError(t, err)
		for _, index := range privatePages {
			address := uint64(index) * stub.PageSize
			require.True(t, slices.ContainsFunc(runs, func(run Range) bool { return run.Start <= address && address < run.End }))
		}
		require.LessOrEqual(t, len(runs), len(privatePages))
		for i := 1; i < len(runs); i++ {
			require.GreaterOrEqual(t, runs[i].Start, runs[i-1].End+minGapBytes)
		}
	})
}
