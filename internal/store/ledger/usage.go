package ledger

import (
	"encoding/binary"

	"github.com/burst-runtime/burst/internal/kv"
)

// usageKey selects the size of one function's results in one bucket.
type usageKey struct {
	bucketID uint64
	function string
}

func (k usageKey) encode() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{tableUsages}, k.bucketID), k.function...)
}

func (l *Ledger) readUsages(state kv.Reader) {
	state.Scan([]byte{tableUsages}, []byte{tableUsages + 1}, func(key, value []byte) bool {
		l.usages[usageKey{binary.BigEndian.Uint64(key[1:]), string(key[kv.BucketPrefixBytes:])}] = int64(binary.BigEndian.Uint64(value))
		return true
	})
}

func (l *Ledger) addUsage(state kv.ReadWriter, key usageKey, byteCount int) {
	sum := l.usages[key] + int64(byteCount)
	state.Set(key.encode(), binary.BigEndian.AppendUint64(nil, uint64(sum)))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.usages[key] = sum
}

func (l *Ledger) deleteUsages(state kv.ReadWriter, bucketID uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key := range l.usages {
		if key.bucketID == bucketID {
			state.Delete(key.encode())
			delete(l.usages, key)
		}
	}
}

// AddFunctionBytes adds each function's part of CountResultBytes to byteCounts.
func (l *Ledger) AddFunctionBytes(byteCounts map[string]int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for key, byteCount := range l.usages {
		byteCounts[key.function] += byteCount
	}
}
