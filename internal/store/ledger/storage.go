package ledger

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
)

// formatVersion identifies the key layout below and the meaning of the stored messages.
const formatVersion = 1

// The first byte of a key selects a table. An invocation is encoded as the length of the function
// name, the name and the invocation ID.
const (
	tableMetadata  byte = 'm' // (nothing) -> LedgerMetadata
	tableFence     byte = 'c' // (nothing) -> Fence
	tableFunctions byte = 'f' // function -> SetFunctionRequest
	tableAccounts  byte = 't' // function -> LedgerPermitAccount
	tableRecords   byte = 'u' // invocation -> LedgerRecord
	tableEvents    byte = 'e' // invocation -> event
	tableJournals  byte = 'j' // invocation, index in 32 bits -> JournalEntry
	tableResults   byte = 'r' // bucket ID, invocation -> LedgerResult
	tableBacklogs  byte = 'a' // function -> BacklogAccount; backlog.go has the records
	tableUsages    byte = 'b' // bucket ID, function -> the bytes of its results, in 64 bits
)

// A part of a large result's body is in the result's bucket, so that one range deletion expires both. Its
// key continues with partMarker, which is the length of no function name, the invocation and the part's index.
const partMarker = 0

func encodeFunctionKey(table byte, function string) []byte {
	return append([]byte{table}, function...)
}

func encodeInvocationKey(table byte, key Key) []byte {
	return appendInvocation(append(allocateKey(key), table), key)
}

func encodeResultKey(bucketID uint64, key Key) []byte {
	return appendInvocation(appendBucketPrefix(allocateKey(key), bucketID), key)
}

func encodePartKey(bucketID uint64, key Key, partIndex uint32) []byte {
	prefix := append(appendBucketPrefix(allocateKey(key), bucketID), partMarker)
	return binary.BigEndian.AppendUint32(appendInvocation(prefix, key), partIndex)
}

func allocateKey(key Key) []byte {
	return make([]byte, 0, kv.BucketPrefixBytes+binary.MaxVarintLen16+len(key.Function)+len(key.InvocationID))
}

func appendBucketPrefix(buffer []byte, bucketID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, tableResults), bucketID)
}

func appendInvocation(buffer []byte, key Key) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(key.Function)))
	return append(append(buffer, key.Function...), key.InvocationID...)
}

// encodeMessage panics on failure: every stored field was decoded from a command, so it is valid.
// Replicas compare checksums of the bytes, so the order of map entries is fixed.
func encodeMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("ledger: encode %T: %v", message, err))
	}
	return encoded
}

// messagePointer constrains P to a pointer to the message type T.
type messagePointer[T any] interface {
	*T
	proto.Message
}

// scanTable decodes every value of a table and passes it to visit with the rest of its key.
func scanTable[T any, P messagePointer[T]](state kv.Reader, table byte, visit func(suffix string, message P)) error {
	return scanRange(state, []byte{table}, []byte{table + 1}, func(key []byte, message P) bool {
		visit(string(key[1:]), message)
		return true
	})
}

// scanRange is kv.Reader.Scan with decoded values.
func scanRange[T any, P messagePointer[T]](state kv.Reader, start, end []byte, visit func(key []byte, message P) bool) (err error) {
	state.Scan(start, end, func(key, value []byte) bool {
		message := P(new(T))
		if err = proto.Unmarshal(value, message); err != nil {
			err = fmt.Errorf("decode value of key %q: %w", key, err)
			return false
		}
		return visit(key, message)
	})
	return err
}
