package replication

import "github.com/cespare/xxhash/v2"

const (
	// filterKeysPerBlock gives each key 16 bits, and each level about 0.13% false positives.
	filterKeysPerBlock = 16
	// The levels double from 32 KiB to 32 MiB, and hold 33 million keys together.
	firstLevelBlockCount = 1 << 10
	maxFilterLevelCount  = 11
)

// filterBlock has one bit of a key in each word.
type filterBlock [8]uint32

// keyFilter is a split block Bloom filter that grows by adding levels. A lookup costs one cache miss for each
// level. A full filter reports every key as possibly present.
type keyFilter struct {
	levels [][]filterBlock
	// freeCount is the number of keys that the last level still takes.
	freeCount int
	isFull    bool
}

// hashFilterKey returns the bits of a key, and the number from which each level takes the index of their block.
func hashFilterKey(key []byte) (mask filterBlock, selector uint64) {
	selector = xxhash.Sum64(key)
	for i := range mask {
		mask[i], selector = 1<<(selector%32), selector/32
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
		blockCount := firstLevelBlockCount << len(f.levels)
		f.levels, f.freeCount = append(f.levels, make([]filterBlock, blockCount)), blockCount*filterKeysPerBlock
	}
	mask, selector := hashFilterKey(key)
	level := f.levels[len(f.levels)-1]
	for i, bit := range mask {
		level[selector&uint64(len(level)-1)][i] |= bit
	}
	f.freeCount--
}

// mayContain reports false only for a key that was never added. A nil filter is empty.
func (f *keyFilter) mayContain(key []byte) bool {
	if f == nil {
		return false
	}
	mask, selector := hashFilterKey(key)
	for _, level := range f.levels {
		var missingBits uint32
		for i, word := range &level[selector&uint64(len(level)-1)] {
			missingBits |= mask[i] &^ word
		}
		if missingBits == 0 {
			return true
		}
	}
	return f.isFull
}
