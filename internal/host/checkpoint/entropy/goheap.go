package entropy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// itabMethodOffset is that of the first method in an interface value's method table.
	itabMethodOffset = 24
	// math/rand.Rand is two interface values with the same source, and then the bytes that Read has left, with their count.
	secondSourceOffset, unreadBytesOffset, unreadCountOffset, maxUnreadCount = 24, 32, 40, 6
	// lockedSourceOffset is that of the pointer to the rngSource in a math/rand.lockedSource.
	lockedSourceOffset = 8
	pcgStateBytes      = 16
	// The seed of a PCG is searched for in this many earlier states. Fewer are searched for a seed of which only one
	// word is recognizable, because a random state would match too often.
	maxPCGStepCount, maxPCGStepCountForOneWord = 1 << 20, 64
	// maxRewoundPCGCount bounds the time of those searches.
	maxRewoundPCGCount = 256
	// maxBarePCGStepCount is lower, because the target of any package variable may be searched.
	maxBarePCGStepCount   = 1 << 12
	maxStaticPointerBytes = 16 << 20
	pcgConstructor        = "math/rand/v2.NewPCG"
)

// interfaceValue is a value of an interface type in the process's memory.
type interfaceValue struct{ address, data uint64 }

// findInterfaceValues returns the values whose first method is one of methodNames, by that name. It includes
// unreachable ones, whose data may have been freed.
func (o *goObserver) findInterfaceValues(process StoppedProcess, methodNames ...string) map[string][]interfaceValue {
	namesByAddress, namesByTable, found := map[uint64]string{}, map[uint64]string{}, map[string][]interfaceValue{}
	for _, name := range methodNames {
		if address := o.program.FindFunction(name).Address; address != 0 {
			namesByAddress[address] = name
		}
	}
	if len(namesByAddress) == 0 {
		return nil
	}
	visit := func(address uint64, words []uint64) {
		if !o.program.Constants.contains(words[0]) {
			return
		}
		name, isKnown := namesByTable[words[0]]
		if !isKnown {
			name = namesByAddress[readWord(process.Memory, words[0]+itabMethodOffset)]
			if len(namesByTable) < maxValueCount {
				namesByTable[words[0]] = name
			}
		}
		if name != "" && len(found[name]) < maxValueCount {
			found[name] = append(found[name], interfaceValue{address, words[1]})
		}
	}
	for _, mapping := range listMappings(o.pid) {
		// A mapping of a data file may reach past its end, where it cannot be read.
		if span := getSpan(mapping); mapping.Inode == 0 || o.program.Constants.contains(span.Address) {
			process.ScanWords(span, 2, visit)
		}
	}
	return found
}

// findUnreadBytes returns what Read has left in each math/rand.Rand whose source differs between copies.
// renewedSources has the addresses of the rngSource values that do.
func (o *goObserver) findUnreadBytes(process StoppedProcess, renewedSources map[uint64]bool) (renewed []Span) {
	const runtimeMethod, lockedMethod, plainMethod = "math/rand.(*runtimeSource).Int63", "math/rand.(*lockedSource).Int63", "math/rand.(*rngSource).Int63"
	if o.program.FindFunction("math/rand.read").Address == 0 {
		return nil
	}
	for method, values := range o.findInterfaceValues(process, runtimeMethod, lockedMethod, plainMethod) {
		for _, value := range values {
			source, count := value.data, readWord(process.Memory, value.address+unreadCountOffset)
			if method == lockedMethod {
				source = readWord(process.Memory, source+lockedSourceOffset)
			}
			// The top-level Rand has two runtimeSource values, behind two method tables.
			isRand := readWord(process.Memory, value.address+secondSourceOffset) == value.data ||
				slices.ContainsFunc(values, func(next interfaceValue) bool { return method == runtimeMethod && next.address == value.address+16 })
			if isRand && (method == runtimeMethod || renewedSources[source]) && 0 < count && count <= maxUnreadCount &&
				readWord(process.Memory, value.address+unreadBytesOffset)>>(8*count+7) == 0 {
				renewed = append(renewed, markUnreadBytes(process, value.address, source))
			}
		}
	}
	return renewed
}

