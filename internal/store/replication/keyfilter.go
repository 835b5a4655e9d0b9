package replication

import "github.com/cespare/xxhash/v2"

const (
	// filterKeysPerWord gives each key 16 bits, and each level about 0.5% false positives.
	filterKeysPerWord = 4
	filterBitsPerKey  = 5
	// The levels double from 32 KiB to 32 MiB, and hold 33 million keys together.
	firstLevelWordCount = 4 << 10
	maxFilterLevelCount = 11
)

// keyFilter is a Bloom filter that grows by adding levels. A key's bits in a level share one word, so a lookup
// costs one cache miss for each level. A full filter reports every key as possibly present.
type keyFilter struct {
	levels [][]uint64
	// freeCount is the number of keys that the last level still takes.
	freeCount int
	isFull    bool
}

// hashFilterKey returns the bits of a key in a word, and the number from which each level takes the word's index.
func hashFilterKey(key []byte) (mask, selector uint64) {
	selector = xxhash.Sum64(key)
	for range filterBitsPerKey {
		mask |= 1 << (selector % 64)
		selector /= 64
	}
	return mask, selector
}

func (f *keyFilter) add(key []byte) {
	if f.freeCount == 0 && len(f.levels) == maxFilterLevelCount {
		*f = keyFilter{isFull: true}
	}
	if f.isFull {
		return
	}
	if f.freeCount == 0 {
		wordCount := firstLevelWordCount << len(f.levels)
		f.levels, f.freeCount = append(f.levels, make([]uint64, wordCount)), wordCount*filterKeysPerWord
	}
	mask, selector := hashFilterKey(key)
	level := f.levels[len(f.levels)-1]
	level[selector&uint64(len(level)-1)] |= mask
	f.freeCount--
}

// mayContain reports false only for a key that was never added. A nil filter is empty.
func (f *keyFilter) mayContain(key []byte) bool {
	if f == nil {
		return false
	}
	mask, selector := hashFilterKey(key)
	for _, level := range f.levels {
		if level[selector&uint64(len(level)-1)]&mask == mask {
			return true
		}
	}
	return f.isFull
}
