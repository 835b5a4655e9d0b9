// Package entropy observes how native code uses entropy during initialization. It finds the state that each copy
// must renew, and reports every other draw as a barrier unless it is listed as harmless.
//
// A seccomp filter stops the program at the system calls that return entropy, and hardware breakpoints stop it in a
// few functions of Go's standard library or of the C library. A copy has neither. See journal/native-barriers.md.
package entropy

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// maxHitCount bounds the time that a breakpoint adds to initialization. Reaching it is a barrier.
	maxHitCount = 100_000
	// maxCallSiteCount bounds the call sites that are told apart. Reaching it is a barrier.
	maxCallSiteCount = 1024
	// maxGeneratorCount bounds the renewed spans, each of which is a system call in the restore program.
	maxGeneratorCount = 25_000
	// maxTableBytes bounds the symbol tables that a function's files can make the host read.
	maxTableBytes = 128 << 20
	// maxValueCount bounds the memory of a search in the function's heap.
	maxValueCount = 1 << 20
	// wholeProcess is the location of a barrier that has no single call site.
	wholeProcess = "initialization"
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
	// Reference has the Fingerprints of the first initialization, and is nil in that one.
	Reference []string
	// HasBootstrap is set if a bootstrap reports and renews the draws of the process's interpreter.
	HasBootstrap bool
}

// breakpoints are addresses. 0 is unused.
type breakpoints = [tracee.BreakpointCount]uint64

// observer follows one kind of program.
type observer interface {
	getBreakpoints() breakpoints
	// handleHit may change the breakpoints.
	handleHit(memory io.ReaderAt, index int, registers unix.PtraceRegs)
	// recordSyscallDraw gets a completed getrandom, or a read of a random device, that has filled buffer.
	recordSyscallDraw(memory io.ReaderAt, buffer Span, registers unix.PtraceRegs)
	// recordProcessIDRead gets each getpid once hasSeededOpenSSL is true.
	hasSeededOpenSSL() bool
	recordProcessIDRead(memory io.ReaderAt, registers unix.PtraceRegs)
	finish(process StoppedProcess, findings *Findings)
}

// Tracker follows one process. The zero value is ready. Its methods must be called on the tracer's thread.
type Tracker struct {
	// IsEarlyRun makes a read of the wall clock a barrier. It must be set before Reset.
	IsEarlyRun bool
	// GoProgram is nil unless the process runs one.
	GoProgram *GoProgram
	// ConnectSites has the call site of a Go program's last connect on each descriptor.
	ConnectSites map[uint64]string
	// SessionSites has the call site at which a Go program has first given a connection session state.
	SessionSites map[Protocol]string
	// FilterCount is the number of seccomp filters that the tracker has installed in the process.
	FilterCount uint64

	observer          observer // nil until the process executes a program
	hitCounts         [tracee.BreakpointCount]int
	pid               int
	observesProcessID bool
	// isWatched is set for the descriptors whose reads stop the process.
	isWatched map[uint64]bool
	// findings has the barriers that no observer reports, such as the draws of subprocesses.
	findings Findings
}

// Reset follows the program that thread has just executed.
func (t *Tracker) Reset(thread *tracee.Thread, inject Injector) error {
	auxVector, err := os.ReadFile(procfile.Path(thread.ID, "auxv"))
	if err != nil {
		return tracee.ErrExited
	}
	if t.observer == nil {
		t.pid, t.isWatched, t.ConnectSites = thread.ID, map[uint64]bool{}, map[uint64]string{}
		if err := t.installFilter(thread, inject, buildDrawFilter()); err != nil {
			return err
		} else if t.IsEarlyRun {
			if err := t.installClockFilters(thread, inject); err != nil {
				return err
			}
		}
	} else if previous, isLibc := t.observer.(*libcObserver); isLibc { // a script can pass a draw on in the environment
		previous.reportDraws(false, &t.findings)
	}
	entryPoint := procfile.GetAuxValue(auxVector, procfile.AuxEntryPoint)
	t.observer, t.hitCounts = newLibcObserver(thread.ID, entryPoint), [tracee.BreakpointCount]int{}
	if t.GoProgram = openGoProgram(procfile.Path(thread.ID, "exe"), entryPoint); t.GoProgram != nil {
		goObserver := newGoObserver(thread.ID, t.GoProgram)
		if t.observer, t.SessionSites = goObserver, goObserver.sessionSites; t.SessionSites != nil {
			if err := t.installFilter(thread, inject, seccomp.BuildTraceFilter(seccomp.AnyArgument, unix.SYS_WRITE)); err != nil {
				return err
			}
		}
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
	var addresses breakpoints
	if t.observer != nil {
		addresses = t.observer.getBreakpoints()
	}
	index := slices.Index(addresses[:], registers.Rip)
	if index < 0 {
		return thread.DeliverSignal(unix.SIGTRAP)
	}
	t.observer.handleHit(tracee.Memory(thread.ID), index, registers)
	if t.hitCounts[index]++; t.hitCounts[index] >= maxHitCount || t.observer.getBreakpoints() != addresses {
		if err := t.SetBreakpoints(thread); err != nil {
			return err
		}
	}
	return thread.Continue(0)
}

// Finish may write to the process's memory.
func (t *Tracker) Finish(process StoppedProcess) Findings {
	findings := t.findings
	t.observer.finish(process, &findings)
	if len(findings.Renewed) > maxGeneratorCount {
		findings.Renewed = findings.Renewed[:maxGeneratorCount]
		findings.addBarrier(wholeProcess, fmt.Sprintf("over %d generators without a constant seed, unreachable ones included", maxGeneratorCount))
	}
	if slices.Max(t.hitCounts[:]) >= maxHitCount {
		findings.addBarrier(wholeProcess, fmt.Sprintf("draws or seeds that were not observed, after the first %d", maxHitCount))
	}
	return findings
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