// markUnreadBytes replaces the unread bytes of the Rand at address with a digest of them, their count and the state of
// source. So they stay equal in a copy exactly if the generators are equal. Read ignores the bytes beyond the count.
func markUnreadBytes(process StoppedProcess, address, source uint64) Span {
	unread := Span{address + unreadBytesOffset, maxUnreadCount}
	digest := sha256.Sum256(slices.Concat(readBytes(process.Memory, unread.Address, 16), readBytes(process.Memory, source, ringOffset+8*ringLength)))
	_, _ = process.Memory.WriteAt(digest[:unread.Length], int64(unread.Address)) // was just read
	return unread
}

// findPCGs returns each math/rand/v2.PCG. Its constructor is inlined, so no breakpoint sees the seed. Other memory must
// not be written, and the word after a method table may be no PCG: the runtime has lists of such tables, and a stack
// has leftovers. So a PCG can be renewed only if a package variable is its interface value or points to that, or if its
// state follows from a clock reading.
func (o *goObserver) findPCGs(process StoppedProcess) (generators []seededGenerator) {
	const method = "math/rand/v2.(*PCG).Uint64"
	values := o.findInterfaceValues(process, method)[method]
	mappings := listMappings(o.pid)
	isWritable := func(address uint64) bool {
		return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Perms.Write && contains(mapping, address) })
	}
	values = slices.DeleteFunc(values, func(value interfaceValue) bool {
		return !isWritable(value.data) || o.program.isMethodTable(process.Memory, value.data) ||
			slices.Contains(o.harmlessPCGs, [2]uint64{readWord(process.Memory, value.data), readWord(process.Memory, value.data+8)})
	})
	referencesByAddress := o.findPackageReferences(process, values)
	for address, references := range referencesByAddress {
		generator := describeStates(process, pcgConstructor, []Span{{address, pcgStateBytes}})[0]
		stepCount := -1
		if process.Reference != nil && len(generators) < maxRewoundPCGCount {
			stepCount = countStepsFromClockSeed(process.Memory, address, o.startedAt, maxPCGStepCount)
		}
		// A reading in the current state could be a timestamp in the memory of a freed generator.
		if isIntact := references.hasValue || stepCount > 0 || stepCount == 0 && references.hasData; !isIntact {
			generator.state = nil
		}
		generator.isUsed = stepCount != 0
		generators = append(generators, generator)
	}
	return append(generators, o.findBarePCGs(process, referencesByAddress, isWritable)...)
}

// findBarePCGs returns the PCGs outside known, with the clock as their seed, that a package variable points to. Without an
// interface value, nothing tells one from a structure of a timestamp and a number, so none is renewed.
func (o *goObserver) findBarePCGs(process StoppedProcess, known map[uint64]*packageReferences, isWritable func(address uint64) bool) (generators []seededGenerator) {
	if !o.program.mayCreatePCG {
		return nil
	}
	targets := map[uint64]bool{}
	addTarget := func(word uint64) {
		if word != 0 && word%8 == 0 && len(targets) < maxValueCount && known[word] == nil && isWritable(word) {
			targets[word] = true
		}
	}
	for _, segment := range o.program.Data {
		process.ScanWords(segment, 1, func(_ uint64, words []uint64) { addTarget(words[0]) })
		// ScanWords skips the pages that are as in the file, where the linker may have put the pointer.
		if o.program.Constants.contains(segment.Address) {
			length := min(segment.Length, o.program.Constants.Address+o.program.Constants.Length-segment.Address, maxStaticPointerBytes)
			for word := range slices.Chunk(readBytes(process.Memory, segment.Address, int(length&^7)), 8) {
				addTarget(binary.LittleEndian.Uint64(word))
			}
		}
	}
	isHeapPointer := func(word uint64) bool { return word > math.MaxUint32 && isWritable(word) }
	for address := range targets {
		first, second := readWord(process.Memory, address), readWord(process.Memory, address+8)
		// The runtime has a pointer to a small number of its own that precedes a timestamp.
		isStatic := slices.ContainsFunc(o.program.Data, func(data Span) bool { return data.contains(address) })
		if isStatic && first < uint64(o.startedAt.Unix()) || !isStatic && address%pcgStateBytes != 0 || isHeapPointer(first) || isHeapPointer(second) {
			continue
		}
		maxStepCount := maxBarePCGStepCount
		if min(first, second)>>addressBitCount == 0 { // after a step, both words are random
			maxStepCount = 1
		}
		if stepCount := countStepsFromClockSeed(process.Memory, address, o.startedAt, maxStepCount); stepCount >= 0 {
			fingerprint := computeFingerprint(readBytes(process.Memory, address, pcgStateBytes))
			generators = append(generators, seededGenerator{location: pcgConstructor, fingerprint: fingerprint, isUsed: stepCount > 0})
		}
	}
	return generators
}

