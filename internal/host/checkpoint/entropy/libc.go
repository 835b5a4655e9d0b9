package entropy

import (
	"debug/elf"
	"fmt"
	"os"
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

var (
	interpreterFunctions = map[string]int{"getrandom": getrandomBreakpoint, "srandom": srandomBreakpoint, "open64": openBreakpoint, "dlopen": dlopenBreakpoint}
	// tracedPath matches a random device, a library of the package, and the null path of dlopen.
	tracedPath    = regexp.MustCompile(`^(/dev/u?random|/var/task/[^\x00]*\.(so[.\d]*|node)|)\x00`)
	libcFunctions = map[string]int{"getrandom": getrandomBreakpoint, "getentropy": getentropyBreakpoint, "srandom": srandomBreakpoint}
	// The bootstraps report their interpreters' draws, and OpenSSL reseeds when the process ID changes.
	unreportedFile = regexp.MustCompile(`^/var/lang/bin/|^\[vdso]$|/lib(python|node|uv|crypto|c)[-.\d][^/]*$`)
	// managedGenerators has, by the file of a virtual machine, the generators whose use cannot be observed.
	managedGenerators = map[string]string{
		"libjvm.so":     "Java's Math.random, ThreadLocalRandom and kept Random objects, if initialization has used them (SecureRandom and UUID are safe)",
		"libcoreclr.so": ".NET's Random.Shared and kept Random objects, if initialization has used them (RandomNumberGenerator and Guid are safe)",
	}
)

// libcObserver follows a program that is not written in Go.
type libcObserver struct {
	pid         int
	breakpoints breakpoints
	// returnAddresses are distinct.
	returnAddresses []uint64
	// isInterpreter is set for a bundled Python or Node.js. Its system calls are traced only once it has
	// opened a tracedPath, because tracing them all would triple the time of a small deploy.
	isInterpreter, hasOpenedTracedPath  bool
	hasEntered                          bool
	syscallFunction, getentropyFunction elf.Symbol
	ruby                                rubySeeds
}

func (o *libcObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *libcObserver) handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error {
	if !o.hasEntered {
		o.hasEntered = true
		o.findFunctions()
		return nil
	}
	if o.isInterpreter && (index == openBreakpoint || index == dlopenBreakpoint) {
		if tracedPath.Match(readBytes(threadMemory(thread.ID), registers.Rdi, maxPathBytes)) {
			o.hasOpenedTracedPath, thread.StopsAtSyscalls = true, true
		}
		return nil
	}
	if index == srandomBreakpoint && !isClockReading(int64(uint32(registers.Rdi))) {
		return nil
	}
	returnAddress := readWord(threadMemory(thread.ID), registers.Rsp)
	if index != srandomBreakpoint && o.ruby.isSeedRequest(returnAddress, registers) {
		result := map[int]uint64{getrandomBreakpoint: rubySeedBytes, getentropyBreakpoint: 0}[index]
		return o.ruby.supplySeed(thread, result, registers)
	}
	o.recordCall(returnAddress)
	return nil
}

// recordSyscall records the code that makes a system call itself or through syscall(3), which has no stack frame.
func (o *libcObserver) recordSyscall(thread *tracee.Thread, registers unix.PtraceRegs) {
	switch memory := threadMemory(thread.ID); {
	case registers.Rip-o.syscallFunction.Value < o.syscallFunction.Size:
		o.recordCall(readWord(memory, registers.Rsp))
	case o.isInterpreter && registers.Rip-o.getentropyFunction.Value < o.getentropyFunction.Size:
		mappings := o.listMappings()
		for index := range uint64(getentropyFrameWords) {
			word := readWord(memory, registers.Rsp+8*index)
			if slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Perms.Execute && contains(mapping, word) }) {
				o.recordCall(word)
				return
			}
		}
	default:
		o.recordCall(registers.Rip)
	}
}

func (o *libcObserver) recordCall(returnAddress uint64) {
	if len(o.returnAddresses) < maxCallSiteCount && !slices.Contains(o.returnAddresses, returnAddress) {
		o.returnAddresses = append(o.returnAddresses, returnAddress)
	}
}

// findFunctions runs at the program's entry point, when the dynamic linker has loaded its libraries.
func (o *libcObserver) findFunctions() {
	o.breakpoints = breakpoints{}
	functions := libcFunctions
	if o.isInterpreter {
		functions = interpreterFunctions
	}
	for _, mapping := range o.listMappings() {
		if !mapping.Perms.Execute {
			continue
		}
		if IsRubyInterpreter(mapping.Pathname) {
			o.ruby.code = append(o.ruby.code, mapping)
		} else if strings.HasPrefix(path.Base(mapping.Pathname), "libc.so") {
			for _, symbol := range readFunctions(o.pid, mapping) {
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

func (o *libcObserver) finish(memory *os.File) (renewed []Span, callSites []string) {
	for _, mapping := range o.listMappings() {
		if mapping.Pathname == "[heap]" {
			o.ruby.resetGenerators(memory, mapping)
		}
		if warning, isManaged := managedGenerators[path.Base(mapping.Pathname)]; isManaged && !slices.Contains(callSites, warning) {
			callSites = append(callSites, warning)
		}
		calls := slices.DeleteFunc(slices.Clone(o.returnAddresses), func(address uint64) bool { return !contains(mapping, address) })
		if len(calls) == 0 || unreportedFile.MatchString(mapping.Pathname) {
			continue
		}
		functions := readFunctions(o.pid, mapping)
		for _, address := range calls {
			location := fmt.Sprintf("offset %#x", address-uint64(mapping.StartAddr)+uint64(mapping.Offset))
			if index := slices.IndexFunc(functions, func(symbol elf.Symbol) bool { return address-1-symbol.Value < symbol.Size }); index >= 0 {
				location = functions[index].Name
			}
			callSites = append(callSites, strings.ToValidUTF8(fmt.Sprintf("%.*s (%s)", maxNameBytes, location, path.Base(mapping.Pathname)), "?"))
		}
	}
	return nil, callSites
}

// listMappings returns nothing if the process has exited.
func (o *libcObserver) listMappings() (mappings []*procfs.ProcMap) {
	if process, err := procfs.NewProc(o.pid); err == nil {
		mappings, _ = process.ProcMaps()
	}
	return mappings
}

func contains(mapping *procfs.ProcMap, address uint64) bool {
	return uint64(mapping.StartAddr) <= address && address < uint64(mapping.EndAddr)
}
