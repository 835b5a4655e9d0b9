package entropy

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestRubyRenewalSkipsAGeneratorThatIsBeingFreed(t *testing.T) {
	const dataType, typeName, heap, owner, bignum, bin, chunk, generator, imageBytes = 0x1000, 0x1100, 0x2000, 0x2100, 0x2200, 0x2300, 0x3000, 0x5010, 0x6000
	const variableFixnum = 987654321<<1 | rubyFixnumFlag
	mappings := []*procfs.ProcMap{
		{StartAddr: dataType, EndAddr: heap, Perms: &procfs.ProcMapPermissions{}, Inode: 1, Pathname: "/usr/bin/ruby"},
		{StartAddr: heap, EndAddr: imageBytes, Perms: &procfs.ProcMapPermissions{}},
	}
	for name, testCase := range map[string]struct {
		wordsByIndex map[int]uint64
		isLive       bool
	}{
		"Fixnum seed": {nil, true},
		"Bignum seed": {map[int]uint64{0: bignum}, true},
		"Fixnum seed that demangles to a mapped address": {map[int]uint64{0: bin ^ generator>>12}, true},
		"state with an unmapped address":                 {map[int]uint64{1: 1 << 40}, true},
		"all links":                                      {map[int]uint64{0: chunk, 1: bin, 2: 0, 3: 0}, false},
		"only fd, to a bin":                              {map[int]uint64{0: bin}, false},
		"only fd, to a chunk after a newline":            {map[int]uint64{0: chunk}, false},
		"only bk":                                        {map[int]uint64{1: bin}, false},
		"only fd_nextsize":                               {map[int]uint64{2: 0}, false},
		"only bk_nextsize":                               {map[int]uint64{3: 0}, false},
		"NULL link":                                      {map[int]uint64{0: 0}, false},
		"mangled NULL link":                              {map[int]uint64{0: generator >> 12}, false},
		"mangled link":                                   {map[int]uint64{0: (chunk + 16) ^ generator>>12}, false},
	} {
		t.Run(name, func(t *testing.T) {
			words, source := make([]uint64, imageBytes/8), rand.NewPCG(1, 2)
			words[dataType/8] = typeName
			copy(words[owner/8:], []uint64{0x0c, heap, dataType, 1, generator})
			copy(words[bignum/8:], []uint64{rubyBignumType | 1<<14 | 4<<15, heap, source.Uint64(), source.Uint64()})
			copy(words[bin/8:], []uint64{chunk, chunk})
			copy(words[chunk/8:], []uint64{'\n', 2528 | 1, bin, bin})
			for index := range rubyStateBytes / 8 {
				words[generator/8+1+index] = source.Uint64()
			}
			words[generator/8], words[(generator+rubyNextOffset)/8] = variableFixnum, generator+rubyNextOffset
			for index, word := range testCase.wordsByIndex {
				words[generator/8+index] = word
			}
			image, err := binary.Append(nil, binary.LittleEndian, words)
			require.NoError(t, err)
			copy(image[typeName:], "random/MT")
			process := newImageProcess(t, image, words)

			renewed, _ := new(rubySeeds).renewGenerators(process, mappings)

			if testCase.isLive {
				require.Contains(t, renewed, Span{generator + rubyStateOffset, rubyStateBytes})
			} else {
				require.Empty(t, renewed)
				require.True(t, bytes.Equal(image, readBytes(process.Memory, 0, imageBytes)), "the renewal has written to memory")
			}
		})
	}
}

// The image has no Ractor, only a freed entry of Ractor-local storage that points to a freed generator.
func TestRubyRenewalKeepsAStringInTheGeneratorOfAnEndedRactor(t *testing.T) {
	const keyVariable, keyType, code, heap, key, entry, generator, imageBytes = 0x1000, 0x1100, 0x1200, 0x2000, 0x2100, 0x2200, 0x3010, 0x4000
	const state, next = generator + rubyStateOffset, generator + rubyNextOffset
	mappings := []*procfs.ProcMap{
		{StartAddr: keyVariable, EndAddr: heap, Perms: &procfs.ProcMapPermissions{Execute: true}, Inode: 1, Pathname: "/usr/bin/ruby"},
		{StartAddr: heap, EndAddr: imageBytes, Perms: &procfs.ProcMapPermissions{}},
	}
	words, source := make([]uint64, imageBytes/8), rand.NewPCG(1, 2)
	words[keyVariable/8], words[key/8] = key, keyType
	copy(words[keyType/8:], []uint64{code, code})
	copy(words[entry/8:], []uint64{key, generator})
	for index := range rubyStateBytes / 8 {
		words[state/8+index] = source.Uint64()
	}
	copy(words[generator/8:], []uint64{987654321<<1 | rubyFixnumFlag, 1 << 31})
	copy(words[next/8-1:], []uint64{binary.LittleEndian.Uint64([]byte("a string")), next, 1})
	image, err := binary.Append(nil, binary.LittleEndian, words)
	require.NoError(t, err)
	process, text := newImageProcess(t, image, words), image[next-8:next+1] // it ends in the first byte of next

	renewed, _ := new(rubySeeds).renewGenerators(process, mappings)

	require.Empty(t, renewed)
	knownfailure.Expect(t, "the reset of an ended Ractor's generator zeroes a string's last byte", func(t require.TestingT) {
		require.Equal(t, text, readBytes(process.Memory, next-8, len(text)))
	})
}

// newImageProcess returns a process whose memory is image, and whose scans see words.
func newImageProcess(t *testing.T, image []byte, words []uint64) StoppedProcess {
	memory, err := os.Create(filepath.Join(t.TempDir(), "memory"))
	require.NoError(t, err)
	t.Cleanup(func() { memory.Close() })
	_, err = memory.Write(image)
	require.NoError(t, err)
	scanWords := func(within Span, windowWords int, visit func(uint64, []uint64)) {
		for index := range len(words) - windowWords {
			if address := uint64(8 * index); within.contains(address) {
				visit(address, words[index:index+windowWords])
			}
		}
	}
	return StoppedProcess{Memory: memory, ScanWords: scanWords, Constants: NewConstants(t.TempDir(), nil)}
}
