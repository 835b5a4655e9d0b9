package entropy

import (
	"maps"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// findRubyGenerators finds seeded generators through their owners, because a generator's own bytes survive free.
// live has those of Random objects and the main Ractor's default one. unverified has the default ones of other
// Ractors, whose owner is a hash table entry that survives free too.
func findRubyGenerators(process StoppedProcess, mappings []*procfs.ProcMap) (live, unverified []uint64) {
	// struct RTypedData { VALUE flags, klass; rb_data_type_t *type; VALUE typed_flag; void *data; }
	// Since Ruby 4.0, type is the fourth word. The collector changes flags after it has freed data.
	const objectWords, dataType = 5, 0x0c
	const typeName, ruby2TypeName = "random/MT\x00", "random\x00"
	interpreter := slices.DeleteFunc(slices.Clone(mappings), func(mapping *procfs.ProcMap) bool { return !IsRubyInterpreter(mapping.Pathname) })
	isRandomByType := map[uint64]bool{}
	isRandomType := func(address uint64) bool {
		isRandom, isKnown := isRandomByType[address]
		if !isKnown && len(isRandomByType) < maxValueCount && isMapped(interpreter, address) {
			name := string(readBytes(process.Memory, readWord(process.Memory, address), len(typeName)))
			isRandom = name == typeName || name[:len(ruby2TypeName)] == ruby2TypeName
			isRandomByType[address] = isRandom
		}
		return isRandom
	}
	isLive, keys := map[uint64]bool{}, findRubyStorageKeys(process, mappings, interpreter)
	addGenerator := func(generator uint64, hasLiveOwner bool) {
		if !isLive[generator] && isSeededRubyGenerator(process.Memory, generator) {
			isLive[generator] = hasLiveOwner
		}
	}
	for _, key := range keys {
		addGenerator(readWord(process.Memory, key+8), true)
	}
	scanAnonymousWords(process, mappings, objectWords, func(_ uint64, words []uint64) {
		if words[0]&rubyTypeMask == dataType && isAlignedPointer(words[1]) && (words[3] == 1 && isRandomType(words[2]) || isRandomType(words[3])) {
			if !isFreedRubyGenerator(process.Memory, mappings, words[4]) {
				addGenerator(words[4], true)
			}
		} else if slices.Contains(keys, words[0]) {
			addGenerator(words[1], false)
		}
	})
	for _, generator := range slices.Sorted(maps.Keys(isLive)) {
		if isLive[generator] {
			live = append(live, generator)
		} else if hasRubyGeneratorContent(process.Memory, generator) {
			unverified = append(unverified, generator)
		}
	}
	return live, unverified
}

// isFreedRubyGenerator reports whether free has stored a link in generator. A thread can be stopped between any two
// of those stores, or before the collector has changed the owner's flags.
func isFreedRubyGenerator(memory *os.File, mappings []*procfs.ProcMap, generator uint64) bool {
	// glibc's bk, fd_nextsize and bk_nextsize overlap the state, whose words are uniformly distributed.
	for _, offset := range []uint64{8, 16, 24} {
		if link := readWord(memory, generator+offset); link == 0 || isAlignedPointer(link) && isMapped(mappings, link) {
			return true
		}
	}
	seed := readWord(memory, generator)
	if seed&rubyFixnumFlag == 0 {
		// Where a Bignum has its class, the header of a free chunk has an odd size.
		return readWord(memory, seed)&rubyTypeMask != rubyBignumType || !isAlignedPointer(readWord(memory, seed+8))
	}
	// A mangled link of glibc's tcache can be odd. It is NULL or points to a chunk of the same bin.
	const manglingShift, chunkAlignment, binWidth = 12, 16, 2048
	link := seed ^ generator>>manglingShift
	return link == 0 || link%chunkAlignment == 0 && readWord(memory, link-8)-rubyNextOffset < binWidth
}

// findRubyStorageKeys returns the keys of Ractor-local storage in the interpreter's static variables. They are never freed.
//
//	struct { struct { void (*mark)(void *), (*free)(void *); } *type; void *main_ractor_value; }
func findRubyStorageKeys(process StoppedProcess, mappings, interpreter []*procfs.ProcMap) (keys []uint64) {
	code := slices.DeleteFunc(slices.Clone(interpreter), func(mapping *procfs.ProcMap) bool { return !mapping.Perms.Execute })
	for index, mapping := range mappings {
		isBSS := index > 0 && mapping.Inode == 0 && mappings[index-1].EndAddr == mapping.StartAddr && IsRubyInterpreter(mappings[index-1].Pathname)
		if !isBSS && !IsRubyInterpreter(mapping.Pathname) {
			continue
		}
		variables := getSpan(mapping)
		variables.Length = min(variables.Length, heapBlockBytes) // the kernel merges .bss with the next anonymous mapping
		process.ScanWords(variables, 1, func(_ uint64, words []uint64) {
			if !isAlignedPointer(words[0]) || isMapped(interpreter, words[0]) || len(keys) == maxRubyStorageKeyCount {
				return
			}
			keyType := readWord(process.Memory, words[0])
			if isMapped(interpreter, keyType) && isMapped(code, readWord(process.Memory, keyType)) && isMapped(code, readWord(process.Memory, keyType+8)) {
				keys = append(keys, words[0])
			}
		})
	}
	return keys
}

func isAlignedPointer(word uint64) bool {
	return word != 0 && word%8 == 0 && word>>addressBitCount == 0
}

func isMapped(mappings []*procfs.ProcMap, address uint64) bool {
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return contains(mapping, address) })
}
