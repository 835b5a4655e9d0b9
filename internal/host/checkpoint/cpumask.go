package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

const archSetCPUID = 0x1012

var cpuidInstruction = []byte{0x0f, 0xa2}

// CPUMask shows a process only some of the CPU's features until its checkpoint,
// by making CPUID fault and emulating it. A copy sees the real CPU, because it
// never moves again.
type CPUMask struct {
	tracer   *tracee.Tracer
	pid      int
	features cpufeature.Set
	// Entropy shares the tracer with the mask.
	Entropy entropy.Tracker
	// HasEgress is set if the process may reach a server.
	HasEgress bool
	goRoots   goRootsCall
}

// NewCPUMask attaches to pid, which has one thread. The mask takes effect when
// the process executes a program.
func NewCPUMask(tracer *tracee.Tracer, pid int, features cpufeature.Set) (*CPUMask, error) {
	return &CPUMask{tracer: tracer, pid: pid, features: features&cpufeature.Detect() | cpufeature.SnapshotFormat2}, tracer.Seize()
}

// GetVisibleFeatures returns the features that the process has been shown. They
// are all of the CPU's if the machine cannot make CPUID fault.
func (m *CPUMask) GetVisibleFeatures() cpufeature.Set { return m.features }

// Run serves the process until ctx ends or the process exits.
func (m *CPUMask) Run(ctx context.Context) error { return m.tracer.Serve(ctx, m.handleStop) }

func (m *CPUMask) handleStop(stop tracee.Stop) error {
	thread := stop.Thread
	switch {
	case stop.Event == unix.PTRACE_EVENT_EXEC && thread.ID == m.pid: // execve has enabled CPUID again
		if err := thread.StepToSyscallStop(); err != nil {
			return err
		}
		if err := errors.Join(m.trapCPUID(thread), occupyV8Hints(thread), bypassVDSO(thread, m.Entropy.IsEarlyRun), m.Entropy.Reset(thread, injectSyscall)); err != nil {
			return err
		} else if m.HasEgress {
			m.goRoots = prepareGoRootsCall(thread, m.Entropy.GoProgram)
		}
	case stop.Event == unix.PTRACE_EVENT_SECCOMP:
		return m.Entropy.HandleSyscallEntry(thread, injectSyscall)
	case stop.Event == unix.PTRACE_EVENT_STOP && errors.Is(unix.Tgkill(m.pid, thread.ID, 0), unix.ESRCH):
		// A subprocess is not part of the checkpoint. It stays traced so that its interrupted calls are restarted.
		if stop.Signal != unix.SIGTRAP {
			return thread.Listen()
		}
	case stop.Event == unix.PTRACE_EVENT_STOP:
		return errors.Join(m.Entropy.SetBreakpoints(thread), thread.Continue(0))
	case stop.Event == 0 && stop.Signal == unix.SIGTRAP && unix.Tgkill(m.pid, thread.ID, 0) == nil:
		if isHandled, err := m.goRoots.handleTrap(thread); isHandled || err != nil {
			return err
		}
		return m.Entropy.HandleTrap(thread)
	case stop.Event == 0 && stop.Signal == unix.SIGSEGV:
		return m.emulateCPUID(thread)
	case stop.Event == 0 && stop.Signal != tracee.SyscallStopSignal:
		return thread.DeliverSignal(stop.Signal)
	}
	return thread.Continue(0)
}

// CanMaskCPU reports whether this machine can hide CPU features from a process.
func CanMaskCPU() bool {
	// Enabling CPUID changes nothing, but fails where it could not be disabled.
	_, _, errno := unix.RawSyscall(unix.SYS_ARCH_PRCTL, archSetCPUID, 1, 0)
	return errno == 0
}

// injectSyscall makes a stopped thread run one system call, and leaves its registers as they were.
func injectSyscall(thread *tracee.Thread, number int, args ...uint64) (result uint64, _ error) {
	address, err := findSyscallInstruction(thread.ID)
	if err != nil {
		return 0, errors.Join(err, thread.Interrupt()) // adds ErrExited if the thread is gone
	}
	err = thread.Borrow(func(*unix.PtraceRegs) error {
		result, err = thread.Syscall(address, number, args...)
		return err
	})
	return result, err
}

func (m *CPUMask) trapCPUID(thread *tracee.Thread) error {
	_, err := injectSyscall(thread, unix.SYS_ARCH_PRCTL, archSetCPUID, 0)
	if errors.Is(err, unix.ENODEV) {
		m.features = cpufeature.Detect()
		return nil
	}
	return err
}

func (m *CPUMask) emulateCPUID(thread *tracee.Thread) error {
	r, err := thread.GetRegisters()
	if err != nil {
		return err
	}
	code := make([]byte, len(cpuidInstruction))
	if _, err := unix.PtracePeekText(thread.ID, uintptr(r.Rip), code); err != nil || !bytes.Equal(code, cpuidInstruction) {
		return thread.Continue(unix.SIGSEGV)
	}
	leaf, subleaf := uint32(r.Rax), uint32(r.Rcx)
	result := (m.features &^ entropyInstructions).MaskCPUID(leaf, subleaf, cpufeature.CPUID(leaf, subleaf))
	r.Rax, r.Rbx, r.Rcx, r.Rdx = uint64(result[0]), uint64(result[1]), uint64(result[2]), uint64(result[3])
	r.Rip += uint64(len(code))
	return errors.Join(thread.SetRegisters(r), thread.Continue(0))
}

// findSyscallInstruction returns the address of a SYSCALL instruction in the vDSO.
func findSyscallInstruction(pid int) (uint64, error) {
	vdso, image, err := ReadVDSO(pid)
	offset := bytes.Index(image, syscallInstruction)
	if err == nil && offset < 0 {
		err = fmt.Errorf("the vDSO of process %d has no SYSCALL instruction", pid)
	}
	return vdso.Start + uint64(offset), err
}
