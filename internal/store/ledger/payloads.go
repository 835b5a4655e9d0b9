package ledger

import (
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A large event or result is a kv.Payload, of which the ledger sees only the reference. It keeps an event's from the
// acceptance until the result, through the backlog too. That of a body or a failed event expires with the result's bucket.

// GetEventPayload returns nil unless the invocation is unfinished, outside the backlog, and has a payload for its event.
func (l *Ledger) GetEventPayload(key Key) *wire.PayloadReference {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.records[key].GetEventPayload()
}

func keepEventPayload(state kv.ReadWriter, record *wire.LedgerRecord) {
	if record.EventPayload != nil {
		state.Set(record.EventPayload.GetPayload().EncodeKey(), nil)
	}
}

func releaseEventPayload(state kv.ReadWriter, record *wire.LedgerRecord) {
	if record.EventPayload != nil {
		state.Delete(record.EventPayload.GetPayload().EncodeKey())
	}
}

// keepPayload takes a reference that may be nil.
func (w *bucketWriter) keepPayload(reference *wire.PayloadReference) {
	if reference != nil {
		w.set(reference.GetPayload().EncodeBucketKey(w.bucketID), nil)
		w.byteCount += int(reference.ByteCount)
	}
}

// keepBodyPayload takes a reference that may be nil.
func (w *bucketWriter) keepBodyPayload(result *wire.LedgerResult, reference *wire.PayloadReference) {
	if w.keepPayload(reference); reference != nil {
		result.State.BodyReference = &wire.BodyReference{BucketId: w.bucketID, ByteCount: reference.ByteCount, Payload: reference}
	}
}
