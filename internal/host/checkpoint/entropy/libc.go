package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const entryBreakpoint, getrandomBreakpoint, getentropyBreakpoint, srandomBreakpoint = 0, 1, 2, 3

// In a bundled interpreter, these take the index of the entry point and that of getentropy.
const openBreakpoint, dlopenBreakpoint = entryBreakpoint, getentropyBreakpoint

// getentropyFrameWords bounds the stack frame of getentropy, with its return address.
const getentropyFrameWords = 8

const maxPathBytes = 512

const unobservedJavaGenerators = "Java's other RandomGenerator algorithms, and subclasses of Random with their own state, if initialization has kept them"

// moveToEDIOpcode passes a literal as a call's first argument.
const moveToEDIOpcode = 0xbf

var (
	interpreterFunctions = map[string]int{"getrandom": getrandomBreakpoint, "srandom": srandomBreakpoint, "open64": openBreakpoint, "dlopen": dlopenBreakpoint}
	// tracedPath matches a random device, a library of the package, and the null path of dlopen.
	tracedPath    = regexp.MustCompile(`^(/dev/u?random|/var/task/[^\x00]*\.(so[.\d]*|node)|)\x00`)
	libcFunctions = map[string]int{"getrandom": getrandomBreakpoint, "getentropy": getentropyBreakpoint, "srandom": srandomBreakpoint}
	// The bootstraps report their interpreters' draws, and OpenSSL reseeds when the process ID changes.
	unreportedFile = regexp.MustCompile(`^/var/lang/bin/|^\[vdso]$|/lib(python|node|uv|crypto|c)[-.\d][^/]*$`)
)

// libcObserver follows a program that is not written in Go.
type libcObserver struct {
	pid         int
	breakpoints breakpoints
	calls       map[uint64]*nativeCall // by return address
	// seed is the argument of the last call of srandom, if hasSeed is set.
	seed                                  uint32
	hasSeed, hasClockSeed, hasLiteralSeed bool
	// isInterpreter is set for a bundled Python or Node.js. Its system calls are traced only once it has
	// opened a tracedPath, because tracing them all would triple the time of a small deploy.
	isInterpreter, hasOpenedTracedPath  bool
	hasEntered, isJava                  bool
	syscallFunction, getentropyFunction elf.Symbol
	ruby                                rubySeeds
	// resolverCode has the functions of c-ares in Node.js, by the start of a mapping.
	resolverCode map[uintptr][]Span
	// xoshiroTable is the method table of .NET's unseeded generators, once one has been created.
	xoshiroTable uint64
}

func (o *libcObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *libcObserver) getHitLimit(index int) int {
	if o.isPathBreakpoint(index) {
		return defaultHitLimit
	}
	return maxObservedCallCount
}

func (o *libcObserver) isPathBreakpoint(index int) bool {
	return o.isInterpreter && (index == openBreakpoint || index == dlopenBreakpoint)
}

func (o *libcObserver) handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error {
	if !o.hasEntered {
		o.hasEntered = true
		o.findFunctions()
		return nil
	}
	if o.isPathBreakpoint(index) {
		if tracedPath.Match(readBytes(tracee.Memory(thread.ID), registers.Rdi, maxPathBytes)) {
			o.hasOpenedTracedPath, thread.StopsAtSyscalls = true, true
		}
		return nil
	}
	if index == srandomBreakpoint {
		o.seed, o.hasSeed = uint32(registers.Rdi), true
		o.hasClockSeed = isClockReading(int64(o.seed))
		memory := tracee.Memory(thread.ID)
		callerCode := readBytes(memory, readWord(memory, registers.Rsp)-maxArgumentDistance, maxArgumentDistance)
		o.hasLiteralSeed = bytes.Contains(callerCode, binary.LittleEndian.AppendUint32([]byte{moveToEDIOpcode}, o.seed))
		return nil
	}
	returnAddress := readWord(tracee.Memory(thread.ID), registers.Rsp)
	if o.ruby.isSeedRequest(returnAddress, registers) {
		result := map[int]uint64{getrandomBreakpoint: rubySeedBytes, getentropyBreakpoint: 0}[index]
		return o.ruby.supplySeed(thread, result, registers)
	}
	o.recordCall(returnAddress, registers.Rsi)
	return nil
}

