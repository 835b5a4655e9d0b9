// Package goentropy observes how a Go program uses entropy during initialization. It finds the memory
// that each copy must fill with new random bytes, and names the call sites whose values copies share.
//
// Hardware breakpoints stop the program in four functions of the standard library. They change no
// memory, and neither a subprocess nor a copy inherits them. See journal/entropy-renewal.md.
package goentropy

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const (
	// maxHitCount bounds the time that one breakpoint adds to initialization.
	maxHitCount      = 1024
	maxCallSiteCount = 256
	auxEntryPoint    = 9 // AT_ENTRY

	seedBreakpoint, bytesBreakpoint = 0, 1
	readerMethod                    = "crypto/rand.(*reader).Read"
)

// breakpointFunctions has the names of each breakpoint's function, the newest Go version's first.
var breakpointFunctions = [tracee.BreakpointCount][]string{
	seedBreakpoint:  {"math/rand.(*rngSource).Seed"},
	bytesBreakpoint: {"crypto/internal/fips140/drbg.Read", readerMethod},
	{"math/rand.globalRand"},
	{"math/rand/v2.(*runtimeSource).Uint64"},
}

// Span is a range of the process's memory.
type Span struct{ Address, Length uint64 }

// Tracker follows one process. The zero value is ready. Its methods must be called on the tracer's thread.
type Tracker struct {
	program     *program // nil unless the process runs a Go program
	breakpoints [tracee.BreakpointCount]uint64
	// hasReaderMethod is set if bytesBreakpoint is in readerMethod.
	hasReaderMethod bool
	hitCounts       [tracee.BreakpointCount]int

	draws     []draw
	sources   map[uint64]source // by address
	variables []variable
}

// draw is one use of entropy or of a seed that differs between processes.
type draw struct {
	frames    []frame
	buffer    uint64 // the address that crypto/rand fills, if any
	isNumber  bool   // the result of a top-level function of math/rand or math/rand/v2
	isRenewed bool
}

// Reset starts over, for a thread that has just executed a program.
func (t *Tracker) Reset(thread *tracee.Thread) error {
	auxVector, err := os.ReadFile(fmt.Sprintf("/proc/%d/auxv", thread.ID))
	if err != nil {
		return tracee.ErrExited
	}
	*t = Tracker{sources: map[uint64]source{}}
	for entry := range slices.Chunk(auxVector, 16) {
		if binary.LittleEndian.Uint64(entry) == auxEntryPoint {
			t.program = openProgram(fmt.Sprintf("/proc/%d/exe", thread.ID), binary.LittleEndian.Uint64(entry[8:]))
		}
	}
	if t.program != nil {
		for index, names := range breakpointFunctions {
			t.breakpoints[index] = t.program.findFunction(names)
		}
		t.hasReaderMethod = t.breakpoints[bytesBreakpoint] == t.program.findFunction([]string{readerMethod})
	}
	return t.SetBreakpoints(thread)
}

// SetBreakpoints must be called for each new thread.
func (t *Tracker) SetBreakpoints(thread *tracee.Thread) error {
	if t.program == nil {
		return nil
	}
	active := t.breakpoints
	for index, hitCount := range t.hitCounts {
		if hitCount >= maxHitCount {
			active[index] = 0
		}
	}
	return thread.SetBreakpoints(active)
}

// HandleTrap continues a thread that has stopped for SIGTRAP.
func (t *Tracker) HandleTrap(thread *tracee.Thread) error {
	registers, err := thread.GetRegisters()
	if err != nil {
		return err
	}
	index := slices.Index(t.breakpoints[:], registers.Rip)
	if index < 0 {
		return thread.DeliverSignal(unix.SIGTRAP)
	}
	if t.hitCounts[index]++; t.hitCounts[index] >= maxHitCount {
		if err := t.SetBreakpoints(thread); err != nil {
			return err
		}
	}
	memory := processMemory(thread.ID)
	frames := t.program.readStack(memory, registers.Rsp, registers.Rbp)
	if index == seedBreakpoint {
		t.recordSeed(memory, registers.Rax, int64(registers.Rbx), frames)
	} else if len(frames) > 0 {
		found := findVariables(memory, frames)
		t.variables = append(t.variables, found...)
		observed := draw{frames: frames, isNumber: index != bytesBreakpoint, isRenewed: len(found) > 0}
		if index == bytesBreakpoint {
			observed.buffer = registers.Rax
			if t.hasReaderMethod {
				observed.buffer = registers.Rbx // follows the receiver
			}
		}
		t.draws = append(t.draws, observed)
	}
	return thread.Continue(0)
}

// Finish returns the memory to renew and the remaining call sites. The process must be stopped.
func (t *Tracker) Finish(memory io.ReaderAt) (renewed []Span, callSites []string) {
	for _, found := range t.variables {
		renewed = append(renewed, found.locate(memory)...)
	}
	for address, seeded := range t.sources {
		spans := seeded.locate(memory, address)
		for _, index := range seeded.drawIndexes {
			t.draws[index].isRenewed = len(spans) > 0
		}
		renewed = append(renewed, spans...)
	}
	isListed := map[[2]frame]bool{}
	for _, observed := range t.draws {
		ends := [2]frame{observed.frames[0], observed.frames[len(observed.frames)-1]}
		if !observed.isRenewed && !isListed[ends] && len(callSites) < maxCallSiteCount {
			isListed[ends] = true
			callSites = append(callSites, t.program.describeCallSite(ends[0], ends[1]))
		}
	}
	return renewed, callSites
}

// processMemory reads the memory of the thread with this ID.
type processMemory int

func (m processMemory) ReadAt(buffer []byte, address int64) (int, error) {
	local := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
	return unix.ProcessVMReadv(int(m), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
}
