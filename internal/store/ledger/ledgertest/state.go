// Package ledgertest provides in-memory storage for tests of the ledger.
package ledgertest

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/kv"
)

// State is a kv.ReadWriter. It is not safe for concurrent use.
type State map[string][]byte

// Get returns a copy of the value of key.
func (s State) Get(key []byte) ([]byte, bool) {
	value, found := s[string(key)]
	return bytes.Clone(value), found
}

// Scan visits the keys in [start, end) in order, until visit returns false.
func (s State) Scan(start, end []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if key >= string(start) && (end == nil || key < string(end)) && !visit([]byte(key), s[key]) {
			return
		}
	}
}

// Set stores a copy of value.
func (s State) Set(key, value []byte) { s[string(key)] = bytes.Clone(value) }

// Delete removes key.
func (s State) Delete(key []byte) { delete(s, string(key)) }

// DeleteBucket removes the keys of a bucket.
func (s State) DeleteBucket(id uint64) {
	prefix := string(binary.BigEndian.AppendUint64([]byte{kv.BucketTable}, id))
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
}
