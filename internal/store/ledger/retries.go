package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// applyRetry ends a run whose handler has failed without saving its result.
func (l *Ledger) applyRetry(state kv.ReadWriter, retry *wire.LedgerCommand_Retry) Outcome {
	key := GetRunKey(retry.Run)
	current := l.findInvocation(state, key)
	if current.Record == nil || current.Record.Assignment != retry.Run.Assignment {
		return current
	}
	record := proto.CloneOf(current.Record)
	record.Assignment++
	record.Attempt++
	record.RetryCount++
	record.Slot, record.NeedsToken, record.RetryUnixNs = nil, true, retry.DueUnixNs
	record.FirstStartedUnixNs = cmp.Or(record.FirstStartedUnixNs, retry.StartedUnixNs)
	l.saveRecord(state, key, record)
	return Outcome{Record: record}
}

// A failed invocation's event is in its result's bucket, so it expires with the result. Its key continues with
// three partMarker bytes, which start no key of the listing index, and the invocation.
func encodeFailedEventKey(bucketID uint64, key Key) []byte {
	return appendInvocation(append(appendBucketPrefix(nil, bucketID), partMarker, partMarker, partMarker), key)
}

// IsFailure reports whether result is listed as failed.
func IsFailure(result *wire.Result) bool {
	return result.GetFunctionError() != "" || result.GetHttpError() != ""
}

// keepFailedEvent must precede the deletion of the record's event.
func (l *Ledger) keepFailedEvent(state kv.ReadWriter, record *wire.LedgerRecord) {
	event, _ := ReadEvent(state, GetRecordKey(record)) // every record has one
	bucketID := l.metadata.Buckets[len(l.metadata.Buckets)-1].Id
	key := encodeFailedEventKey(bucketID, GetRecordKey(record))
	value := encodeMessage(&wire.FailedEvent{Event: event, ClientContext: record.ClientContext, IsAsync: record.IsAsync, ArrivalUnixNs: record.ArrivalUnixNs})
	state.Set(key, value)
	l.addToBucket(state, bucketID, len(key)+len(value))
}

// FindFailedEvent returns nil unless the invocation has failed and its result is still kept.
func (l *Ledger) FindFailedEvent(state kv.Reader, key Key) (*wire.FailedEvent, error) {
	for _, bucket := range l.getBuckets() {
		if value, found := state.Get(encodeFailedEventKey(bucket.Id, key)); found {
			event := &wire.FailedEvent{}
			return event, proto.Unmarshal(value, event)
		}
	}
	return nil, nil
}
