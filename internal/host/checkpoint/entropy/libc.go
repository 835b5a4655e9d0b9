package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	dwarf "github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Until the program's entry point, the first breakpoint is there.
const arc4randomBreakpoint, getrandomBreakpoint, getentropyBreakpoint, srandomBreakpoint = 0, 1, 2, 3

const heapBlockBytes = 1 << 20

// A breakpoint in one of libcFunctions shows its caller exactly, which the stack at its system call does not.
var libcFunctions = map[string]int{
	"arc4random_buf": arc4randomBreakpoint, "getrandom": getrandomBreakpoint, "getentropy": getentropyBreakpoint, "srandom": srandomBreakpoint,
}

// libcObserver follows a program that is not written in Go.
type libcObserver struct {
	pid         int
	breakpoints breakpoints
	startedAt   time.Time
	hasEntered  bool
	// observedCode has the functions with a breakpoint.
	observedCode    []Span
	syscallFunction Span

	sites         map[nativeCall]nativeSite
	unlistedSites []nativeSite
	allowedCounts map[int]int // by index in harmlessNativeDraws
	// seed is the argument of the last call of srandom, and seedCaller its return address or 0.
	seed       uint32
	seedCaller uint64
	// resolverCode has the functions of c-ares in Node.js, by the start of a mapping.
	resolverCode map[uintptr][]Span
	// xoshiroTable is the method table of .NET's unseeded generators, once one has been created.
	xoshiroTable uint64
	// xoshiroCount is the number of them.
	xoshiroCount int
	// openSSLCode has the executable mappings in which OpenSSL has seeded itself.
	openSSLCode []*procfs.ProcMap
	// sqliteFunctions has the result of findSQLiteRandomFunctions, by the address of the generator.
	sqliteFunctions map[uint64][]uint64
	unwinder        unwinder
	unwindingCount  int
	// observesClock is set between a bootstrap's two paths. clockReader names the first read there.
	observesClock bool
	clockReader   string
	marks         drawMarks
	// knownFunctions has the results of listKnownFunctions, by the start of a mapping.
	knownFunctions map[uintptr]map[uint64]string
	// vm is nil until a Java virtual machine reads a random device.
	vm *hotSpot
}

func newLibcObserver(pid int, entryPoint uint64) *libcObserver {
	return &libcObserver{
		pid: pid, startedAt: time.Now(), breakpoints: breakpoints{entryPoint}, sites: map[nativeCall]nativeSite{}, allowedCounts: map[int]int{}, resolverCode: map[uintptr][]Span{},
		marks: drawMarks{callDepths: map[uint64]int{}}, knownFunctions: map[uintptr]map[uint64]string{}, sqliteFunctions: map[uint64][]uint64{}, unwinder: unwinder{pid: pid, tables: map[Span]dwarf.FrameDescriptionEntries{}},
	}
}

func (o *libcObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *libcObserver) handleHit(memory io.ReaderAt, index int, registers unix.PtraceRegs) {
	switch returnAddress := readWord(memory, registers.Rsp); {
	case !o.hasEntered:
		o.hasEntered = true
		o.findFunctions()
	case index == srandomBreakpoint:
		o.seed, o.seedCaller = uint32(registers.Rdi), returnAddress
	case registers.Rsi == 0 || index == getrandomBreakpoint && o.isRuntimeDraw(returnAddress, registers):
	default:
		o.recordCall(memory, nativeCall{returnAddress: returnAddress, byteCount: registers.Rsi}, registers)
	}
}

// isRuntimeDraw recognizes a getrandom by the code at address for malloc, the name of a temporary file or Rust's HashMap.
func (o *libcObserver) isRuntimeDraw(address uint64, registers unix.PtraceRegs) bool {
	byteCount, flags := registers.Rsi, uint64(uint32(registers.Rdx))
	if byteCount != 8 || flags != unix.GRND_NONBLOCK {
		return isRustHashSeed(byteCount, flags)
	}
	mappings := listMappings(o.pid)
	mapping := findCode(mappings, address)
	return mapping != nil && (isLibc(mapping) || !slices.ContainsFunc(mappings, isLibc)) // a static program contains the library
}

func (o *libcObserver) recordSyscallDraw(memory io.ReaderAt, buffer Span, registers unix.PtraceRegs) {
	readsDevice := registers.Orig_rax != unix.SYS_GETRANDOM
	isObserved := slices.ContainsFunc(o.observedCode, func(code Span) bool { return code.contains(registers.Rip) })
	if !readsDevice && (isObserved || o.isRuntimeDraw(registers.Rip, registers)) ||
		readsDevice && (o.recordSQLiteDraw(memory, buffer, registers) || o.recordJavaDraw(registers)) {
		return
	}
	if buffer.Length == xoshiroStateBytes && o.xoshiroTable == 0 {
		o.xoshiroTable = findXoshiroTable(memory, registers)
	}
	caller := o.findCaller(memory, registers)
	if buffer.Length == xoshiroStateBytes {
		if mapping := o.unwinder.findCode(caller); mapping != nil && dotnetNative.MatchString(path.Base(mapping.Pathname)) {
			o.xoshiroCount++
		}
	}
	o.recordCall(memory, nativeCall{caller, buffer.Length, readsDevice}, registers)
}

// findFunctions runs at the program's entry point, when the dynamic linker has loaded its libraries.
func (o *libcObserver) findFunctions() {
	o.breakpoints = breakpoints{}
	for _, mapping := range listMappings(o.pid) {
		if !mapping.Perms.Execute || !isLibc(mapping) {
			continue
		}
		for _, symbol := range readSymbols(o.pid, mapping, elf.STT_FUNC) {
			if index, isTracked := libcFunctions[symbol.Name]; isTracked {
				o.breakpoints[index], o.observedCode = symbol.Value, append(o.observedCode, Span{symbol.Value, symbol.Size})
			} else if symbol.Name == "syscall" {
				o.syscallFunction = Span{symbol.Value, symbol.Size}
			}
		}
	}
}

