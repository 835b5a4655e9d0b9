package ledger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// unnamedCallIDPrefix starts the ID of every unnamed call between functions, in every release.
const unnamedCallIDPrefix = "call-"

// FindEqualCall returns the ID of an unnamed call in another series that has the failed call's event, or "". Before cluster
// version 5, each try of a nested caller had its own series, so only the event relates the tries of its call. An earlier failure
// without a replay does not count, so of the equal calls that have all failed, exactly the last one can be replayed.
func (l *Ledger) FindEqualCall(ctx context.Context, state kv.Reader, failed *wire.FindEqualCallRequest) (equalID string, err error) {
	firstKey := Key{failed.Function, unnamedCallIDPrefix}
	visitCall := func(idSuffix, eventHash []byte) bool {
		if bytes.Equal(eventHash, failed.EventHash) {
			if id := unnamedCallIDPrefix + string(idSuffix); !strings.HasPrefix(id, failed.Series) && !l.isSupersededFailure(state, id, failed) {
				equalID = id
			}
		}
		return equalID == "" && ctx.Err() == nil
	}
	// The records are read first, so a call that finishes meanwhile is not missed. No ID contains 0xff, which is not UTF-8.
	prefix := encodeInvocationKey(tableRecords, firstKey)
	err = scanRange(state, prefix, append(slices.Clip(prefix), 0xff), func(key []byte, record *wire.LedgerRecord) bool {
		return visitCall(key[len(prefix):], record.EventHash)
	})
	for _, bucket := range l.getBuckets() {
		if err != nil || equalID != "" {
			break
		}
		prefix = encodeResultKey(bucket.Id, firstKey)
		err = scanRange(state, prefix, append(slices.Clip(prefix), 0xff), func(key []byte, result *wire.LedgerResult) bool {
			return visitCall(key[len(prefix):], result.EventHash)
		})
	}
	return equalID, cmp.Or(err, ctx.Err())
}

func (l *Ledger) isSupersededFailure(state kv.Getter, id string, failed *wire.FindEqualCallRequest) bool {
	event, err := l.FindFailedEvent(state, Key{failed.Function, id})
	return err == nil && event != nil && !event.GetIsReplayed() && event.ReplayIntentUnixNs == 0 &&
		cmp.Or(cmp.Compare(event.ArrivalUnixNs, failed.ArrivalUnixNs), cmp.Compare(id, failed.Series)) < 0
}
