package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestEqualCallCountsUnlessItIsAnEarlierFailureWithoutAReplay(t *testing.T) {
	for name, test := range map[string]struct {
		id, eventHash, state string
		arrivalUnixNs        int64
		expected             bool
	}{
		"later success":           {"call-a-0-0", "equal", "succeeded", 3, true},
		"earlier success":         {"call-a-0-0", "equal", "succeeded", 1, true},
		"unfinished":              {"call-a-0-0", "equal", "unfinished", 1, true},
		"later failure":           {"call-a-0-0", "equal", "failed", 3, true},
		"earlier failure":         {"call-c-0-0", "equal", "failed", 1, false},
		"earlier replay":          {"call-a-0-0", "equal", "replayed", 1, true},
		"same arrival, lower ID":  {"call-a-0-0", "equal", "failed", 2, false},
		"same arrival, higher ID": {"call-c-0-0", "equal", "failed", 2, true},
		"same series":             {"call-b-0-0", "equal", "succeeded", 1, false},
		"other event":             {"call-a-0-0", "other", "succeeded", 3, false},
		"client's invocation":     {"order-1", "equal", "succeeded", 3, false},
	} {
		shard := newCallerShard()
		record := &wire.LedgerRecord{Function: "renew", InvocationId: test.id, EventHash: []byte(test.eventHash), ArrivalUnixNs: test.arrivalUnixNs}
		switch test.state {
		case "unfinished":
			shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}})
		case "succeeded":
			shard.saveResult(record, "")
		default:
			shard.saveResult(record, "KeyError")
		}
		if test.state == "replayed" {
			mark := &wire.MarkReplayedRequest{Function: "renew", InvocationId: test.id, ArrivalUnixNs: test.arrivalUnixNs}
			shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_MarkReplayed{MarkReplayed: mark}})
		}
		shard.advanceTime(retention / 2)
		equalID, err := shard.ledger.FindEqualCall(t.Context(), shard.state, &wire.FindEqualCallRequest{Function: "renew", Series: "call-b", EventHash: []byte("equal"), ArrivalUnixNs: 2})
		require.NoError(t, err)
		require.Equal(t, test.expected, equalID == test.id, name)
	}
}
