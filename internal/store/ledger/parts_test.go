package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestBodyIsReadWholeAndCountedUntilItExpires(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, state, key := ledger.New(), ledgertest.State{}, drawKey(t)
		advanceTime := func() {
			advance := &wire.LedgerCommand_AdvanceTime{ElapsedNs: int64(retention / 2), RetentionNs: int64(retention)}
			shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AdvanceTime_{AdvanceTime: advance}})
		}
		setFunction(shard, state, &wire.SetFunctionRequest{Version: &wire.Version{Function: key.Function, Generation: 1}})
		emptyKeyCount := len(state)
		for range rapid.IntRange(0, 4).Draw(t, "earlier buckets") {
			advanceTime()
		}
		body := make([]byte, rapid.SampledFrom([]int{1, 16 << 10, 64 << 10, 192 << 10}).Draw(t, "boundary")+rapid.IntRange(-1, 1).Draw(t, "delta"))
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		accept := &wire.LedgerCommand_Accept{Record: &wire.LedgerRecord{Function: key.Function, InvocationId: key.InvocationID}}
		shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}})
		complete := &wire.LedgerCommand_Complete{
			Run:    &wire.RunID{Function: key.Function, InvocationId: key.InvocationID, Assignment: 1},
			Result: &wire.Result{Body: body}, UseParts: rapid.Bool().Draw(t, "use parts"),
		}
		complete.CountsUsage = complete.UseParts
		outcome := shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: complete}})
		require.True(t, proto.Equal(outcome.Result, shard.FindResult(state, key)))

		advanceTime()
		for range 2 {
			split := &wire.LedgerCommand_SplitResult{Function: key.Function, InvocationId: key.InvocationID}
			shard.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SplitResult_{SplitResult: split}})
		}
		require.NoError(t, shard.Load(state))
		saved := shard.FindResult(state, key).State
		actual, isLarge := saved.Result.Body, len(body) > 16<<10
		if isLarge {
			require.Empty(t, actual)
			for partIndex := uint32(0); len(actual) < int(saved.BodyReference.ByteCount); partIndex++ {
				part, found := ledger.ReadPart(state, key, saved.BodyReference.BucketId, partIndex)
				require.True(t, found)
				actual = append(actual, part...)
			}
		}
		require.True(t, bytes.Equal(body, actual))
		if isLarge || complete.UseParts {
			require.InDelta(t, len(body)+100, shard.CountResultBytes(), 99)
		}
		if complete.CountsUsage {
			functionBytes := map[string]int64{}
			shard.AddFunctionBytes(functionBytes)
			require.Equal(t, shard.CountResultBytes(), functionBytes[key.Function])
		}

		advanceTime()
		advanceTime()
		require.Len(t, state, emptyKeyCount)
		require.Zero(t, shard.CountResultBytes())
	})
}

func TestDecodeCommandRejectsWhatItCannotApply(t *testing.T) {
	wrap := func(number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
	}
	const completeField, resultField, unknownField = 3, 2, 900
	for name, encoded := range map[string][]byte{
		"empty":                     nil,
		"truncated":                 wrap(completeField, []byte("run"))[:3],
		"unknown kind":              wrap(unknownField, nil),
		"unknown field":             append(wrap(completeField, nil), wrap(unknownField, nil)...),
		"unknown field of the kind": wrap(completeField, wrap(unknownField, nil)),
	} {
		_, err := ledger.DecodeCommand(encoded)
		require.Error(t, err, name)
	}
	_, err := ledger.DecodeCommand(wrap(completeField, wrap(resultField, wrap(unknownField, nil))))
	require.NoError(t, err, "a newer host may add a field to a result")
}
