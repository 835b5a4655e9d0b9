package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// Payload names a large value that is stored outside the log and the records. A state machine keeps it by writing an empty
// record under one of its two keys, in the command that was proposed with it or while it holds the other key.
type Payload struct {
	// ID is random, so a payload has one owner and needs no reference count.
	ID        [2]uint64
	ByteCount uint32
}

const (
	// EncodedPayloadBytes is the size that Payload.Append adds.
	EncodedPayloadBytes = 8 + 8 + 4
	// PayloadMarker follows DiskTable or a bucket's prefix in the key of a payload, and in no other key.
	PayloadMarker = 0xff
)

// NewPayload returns an unused name for byteCount bytes.
func NewPayload(byteCount int) Payload {
	return Payload{[2]uint64{rand.Uint64(), rand.Uint64()}, uint32(byteCount)}
}

// Append appends the encoding of p to buffer.
func (p Payload) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, p.ID[0]), p.ID[1]), p.ByteCount)
}

// DecodePayload needs at least EncodedPayloadBytes.
func DecodePayload(encoded []byte) Payload {
	return Payload{[2]uint64{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}, binary.BigEndian.Uint32(encoded[16:])}
}

func (p Payload) String() string { return fmt.Sprintf("%x", p.Append(nil)) }

// EncodeKey returns the key that keeps p until it is deleted.
func (p Payload) EncodeKey() []byte { return p.Append([]byte{DiskTable, PayloadMarker}) }

// EncodeBucketKey returns the key that keeps p for as long as a bucket exists.
func (p Payload) EncodeBucketKey(bucketID uint64) []byte {
	return p.Append(append(binary.BigEndian.AppendUint64([]byte{BucketTable}, bucketID), PayloadMarker))
}

// ParsePayloadKey reports whether key keeps a payload, and returns that.
func ParsePayloadKey(key []byte) (_ Payload, isPayload bool) {
	switch prefixBytes := len(key) - 1 - EncodedPayloadBytes; {
	case prefixBytes == 1 && key[0] == DiskTable, prefixBytes == BucketPrefixBytes && key[0] == BucketTable:
		return DecodePayload(key[prefixBytes+1:]), key[prefixBytes] == PayloadMarker
	default:
		return Payload{}, false
	}
}

// ScanPayloads visits every payload that state keeps, with its key. It reads one other record of each bucket.
func ScanPayloads(state Reader, visit func(key []byte, payload Payload)) {
	scanPrefix := func(prefix []byte) {
		start := append(prefix[:len(prefix):len(prefix)], PayloadMarker)
		state.Scan(start, append(Payload{[2]uint64{^uint64(0), ^uint64(0)}, ^uint32(0)}.Append(start), 0), func(key, _ []byte) bool {
			if payload, isPayload := ParsePayloadKey(key); isPayload {
				visit(key, payload)
			}
			return true
		})
	}
	scanPrefix([]byte{DiskTable})
	for bucketID, isFound := uint64(0), true; isFound; bucketID++ {
		isFound = false
		state.Scan(binary.BigEndian.AppendUint64([]byte{BucketTable}, bucketID), []byte{BucketTable + 1}, func(key, _ []byte) bool {
			if isFound = len(key) >= BucketPrefixBytes; isFound {
				bucketID = binary.BigEndian.Uint64(key[1:])
			}
			return !isFound
		})
		if isFound {
			scanPrefix(binary.BigEndian.AppendUint64([]byte{BucketTable}, bucketID))
		}
	}
}
