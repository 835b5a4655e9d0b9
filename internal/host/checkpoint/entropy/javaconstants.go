package entropy

import (
	"archive/zip"
	"encoding/binary"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf16"
)

// listJavaSeeds returns the seeds that count as constant: the small ones, the function's Constants, and the
// literals of each loaded class that has a word of seedWords.
func listJavaSeeds(vm *hotSpot, constants *Constants) []uint64 {
	seeds, remainingBytes := constants.cloneNumbers(), maxSearchedBytes
	for _, value := range constants.settings {
		seeds[hashJavaString(value)] = true
	}
	addClass := func(files fs.FS, name string) {
		if remainingBytes <= 0 || len(seeds) >= maxValueCount || !vm.isLoadedFrom(name) {
			return
		}
		if file, err := files.Open(name); err == nil {
			defer file.Close()
			content, _ := io.ReadAll(io.LimitReader(file, maxSearchedFileBytes)) // a part is enough
			if remainingBytes -= len(content); len(findSeedWords(content)) > 0 {
				addClassLiterals(seeds, content)
			}
		}
	}
	constants.walkFiles(func(root *os.Root, name string, size int64) {
		if path.Ext(name) != ".jar" {
			addClass(root.FS(), name)
		} else if file, err := root.Open(name); err == nil {
			defer file.Close()
			if archive, err := zip.NewReader(file, size); err == nil {
				for _, member := range archive.File {
					addClass(archive, member.Name)
				}
			}
		}
	})
	return slices.Collect(maps.Keys(seeds))
}

// isLoadedFrom reports whether fileName ends in the name of a loaded class.
func (vm *hotSpot) isLoadedFrom(fileName string) bool {
	name, hasName := strings.CutSuffix(fileName, ".class")
	for hasName && vm.classes[name] == 0 {
		_, name, hasName = strings.Cut(name, "/")
	}
	return hasName
}

// addClassLiterals adds the integers in a class file's constant pool, the value and the hashCode of each string there,
// and the operand of each sipush. See chapter 4.4 of the Java Virtual Machine Specification.
func addClassLiterals(seeds map[uint64]bool, content []byte) {
	const countOffset, textTag, integerTag, longTag, doubleTag, stringTag, sipushOpcode = 8, 1, 3, 5, 6, 8, 0x11
	entryBytes := map[byte]int{1: 2, 3: 4, 4: 4, 5: 8, 6: 8, 7: 2, 8: 2, 9: 4, 10: 4, 11: 4, 12: 4, 15: 3, 16: 2, 17: 4, 18: 4, 19: 2, 20: 2}
	if len(content) < countOffset+2 {
		return
	}
	texts, stringIndexes, rest := map[int]string{}, []int{}, content[countOffset+2:]
	for index := 1; index < int(binary.BigEndian.Uint16(content[countOffset:])) && len(rest) > 2; index++ {
		tag, length := rest[0], entryBytes[rest[0]]
		if tag == textTag {
			length += int(binary.BigEndian.Uint16(rest[1:]))
		}
		if length == 0 || length >= len(rest) {
			return
		}
		switch entry := rest[1 : 1+length]; tag {
		case textTag:
			texts[index] = string(entry[2:])
		case stringTag:
			stringIndexes = append(stringIndexes, int(binary.BigEndian.Uint16(entry)))
		case integerTag:
			seeds[uint64(int32(binary.BigEndian.Uint32(entry)))] = true
		case longTag:
			seeds[binary.BigEndian.Uint64(entry)] = true
			index++
		case doubleTag:
			index++
		}
		rest = rest[1+length:]
	}
	for _, index := range stringIndexes {
		number, _ := parseLowBits(texts[index])
		seeds[number], seeds[hashJavaString(texts[index])] = true, true
	}
	for ; len(rest) > 2; rest = rest[1:] {
		if rest[0] == sipushOpcode {
			seeds[uint64(int16(binary.BigEndian.Uint16(rest[1:])))] = true
		}
	}
}

func hashJavaString(text string) uint64 {
	var hash int32
	for _, unit := range utf16.Encode([]rune(text)) {
		hash = 31*hash + int32(unit)
	}
	return uint64(hash)
}

// congruentialSequence is state = state*multiplier + increment modulo 2^bitCount, with a full period.
// A generator with a seed starts at the state seed^scrambler.
type congruentialSequence struct{ multiplier, increment, scrambler, bitCount uint64 }

var (
	javaRandomSequence       = congruentialSequence{0x5deece66d, 0xb, 0x5deece66d, 48}
	splittableRandomSequence = congruentialSequence{1, 0x9e3779b97f4a7c15, 0, 64}
)

// getIndex returns the number of steps from 0 to state. A jump by 2^n steps flips bit n and no lower one.
func (s congruentialSequence) getIndex(state uint64) (index uint64) {
	var current uint64
	for bit := range s.bitCount {
		if (current^state)>>bit&1 != 0 {
			current, index = current*s.multiplier+s.increment, index|1<<bit
		}
		s.multiplier, s.increment = s.multiplier*s.multiplier, (s.multiplier+1)*s.increment
	}
	return index
}

// newSeedMatcher returns a function that reports whether a state follows from a listed seed. The more seeds there are,
// the fewer steps it allows, so that a random state of 48 bits matches with a probability of at most 2^-17.
func (s congruentialSequence) newSeedMatcher(listSeeds func() []uint64) func(state uint64) bool {
	listIndexes := sync.OnceValue(func() (indexes []uint64) {
		for _, seed := range listSeeds() {
			indexes = append(indexes, s.getIndex(seed^s.scrambler))
		}
		slices.Sort(indexes)
		return indexes
	})
	return func(state uint64) bool {
		index, indexes := s.getIndex(state), listIndexes()
		position, isSeed := slices.BinarySearch(indexes, index)
		stepCount := (index - indexes[(position+len(indexes)-1)%len(indexes)]) & (1<<s.bitCount - 1)
		return isSeed || stepCount <= 1<<min(s.bitCount-17, 40)/uint64(len(indexes))
	}
}
