package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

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
func (w *bucketWriter) keepFailedEvent(record *wire.LedgerRecord) {
	event, _ := ReadEvent(w.state, GetRecordKey(record)) // every record has one
	failed := &wire.FailedEvent{Event: event, ClientContext: record.ClientContext, IsAsync: record.IsAsync, ArrivalUnixNs: record.ArrivalUnixNs}
	w.set(encodeFailedEventKey(w.bucketID, GetRecordKey(record)), encodeMessage(failed))
}

// FindFailedEvent returns nil unless the invocation has failed and its result is still kept.
func (l *Ledger) FindFailedEvent(state kv.Getter, key Key) (*wire.FailedEvent, error) {
	for _, bucket := range l.getBuckets() {
		if value, found := state.Get(encodeFailedEventKey(bucket.Id, key)); found {
			event := &wire.FailedEvent{}
			return event, proto.Unmarshal(value, event)
		}
	}
	return nil, nil
}
