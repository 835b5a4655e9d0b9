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
	unreportedFile = regexp.MustCompile(`^/var/lang/bin/|/lib(python|node|uv|crypto|c)[-.\d][^/]*$`)
)

// libcObserver follows a program that is not written in Go. It sees no draw that bypasses the C library's functions.
type libcObserver struct {
	pid         int
	breakpoints breakpoints
	// returnAddresses are distinct.
	returnAddresses []uint64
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
	if len(o.returnAddresses) < maxCallSiteCount && !slices.Contains(o.returnAddresses, returnAddress) {
		o.returnAddresses = append(o.returnAddresses, returnAddress)
	}
	return nil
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