// recordSyscall records the code that makes a system call itself or through syscall(3), which has no stack frame.
func (o *libcObserver) recordSyscall(thread *tracee.Thread, registers unix.PtraceRegs) {
	switch memory := tracee.Memory(thread.ID); {
	case registers.Rip-o.syscallFunction.Value < o.syscallFunction.Size:
		o.recordCall(readWord(memory, registers.Rsp), registers.Rsi)
	case o.isInterpreter && registers.Rip-o.getentropyFunction.Value < o.getentropyFunction.Size:
		mappings := listMappings(o.pid)
		for index := range uint64(getentropyFrameWords) {
			word := readWord(memory, registers.Rsp+8*index)
			if slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Perms.Execute && contains(mapping, word) }) {
				o.recordCall(word, registers.Rsi)
				return
			}
		}
	default:
		o.recordCall(registers.Rip, registers.Rsi)
	}
}

// findFunctions runs at the program's entry point, when the dynamic linker has loaded its libraries.
func (o *libcObserver) findFunctions() {
	o.breakpoints = breakpoints{}
	functions := libcFunctions
	if o.isInterpreter {
		functions = interpreterFunctions
	}
	for _, mapping := range listMappings(o.pid) {
		if !mapping.Perms.Execute {
			continue
		}
		if IsRubyInterpreter(mapping.Pathname) {
			o.ruby.code = append(o.ruby.code, mapping)
		} else if isLibc(mapping) {
			for _, symbol := range readSymbols(o.pid, mapping, elf.STT_FUNC) {
				if index, isTracked := functions[symbol.Name]; isTracked {
					o.breakpoints[index] = symbol.Value
				} else if symbol.Name == "syscall" {
					o.syscallFunction = symbol
				} else if symbol.Name == "getentropy" {
					o.getentropyFunction = symbol
				}
			}
		}
	}
}

func (o *libcObserver) finish(process StoppedProcess) (renewed []Span, callSites []CallSite) {
	memory, mappings, isSeedRenewed := process.Memory, listMappings(o.pid), false
	hasVariableSeed := o.hasClockSeed || o.hasSeed && !o.hasLiteralSeed && !process.Constants.containsNumber(uint64(o.seed))
	if !process.HasBootstrap {
		callSites = o.listInterpreterGenerators(mappings)
	}
	if len(o.ruby.code) > 0 {
		spans, unknownCount := o.ruby.renewGenerators(process, mappings)
		renewed, callSites = spans, append(callSites, describeUnknownSeeds("Ruby's Random", unknownCount)...)
	}
	for _, mapping := range mappings {
		if hasVariableSeed && isLibc(mapping) && mapping.Perms.Write {
			spans := locateRandomTable(memory, mapping)
			renewed, isSeedRenewed = append(renewed, spans...), isSeedRenewed || len(spans) > 0
		}
		if !mapping.Perms.Execute {
			continue
		}
		name := path.Base(mapping.Pathname)
		if name == "libjvm.so" {
			o.isJava = true
			spans, unrenewed := findJavaGenerators(process, o.pid, mapping, mappings)
			renewed, callSites = append(renewed, spans...), append(callSites, unrenewed...)
			callSites = append(callSites, CallSite{Location: unobservedJavaGenerators})
		}
		if name == dotnetRuntimeFile {
			spans, unknown := limitUnknownSeeds("System.Random", findSubtractiveStates(process, mappings, o.xoshiroTable))
			renewed, callSites = slices.Concat(renewed, spans, findXoshiroStates(process, mappings, o.xoshiroTable)), append(callSites, unknown...)
		}
		if !unreportedFile.MatchString(mapping.Pathname) {
			callSites = append(callSites, o.listCallSites(mapping)...)
		}
	}
	if hasVariableSeed && !isSeedRenewed {
		callSites = append(callSites, CallSite{"srand", "a generator whose seed differs between processes"})
	} else if hasVariableSeed && !o.hasClockSeed {
		callSites = append(callSites, DescribeUnknownSeed("srand"))
	}
	return renewed, callSites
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
