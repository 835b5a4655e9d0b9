package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// countingState counts the entries that scans visit.
type countingState struct {
	ledgertest.State
	visitCount int
}

func (s *countingState) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.State.Scan(start, end, func(key, value []byte) bool { s.visitCount++; return visit(key, value) })
}

func addInvocation(shard *ledger.Ledger, state ledgertest.State, function string, summary *wire.InvocationSummary) {
	setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: function, Generation: 1, Manifest: []byte(function)}})
	record := &wire.LedgerRecord{Function: function, InvocationId: summary.InvocationId, ArrivalUnixNs: summary.ArrivalUnixNs}
	shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}})
	if !summary.IsUnfinished {
		shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
			Run:    &wire.RunID{Function: function, InvocationId: summary.InvocationId, Assignment: 1},
			Result: &wire.Result{FunctionError: summary.FunctionError}, UseParts: true, FailureUnixNs: summary.FailureUnixNs,
		}}})
	}
}

func TestPagesListEveryMatchOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, state := ledger.New(), ledgertest.State{}
		request := &wire.ListInvocationsRequest{
			Function: functionGenerator.Draw(t, "function"), OnlyFailed: rapid.Bool().Draw(t, "only failed"),
			SinceUnixNs: rapid.Int64Range(-1, 5).Draw(t, "since"), Limit: rapid.Uint32Range(1, 5).Draw(t, "limit"),
		}
		var expected, actual []*wire.InvocationSummary
		for index := range rapid.IntRange(0, 30).Draw(t, "count") {
			function := functionGenerator.Draw(t, "function")
			summary := &wire.InvocationSummary{
				InvocationId: fmt.Sprint("b", index), ArrivalUnixNs: rapid.Int64Range(0, 5).Draw(t, "arrival"),
				Manifest: []byte(function), IsUnfinished: rapid.Bool().Draw(t, "unfinished"),
			}
			if !summary.IsUnfinished {
				summary.FunctionError = rapid.SampledFrom([]string{"", "KeyError"}).Draw(t, "error")
			}
			if summary.FunctionError != "" {
				summary.FailureUnixNs = rapid.Int64Range(0, 5).Draw(t, "failure time")
			}
			addInvocation(shard, state, function, summary)
			isRecent := summary.ArrivalUnixNs >= request.SinceUnixNs || request.OnlyFailed && summary.FailureUnixNs >= request.SinceUnixNs
			if function == request.Function && isRecent && (!request.OnlyFailed || summary.FunctionError != "") {
				expected = append(expected, summary)
			}
			if index == 10 {
				advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: int64(retention / 2), RetentionNs: int64(retention)}
				shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}})
			}
		}
		require.NoError(t, shard.Load(state))
		for {
			page, err := shard.ListInvocations(state, request)
			require.NoError(t, err)
			if actual = append(actual, page...); len(page) < int(request.Limit) {
				break
			}
			request.After = page[len(page)-1]
		}
		slices.SortFunc(expected, wire.CompareSummaries)
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
	})
}

func TestListingReadsOnlyItsPage(t *testing.T) {
	shard, state := ledger.New(), &countingState{State: ledgertest.State{}}
	addInvocation(shard, state.State, "a", &wire.InvocationSummary{InvocationId: "oldest", FunctionError: "KeyError"})
	for index := range 2000 {
		addInvocation(shard, state.State, []string{"a", "ab"}[index%2], &wire.InvocationSummary{InvocationId: fmt.Sprint(index), ArrivalUnixNs: int64(index)})
	}
	for isOnlyFailed, expectedVisitCount := range map[bool]int{true: 1, false: 11} {
		state.visitCount = 0
		_, err := shard.ListInvocations(state, &wire.ListInvocationsRequest{Function: "a", OnlyFailed: isOnlyFailed, Limit: 10})
		require.NoError(t, err)
		require.Equal(t, expectedVisitCount, state.visitCount)
	}
}