func (o *libcObserver) finish(process StoppedProcess, findings *Findings) {
	o.reportDraws(process.HasBootstrap, findings)
	o.reportClockRead(findings)
	o.resetSQLiteGenerators(process)
	mappings := listMappings(o.pid)
	hasCode := func(matches func(file string) bool) bool {
		return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Perms.Execute && matches(mapping.Pathname) })
	}
	var seeded []seededGenerator
	if caller := findCode(mappings, o.seedCaller); caller != nil && path.Base(caller.Pathname) == dotnetRuntimeFile { // passes the time
		findings.Renewed = append(findings.Renewed, locateRandomTable(process.Memory, mappings)...)
	} else if o.seedCaller != 0 { // a process has one such generator, so it needs no common verdict
		table := locateRandomTable(process.Memory, mappings)
		isUsed := len(table) > 0 && !bytes.Equal(readBytes(process.Memory, table[0].Address, int(table[0].Length)), computeRandomTable(o.seed))
		findings.compareSeeds(process.Reference, []seededGenerator{{"srand", fmt.Sprint("srand ", o.seed), table, isUsed}})
	}
	if !process.HasBootstrap && hasCode(nodeFile.MatchString) {
		findings.addBarrier("Math.random and node:crypto", "generators of a Node.js without the platform's preload")
	}
	if hasCode(IsRubyInterpreter) {
		seeded = append(seeded, findRubyGenerators(process, mappings)...)
	}
	if vm := openHotSpot(process.Memory, o.pid, mappings); vm != nil {
		seeded = append(seeded, findJavaGenerators(process, vm, mappings, findings)...)
		reportJavaDraws(vm, mappings, o.startedAt, findings)
		findings.ProcessIDFields = prepareProcessHandle(process, vm)
	}
	if hasCode(func(file string) bool { return path.Base(file) == dotnetRuntimeFile }) {
		states := findXoshiroStates(process, mappings, o.xoshiroTable)
		if findings.Renewed = append(findings.Renewed, states...); o.xoshiroCount > countThreadPoolGenerators(process, mappings, states) {
			findings.addBarrier("System.Random", possibleValue)
		}
		seeded = append(seeded, describeStates(process, "System.Random", findSubtractiveStates(process, mappings, o.xoshiroTable))...)
	}
	findings.compareSeeds(process.Reference, seeded)
}

const tableLength, tableTapDistance = 31, 3

// computeRandomTable returns the state that glibc's srandom leaves.
func computeRandomTable(seed uint32) []byte {
	const multiplier, modulus, discardedCount = 16807, math.MaxInt32, 10 * tableLength
	table := [tableLength]int32{int32(max(seed, 1))}
	for index := 1; index < tableLength; index++ {
		table[index] = int32((multiplier*int64(table[index-1])%modulus + modulus) % modulus)
	}
	for index := range discardedCount {
		table[(index+tableTapDistance)%tableLength] += table[index%tableLength]
	}
	content, _ := binary.Append(nil, binary.LittleEndian, table) // the type is valid
	return content
}

// locateRandomTable finds the state of rand and random in glibc's data, by the end of its struct random_data:
//
//	int32_t *state; int rand_type, rand_deg, rand_sep; int32_t *end_ptr;
func locateRandomTable(memory io.ReaderAt, mappings []*procfs.ProcMap) []Span {
	const tableType = 3
	parameters, _ := binary.Append(nil, binary.LittleEndian, []int32{tableType, tableLength, tableTapDistance}) // the type is valid
	for _, data := range mappings {
		if !isLibc(data) || !data.Perms.Write {
			continue
		}
		offset := bytes.Index(readBytes(memory, uint64(data.StartAddr), int(min(data.EndAddr-data.StartAddr, heapBlockBytes))), parameters)
		address := uint64(data.StartAddr) + uint64(offset)
		if table := readWord(memory, address-8); offset >= 0 && readWord(memory, address+16) == table+4*tableLength {
			return []Span{{table, 4 * tableLength}}
		}
	}
	return nil
}

// findCode returns the executable mapping that contains address, or nil.
func findCode(mappings []*procfs.ProcMap, address uint64) *procfs.ProcMap {
	for _, mapping := range mappings {
		if mapping.Perms.Execute && contains(mapping, address) {
			return mapping
		}
	}
	return nil
}

func isLibc(mapping *procfs.ProcMap) bool {
	return strings.HasPrefix(path.Base(mapping.Pathname), "libc.so")
}

// listMappings returns nothing if the process has exited.
func listMappings(pid int) (mappings []*procfs.ProcMap) {
	if process, err := procfs.NewProc(pid); err == nil {
		mappings, _ = process.ProcMaps()
	}
	return mappings
}

// scanAnonymousWords covers the heaps of every allocator and every thread.
func scanAnonymousWords(process StoppedProcess, mappings []*procfs.ProcMap, windowWords int, visit func(address uint64, window []uint64)) {
	for _, mapping := range mappings {
		if mapping.Inode == 0 {
			process.ScanWords(getSpan(mapping), windowWords, visit)
		}
	}
}

func getSpan(mapping *procfs.ProcMap) Span {
	return Span{uint64(mapping.StartAddr), uint64(mapping.EndAddr - mapping.StartAddr)}
}

func contains(mapping *procfs.ProcMap, address uint64) bool {
	return getSpan(mapping).contains(address)
}
