// Package entropy observes how native code uses entropy during initialization. It finds the state
// that each copy must renew, and names the call sites whose values copies share.
//
// Hardware breakpoints stop the program in a few functions of Go's standard library or of the C library.
// They change no memory, and neither a subprocess nor a copy inherits them. See journal/entropy-renewal.md.
package entropy

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/procfile"
)

const (
	defaultHitLimit = 1024
	// maxObservedCallCount is the hit limit of the functions that seed generators. That many hits take under half of
	// the initialization timeout on a busy machine. A process that reaches it fails the deploy.
	maxObservedCallCount = 200_000
	maxCallSiteCount     = 256
	// maxTableBytes bounds the symbol tables that a function's files can make the host read.
	maxTableBytes = 128 << 20
)

// Span is a range of the process's memory.
type Span struct{ Address, Length uint64 }

func (s Span) contains(address uint64) bool { return address-s.Address < s.Length }

// StoppedProcess is a process at its checkpoint.
type StoppedProcess struct {
	// Memory is its /proc/PID/mem, open for writing too.
	Memory *os.File
	// ScanWords passes visit every sequence of windowWords words in the private pages that the process has written.
	ScanWords func(within Span, windowWords int, visit func(address uint64, window []uint64))
	// Constants is nil for a function without settings and files.
	Constants *Constants
	// HasBootstrap is set if a bootstrap renews the generators of the process's interpreter.
	HasBootstrap bool
}

// breakpoints are addresses. 0 is unused.
type breakpoints = [tracee.BreakpointCount]uint64

// observer follows one kind of program.
type observer interface {
	getBreakpoints() breakpoints
	// getHitLimit bounds the time that a breakpoint adds to initialization.
	getHitLimit(index int) int
	// handleHit may change the breakpoints and the thread's registers.
	handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error
	finish(process StoppedProcess) (renewed []Span, callSites []CallSite)
}

// Tracker follows one process. The zero value is ready. Its methods must be called on the tracer's thread.
type Tracker struct {
	// GoProgram is nil unless the process runs one.
	GoProgram *GoProgram

	observer         observer // nil until the process executes a program
	hitCounts        [tracee.BreakpointCount]int
	syscallStopCount int
	pid              int
	// deviceReads has the length of the last read from each descriptor of /dev/urandom or /dev/random.
	deviceReads map[int32]uint64
}

// Reset starts over, for a thread that has just executed a program.
func (t *Tracker) Reset(thread *tracee.Thread) error {
	auxVector, err := os.ReadFile(fmt.Sprintf("/proc/%d/auxv", thread.ID))
	if err != nil {
		return tracee.ErrExited
	}
	entryPoint := procfile.GetAuxValue(auxVector, procfile.AuxEntryPoint)
	executable, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", thread.ID)) // fails only after an exit
	isInterpreter := strings.HasPrefix(executable, "/var/lang/bin/")
	*t = Tracker{pid: thread.ID, deviceReads: map[int32]uint64{}, observer: &libcObserver{
		pid: thread.ID, isInterpreter: isInterpreter, breakpoints: breakpoints{entryBreakpoint: entryPoint}, calls: map[uint64]*nativeCall{},
		resolverCode: map[uintptr][]Span{},
	}}
	if t.GoProgram = openGoProgram(procfile.Path(thread.ID, "exe"), entryPoint); t.GoProgram != nil {
		t.observer = newGoObserver(thread.ID, t.GoProgram)
	}
	return t.SetBreakpoints(thread)
}

// SetBreakpoints must be called for each new thread.
func (t *Tracker) SetBreakpoints(thread *tracee.Thread) error {
	if t.observer == nil {
		return nil
	}
	active := t.observer.getBreakpoints()
	for index, hitCount := range t.hitCounts {
		if hitCount >= t.observer.getHitLimit(index) {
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
	var addresses breakpoints
	if t.observer != nil {
		addresses = t.observer.getBreakpoints()
	}
	index := slices.Index(addresses[:], registers.Rip)
	if index < 0 {
		return thread.DeliverSignal(unix.SIGTRAP)
	}
	if err := t.observer.handleHit(thread, index, registers); err != nil {
		return err
	}
	if t.hitCounts[index]++; t.hitCounts[index] >= t.observer.getHitLimit(index) || t.observer.getBreakpoints() != addresses {
		if err := t.SetBreakpoints(thread); err != nil {
			return err
		}
	}
	return thread.Continue(0)
}

// Finish returns the memory that each copy must fill with random bytes, and the call sites that remain.
// It may write to the process's memory.
func (t *Tracker) Finish(process StoppedProcess) (renewed []Span, callSites []CallSite) {
	process.Constants = cmp.Or(process.Constants, NewConstants("", nil))
	renewed, callSites = t.observer.finish(process)
	renewed = append(renewed, findSQLiteGenerators(process, t.pid)...)
	if len(t.deviceReads) > 0 {
		callSites = append(callSites, CallSite{"a read of /dev/urandom", t.describeDeviceBuffer()})
	}
	if slices.Max(t.hitCounts[:]) >= maxObservedCallCount {
		callSites = append(callSites, CallSite{"initialization", fmt.Sprintf("generators that were not observed, after %d calls of getrandom, getentropy, srand or NewSource", maxObservedCallCount)})
	}
	return renewed, callSites
}

// supplyBytes completes a call that fills a buffer with entropy in place of the function, to learn the
// bytes. registers hold the function's results. If address is not writable, the function runs and the
// result is nil.
func supplyBytes(thread *tracee.Thread, address uint64, length int, registers unix.PtraceRegs) ([]byte, error) {
	memory, supplied := tracee.Memory(thread.ID), make([]byte, length)
	_, _ = rand.Read(supplied) // never fails
	if byteCount, _ := memory.WriteAt(supplied, int64(address)); byteCount != length {
		return nil, nil
	}
	registers.Rip, registers.Rsp = readWord(memory, registers.Rsp), registers.Rsp+8
	return supplied, thread.SetRegisters(registers)
}

// readWord returns 0 for an address that is not mapped.
func readWord(memory io.ReaderAt, address uint64) uint64 {
	return binary.LittleEndian.Uint64(readBytes(memory, address, 8))
}

// readBytes returns zeros from the first address that is not mapped.
func readBytes(memory io.ReaderAt, address uint64, length int) []byte {
	content := make([]byte, length)
	_, _ = memory.ReadAt(content, int64(address))
	return content
}
