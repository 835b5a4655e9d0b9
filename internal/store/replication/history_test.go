package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestHistoryLacksExactlyTheEntriesOfOtherTerms(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		terms := slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Uint64Range(1, 6), 1, 20).Draw(t, "terms")))
		appliedCount, state := rapid.IntRange(0, len(terms)).Draw(t, "appliedCount"), &wire.AppliedState{}
		for index, term := range terms[:appliedCount] {
			advanceState(state, &raftpb.Entry{Term: &term, Index: new(uint64(index + 1))})
		}
		index, term := rapid.IntRange(0, len(terms)-1).Draw(t, "index"), rapid.Uint64Range(1, 6).Draw(t, "term")
		isLacking := lacksEntry(state, &wire.LogPosition{Term: term, Index: uint64(index + 1)})
		if term == terms[index] {
			require.False(t, isLacking)
		} else if index < appliedCount && slices.Contains(terms[:appliedCount], term) {
			require.True(t, isLacking)
		}
	})
}
