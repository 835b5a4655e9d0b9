package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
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
func (w *bucketWriter) keepFailedEvent(record *wire.LedgerRecord, layout resultLayout) {
	event, _ := ReadEvent(w.state, GetRecordKey(record)) // every record has one
	if IsInBacklog(record) {
		event, _ = w.state.Get(encodeBacklogKey(backlogEvents, GetRecordKey(record)))
	}
	failed := &wire.FailedEvent{Event: event, ClientContext: record.ClientContext, IsAsync: record.IsAsync, ArrivalUnixNs: record.ArrivalUnixNs}
	failed.Qualifier, failed.WasQueued = record.Qualifier, record.BacklogPosition.GetClass() == wire.BacklogClass_BACKLOG_CLASS_EVENT
	if record.CallContext != nil {
		// A replay continues the chain, so a named callee whose result has expired makes its calls under the same IDs.
		failed.CallContext = &wire.CallContext{ChainId: record.CallContext.ChainId, Nonce: record.CallContext.Nonce}
		// The caller may repeat a synchronous call, so a replay is one of several tries, of which another may succeed.
		if !record.IsAsync {
			failed.CallContext.RequestId, failed.CallContext.HandlerRequestId = record.CallContext.RequestId, record.CallContext.HandlerRequestId
		}
	}
	failed.EventPayload = record.EventPayload
	w.keepPayload(record.EventPayload)
	if dueUnixNs := record.BacklogPosition.GetDueUnixNs(); layout.keepsDueTime && dueUnixNs > record.ArrivalUnixNs {
		failed.DueUnixNs = dueUnixNs
	}
	if layout.tracksReplay {
		failed.IsReplayed = new(false)
	}
	w.set(encodeFailedEventKey(w.bucketID, GetRecordKey(record)), encodeMessage(failed))
}

// FindFailedEvent returns nil unless the invocation has failed and its result is still kept.
func (l *Ledger) FindFailedEvent(state kv.Getter, key Key) (*wire.FailedEvent, error) {
	event, _, err := l.readFailedEvent(state, key)
	return event, err
}

func (l *Ledger) readFailedEvent(state kv.Getter, key Key) (_ *wire.FailedEvent, stateKey []byte, _ error) {
	for _, bucket := range l.getBuckets() {
		stateKey = encodeFailedEventKey(bucket.Id, key)
		if value, found := state.Get(stateKey); found {
			event := &wire.FailedEvent{}
			return event, stateKey, proto.Unmarshal(value, event)
		}
	}
	return nil, nil, nil
}

// applyMarkReplayed ignores an event that has expired, also if its ID has failed again since.
func (l *Ledger) applyMarkReplayed(state kv.ReadWriter, mark *wire.MarkReplayedRequest) {
	event, stateKey, err := l.readFailedEvent(state, Key{mark.Function, mark.InvocationId})
	if err == nil && event != nil && event.ArrivalUnixNs == mark.ArrivalUnixNs {
		if mark.IntentUnixNs == 0 {
			event.IsReplayed = new(true)
		} else if event.ReplayIntentUnixNs == 0 {
			event.ReplayIntentUnixNs = mark.IntentUnixNs
		}
		state.Set(stateKey, encodeMessage(event))
	}
}
