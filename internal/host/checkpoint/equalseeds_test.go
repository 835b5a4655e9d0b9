package checkpoint

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyInitializedEqualSeedsAreCopied(t *testing.T) {
	long := strings.Repeat("01234", 1000)
	var seeds []Range
	var memory string
	for _, content := range []string{"abcdefgh", "abcdefgi", "abcdefgh", "abcd", "abcd", "\x00\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x00\x00", long, long} {
		seeds, memory = append(seeds, Range{uint64(len(memory)), uint64(len(memory + content))}), memory+content
	}
	copies, isComplete := findSeedCopies(strings.NewReader(memory), seeds)
	require.True(t, isComplete)
	require.Equal(t, []SeedCopy{{Range{0, 8}, 16}, {Range{44, 4140}, 5044}, {Range{4140, 5044}, 9140}}, copies)
}
