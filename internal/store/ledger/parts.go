package ledger

import (
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A large body is stored apart from its result, so that a lookup costs the same for every size, and in
// parts, so that a reader holds one part at a time. Both sizes belong to the stored format.
const (
	maxInlineBodyBytes = 16 << 10
	partBytes          = 64 << 10
)

// ReadPart returns a copy of one part of a result's body.
func ReadPart(state kv.Getter, key Key, bucketID uint64, partIndex uint32) (part []byte, found bool) {
	return state.Get(encodePartKey(bucketID, key, partIndex))
}

func addBodyReference(result *wire.LedgerResult, bucketID uint64) {
	if byteCount := len(result.State.GetResult().GetBody()); byteCount > maxInlineBodyBytes {
		result.State.BodyReference = &wire.BodyReference{BucketId: bucketID, ByteCount: uint32(byteCount)}
	}
}

// saveInParts moves the body out of a large result, and so leaves result as FindResult would return it.
func (w *bucketWriter) saveInParts(key Key, result *wire.LedgerResult) {
	if addBodyReference(result, w.bucketID); result.State.BodyReference != nil && result.State.BodyReference.Payload == nil {
		partIndex := uint32(0)
		for part := range slices.Chunk(result.State.Result.Body, partBytes) {
			w.set(encodePartKey(w.bucketID, key, partIndex), part)
			partIndex++
		}
		result.State.Result.Body = nil
	}
	w.set(encodeResultKey(w.bucketID, key), encodeMessage(result))
}

func (l *Ledger) applySplitResult(state kv.ReadWriter, split *wire.LedgerCommand_SplitResult) {
	key := Key{split.Function, split.InvocationId}
	if result := l.FindResult(state, key); len(result.GetState().GetResult().GetBody()) > maxInlineBodyBytes {
		w := &bucketWriter{state: state, bucketID: result.State.BodyReference.BucketId}
		w.saveInParts(key, result)
		l.updateBucket(w)
	}
}