// packageReferences tells what package variables hold of an interface value.
type packageReferences struct {
	hasValue bool // the value itself, or a pointer to it
	hasData  bool
}

// findPackageReferences has an entry for the data of each of values.
func (o *goObserver) findPackageReferences(process StoppedProcess, values []interfaceValue) map[uint64]*packageReferences {
	byData, byAddress := map[uint64]*packageReferences{}, map[uint64]*packageReferences{}
	for _, value := range values {
		byData[value.data] = cmp.Or(byData[value.data], &packageReferences{})
		byAddress[value.address] = byData[value.data]
	}
	for _, segment := range o.program.Data {
		if len(values) == 0 {
			break
		}
		process.ScanWords(segment, 1, func(address uint64, words []uint64) {
			if references := cmp.Or(byAddress[address], byAddress[words[0]]); references != nil {
				references.hasValue = true
			} else if references = byData[words[0]]; references != nil {
				references.hasData = true
			}
		})
	}
	return byData
}

// isMethodTable recognizes one by its two types. The runtime creates some in writable memory.
func (p *GoProgram) isMethodTable(memory io.ReaderAt, address uint64) bool {
	return p.Constants.contains(readWord(memory, address)) && p.Constants.contains(readWord(memory, address+8))
}

// countStepsFromClockSeed runs the PCG at address backward until its state has a reading of the clock since startedAt.
// It returns -1 if none of maxStepCount states has one.
func countStepsFromClockSeed(memory io.ReaderAt, address uint64, startedAt time.Time, maxStepCount int) int {
	// The constants of state = state*multiplier + increment, with the multiplier's inverse modulo 2^128.
	const inverseHigh, inverseLow, incrementHigh, incrementLow = 0x7dda22b93979860, 0x98abc8b0716eac8d, 6364136223846793005, 1442695040888963407
	now := time.Now()
	var readings []Span
	for _, unit := range []int64{1, 1e3, 1e6, 1e9} {
		first := startedAt.UnixNano() / unit
		readings = append(readings, Span{uint64(first), uint64(now.UnixNano()/unit - first + 1)})
	}
	isReading := func(word uint64) bool {
		return slices.ContainsFunc(readings, func(span Span) bool { return span.contains(word) })
	}
	isRecognizable := func(word uint64) bool { return word <= math.MaxUint32 || isReading(word) }
	state := readBytes(memory, address, pcgStateBytes)
	high, low := binary.LittleEndian.Uint64(state), binary.LittleEndian.Uint64(state[8:])
	for stepCount := range maxStepCount {
		if (isReading(high) || isReading(low)) && (isRecognizable(high) && isRecognizable(low) || stepCount < maxPCGStepCountForOneWord) {
			return stepCount
		}
		previousLow, borrow := bits.Sub64(low, incrementLow, 0)
		previousHigh, _ := bits.Sub64(high, incrementHigh, borrow)
		high, low = bits.Mul64(previousLow, inverseLow)
		high += previousHigh*inverseLow + previousLow*inverseHigh
	}
	return -1
}
