package replication

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	// filterKeysPerBlock gives each key 16 bits, and each level about 0.13% false positives.
	filterKeysPerBlock = 16
	// firstLevelKeyCount takes 32 KiB. Each further level is twice as large as the one before.
	firstLevelKeyCount = 16 << 10
	// selectorMultiplier is odd, and makes the high bits of a product depend on all bits of the hash.
	selectorMultiplier = 0x9e3779b97f4a7c15
)

// filterBlock has one bit of a key in each word.
type filterBlock [8]uint32

// keyFilter is a split block Bloom filter that grows by adding levels, without a limit. A lookup costs one cache miss for each level.
type keyFilter struct {
	levels [][]filterBlock
	// freeCount is the number of keys that the last level still takes.
	freeCount int
}

// hashKey is part of the stored format (bucketindex.go).
func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func makeFilterMask(keyHash uint64) (mask filterBlock) {
	for i := range mask {
		mask[i], keyHash = 1<<(keyHash%32), keyHash/32
	}
	return mask
}

func selectBlock(level []filterBlock, keyHash uint64) *filterBlock {
	index, _ := bits.Mul64(keyHash*selectorMultiplier, uint64(len(level)))
	return &level[index]
}

// addLevel makes room for keyCount keys.
func (f *keyFilter) addLevel(keyCount int) {
	blockCount := keyCount/filterKeysPerBlock + 1
	f.levels, f.freeCount = append(f.levels, make([]filterBlock, blockCount)), blockCount*filterKeysPerBlock
}

func (f *keyFilter) add(keyHash uint64) {
	if f.freeCount == 0 {
		f.addLevel(firstLevelKeyCount << len(f.levels))
	}
	block := selectBlock(f.levels[len(f.levels)-1], keyHash)
	for i, bit := range makeFilterMask(keyHash) {
		block[i] |= bit
	}
	f.freeCount--
}

// mayContain reports false only for a hash that was never added. A nil filter is empty.
func (f *keyFilter) mayContain(keyHash uint64) bool {
	if f == nil {
		return false
	}
	mask := makeFilterMask(keyHash)
	for _, level := range f.levels {
		var missingBits uint32
		for i, word := range selectBlock(level, keyHash) {
			missingBits |= mask[i] &^ word
		}
		if missingBits == 0 {
			return true
		}
	}
	return false
}
