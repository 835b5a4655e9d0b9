package ledger

import (
	"slices"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A large body is stored apart from its result, so that a lookup costs the same for every size, and in
// parts, so that a reader holds one part at a time. Both sizes belong to the stored format.
const (
	maxInlineBodyBytes = 16 << 10
	partBytes          = 64 << 10
)

// ReadPart returns a copy of one part of a result's body.
func ReadPart(state kv.Reader, key Key, bucketID uint64, partIndex uint32) (part []byte, found bool) {
	return state.Get(encodePartKey(bucketID, key, partIndex))
}

func addBodyReference(result *wire.LedgerResult, bucketID uint64) {
	if byteCount := len(result.State.GetResult().GetBody()); byteCount > maxInlineBodyBytes {
		result.State.BodyReference = &wire.BodyReference{BucketId: bucketID, ByteCount: uint32(byteCount)}
	}
}

// saveInParts moves the body out of a result that has a body reference.
func (l *Ledger) saveInParts(state kv.ReadWriter, bucketID uint64, key Key, result *wire.LedgerResult) {
	byteCount := 0
	set := func(key, value []byte) {
		state.Set(key, value)
		byteCount += len(key) + len(value)
	}
	if result.State.BodyReference != nil {
		partIndex := uint32(0)
		for part := range slices.Chunk(result.State.Result.Body, partBytes) {
			set(encodePartKey(bucketID, key, partIndex), part)
			partIndex++
		}
		result.State.Result.Body = nil
	}
	set(encodeResultKey(bucketID, key), encodeMessage(result))
	l.addToBucket(state, bucketID, byteCount)
}

func (l *Ledger) applySplitResult(state kv.ReadWriter, split *wire.LedgerCommand_SplitResult) {
	key := Key{split.Function, split.InvocationId}
	if result := l.FindResult(state, key); len(result.GetState().GetResult().GetBody()) > maxInlineBodyBytes {
		l.saveInParts(state, result.State.BodyReference.BucketId, key, result)
	}
}
