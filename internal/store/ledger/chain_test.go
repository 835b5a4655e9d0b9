package ledger_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// callerShard has one function, which may make calls.
type callerShard struct {
	ledger *ledger.Ledger
	state  ledgertest.State
}

func newCallerShard() callerShard {
	s := callerShard{ledger.New(), ledgertest.State{}}
	setFunction(s.ledger, s.state, &wire.SetFunctionRequest{Version: &wire.Version{Function: "renew", Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}}})
	return s
}

// copyThroughBackup returns the shard that a restore of the current state gives.
func (s callerShard) copyThroughBackup(t *testing.T) callerShard {
	restored := callerShard{ledger.New(), maps.Clone(s.state)}
	require.NoError(t, restored.ledger.Load(restored.state))
	return restored
}

// runInvocation accepts and completes an invocation, and returns the CallContext of its record.
func (s callerShard) runInvocation(t *testing.T, callContext *wire.CallContext, callDepth uint32) *wire.CallContext {
	accept := &wire.LedgerCommand_Accept{Record: &wire.LedgerRecord{Function: "renew", InvocationId: "renew-42", CallContext: callContext, CallDepth: callDepth}}
	record := s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}}).Record
	require.NotNil(t, record, "the ID is new")
	complete := &wire.LedgerCommand_Complete{Run: &wire.RunID{Function: "renew", InvocationId: "renew-42", Assignment: 1}, Result: &wire.Result{}}
	s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: complete}})
	return record.CallContext
}

func (s callerShard) findChainID(t *testing.T, rootPeriod int64) string {
	return s.runInvocation(t, &wire.CallContext{ChainId: &wire.ChainID{RootPeriod: rootPeriod}}, 0).ChainId.String()
}

func (s callerShard) advanceTime(elapsed time.Duration) {
	for range elapsed / time.Hour {
		advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: int64(time.Hour), RetentionNs: int64(retention)}
		s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}})
	}
}

func TestEachUseOfAnExpiredIDHasANewChainID(t *testing.T) {
	shard := newCallerShard()
	restored := shard.copyThroughBackup(t)
	var chainIDs []string
	for range 4 { // The period stays, as it would if the clock were set back.
		chainID := shard.findChainID(t, 1)
		require.NotContains(t, chainIDs, chainID)
		chainIDs = append(chainIDs, chainID)
		shard.advanceTime(retention * 3 / 2)
	}
	require.NotContains(t, chainIDs, restored.findChainID(t, 2), "the backup is older than the retention time")
}

func TestOnlyTheFirstInvocationOfANewChainGetsItsShardsBucket(t *testing.T) {
	shard := newCallerShard()
	shard.advanceTime(2 * retention)
	findBucketID := func(requestID string, callDepth uint32) uint64 {
		callContext := &wire.CallContext{RequestId: requestID, ChainId: &wire.ChainID{}}
		return shard.copyThroughBackup(t).runInvocation(t, callContext, callDepth).ChainId.OldestBucketId
	}
	require.NotZero(t, findBucketID("", 0))
	require.Zero(t, findBucketID("", 1), "a named call")
	require.Zero(t, findBucketID("call-1", 0), "the replay of a call")
	require.Nil(t, shard.runInvocation(t, nil, 0), "the log of an earlier release must give the same bytes")
}

func TestRetryAfterARestoreKeepsItsChainID(t *testing.T) {
	shard := newCallerShard()
	shard.advanceTime(2 * retention)
	restored := shard.copyThroughBackup(t)
	restored.advanceTime(time.Hour)
	require.Equal(t, shard.findChainID(t, 1), restored.findChainID(t, 1))
}

func TestRetryAfterARestoreKeepsItsChainIDAcrossAnExpiry(t *testing.T) {
	shard := newCallerShard()
	shard.findChainID(t, 1)
	shard.advanceTime(2*retention - time.Hour)
	restored := shard.copyThroughBackup(t)
	restored.advanceTime(time.Hour)
	require.Equal(t, shard.findChainID(t, 2), restored.findChainID(t, 2))
}

func TestNamedCallThatIsSubmittedDirectlyAfterARestoreKeepsItsChainID(t *testing.T) {
	shard := newCallerShard()
	shard.findChainID(t, 1)
	shard.advanceTime(2 * retention)
	restored := shard.copyThroughBackup(t)
	expected := shard.runInvocation(t, &wire.CallContext{ChainId: &wire.ChainID{RootPeriod: 2}}, 1).ChainId.String()
	require.Equal(t, expected, restored.findChainID(t, 2))
}

func TestUsesOfAnExpiredIDDifferInAnyOrderOfPeriods(t *testing.T) {
	shard := newCallerShard()
	var chainIDs []string
	for _, rootPeriod := range []int64{5, 6, 5, 6, 2, 2, 9, 3, 9, 10} {
		chainID := shard.findChainID(t, rootPeriod)
		require.NotContains(t, chainIDs, chainID)
		chainIDs = append(chainIDs, chainID)
		shard.saveResult(&wire.LedgerRecord{Function: "renew", InvocationId: "other"}, "") // This rewrites the metadata.
		shard.advanceTime(retention * 3 / 2)
		shard = shard.copyThroughBackup(t)
	}
}

func TestReplayAfterARestoreKeepsItsChainIDAcrossAnExpiry(t *testing.T) {
	shard := newCallerShard()
	shard.findChainID(t, 1)
	restored := shard.copyThroughBackup(t)
	shard.advanceTime(2 * retention)
	for _, s := range []callerShard{shard, restored} {
		record := &wire.LedgerRecord{Function: "renew", InvocationId: "replay-1", CallContext: &wire.CallContext{ChainId: &wire.ChainID{RootPeriod: 1}}}
		accept := &wire.LedgerCommand_Accept{Record: record, ContinuesChain: true}
		record = s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}}).Record
		require.Zero(t, record.CallContext.ChainId.OldestBucketId)
	}
}
