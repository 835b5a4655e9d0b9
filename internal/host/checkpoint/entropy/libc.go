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

var (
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
	// syscallFunction is the C library's syscall(3).
	syscallFunction elf.Symbol
	ruby            rubySeeds
}

func (o *libcObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *libcObserver) handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error {
	if index == entryBreakpoint {
		o.findFunctions()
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
	if registers.Rip-o.syscallFunction.Value < o.syscallFunction.Size {
		registers.Rip = readWord(threadMemory(thread.ID), registers.Rsp)
	}
	o.recordCall(registers.Rip)
}

func (o *libcObserver) recordCall(returnAddress uint64) {
	if len(o.returnAddresses) < maxCallSiteCount && !slices.Contains(o.returnAddresses, returnAddress) {
		o.returnAddresses = append(o.returnAddresses, returnAddress)
	}
}

// findFunctions runs at the program's entry point, when the dynamic linker has loaded its libraries.
func (o *libcObserver) findFunctions() {
	o.breakpoints = breakpoints{}
	for _, mapping := range o.listMappings() {
		if !mapping.Perms.Execute {
			continue
		}
		if IsRubyInterpreter(mapping.Pathname) {
			o.ruby.code = append(o.ruby.code, mapping)
		} else if strings.HasPrefix(path.Base(mapping.Pathname), "libc.so") {
			for _, symbol := range readFunctions(o.pid, mapping) {
				if index, isTracked := libcFunctions[symbol.Name]; isTracked {
					o.breakpoints[index] = symbol.Value
				} else if symbol.Name == "syscall" {
					o.syscallFunction = symbol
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
