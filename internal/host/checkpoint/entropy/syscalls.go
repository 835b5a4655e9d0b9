package entropy

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// The numbers of /dev/random and /dev/urandom.
	memoryDeviceMajor, randomMinor, urandomMinor = 1, 8, 9
	kernelUUIDPath                               = "/proc/sys/kernel/random/uuid"
	maxPathBytes                                 = 256
)

// Injector makes a stopped thread run one system call, and leaves its registers as they were.
type Injector = tracee.Injector

func buildDrawFilter() []bpf.Instruction {
	return seccomp.BuildTraceFilter(seccomp.AnyArgument, unix.SYS_GETRANDOM, unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_CONNECT, unix.SYS_ACCESS)
}

func buildDescriptorFilter(descriptor uint64) []bpf.Instruction {
	return seccomp.BuildTraceFilter(int(descriptor), unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2,
		unix.SYS_SPLICE, unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3, unix.SYS_FCNTL)
}

// installFilter adds filter to every thread of the process of thread.
func (t *Tracker) installFilter(thread *tracee.Thread, inject Injector, filter []bpf.Instruction) error {
	if err := thread.InstallFilter(inject, filter); err != nil {
		return err
	}
	if !t.isSubprocess(thread) {
		t.FilterCount++
	}
	return nil
}

func (t *Tracker) isSubprocess(thread *tracee.Thread) bool {
	return unix.Tgkill(t.pid, thread.ID, 0) != nil
}

// HandleSyscallEntry continues a thread that one of the tracker's filters has stopped.
func (t *Tracker) HandleSyscallEntry(thread *tracee.Thread, inject Injector) error {
	registers, err := thread.GetRegisters()
	if err != nil {
		return err
	}
	switch memory := tracee.Memory(thread.ID); registers.Orig_rax {
	case unix.SYS_CONNECT:
		if t.GoProgram != nil && !t.isSubprocess(thread) && len(t.ConnectSites) < maxValueCount {
			t.ConnectSites[registers.Rdi] = t.GoProgram.describeCallSite(t.GoProgram.readStack(memory, registers).getSite())
		}
	case unix.SYS_WRITE:
		if goObserver, isGo := t.observer.(*goObserver); isGo && t.SessionSites != nil && !t.isSubprocess(thread) {
			goObserver.recordWrite(memory, Span{registers.Rsi, registers.Rdx}, registers)
		}
	case unix.SYS_GETPID:
		if !t.isSubprocess(thread) {
			t.observer.recordProcessIDRead(memory, registers)
		}
	case unix.SYS_ACCESS:
		if libc, isLibc := t.observer.(*libcObserver); isLibc && !t.isSubprocess(thread) {
			libc.recordAccess(memory, registers)
		}
	case unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME:
		if libc, isLibc := t.observer.(*libcObserver); isLibc && !t.isSubprocess(thread) {
			libc.recordClockRead(memory, registers)
		}
	case unix.SYS_OPEN:
		err = t.observeOpen(thread, inject, registers.Rdi)
	case unix.SYS_OPENAT, unix.SYS_OPENAT2:
		err = t.observeOpen(thread, inject, registers.Rsi)
	case unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3, unix.SYS_FCNTL:
		isDuplication := registers.Orig_rax != unix.SYS_FCNTL || registers.Rsi == unix.F_DUPFD || registers.Rsi == unix.F_DUPFD_CLOEXEC
		if isDuplication && isRandomDevice(thread, registers.Rdi) {
			err = t.watchNewDescriptor(thread, inject)
		}
	case unix.SYS_GETRANDOM:
		err = t.observeDraw(thread, inject, registers.Rdi)
	default:
		if isRandomDevice(thread, registers.Rdi) {
			err = t.observeDraw(thread, inject, registers.Rsi)
		}
	}
	return errors.Join(err, thread.Continue(0))
}

func (t *Tracker) observeOpen(thread *tracee.Thread, inject Injector, pathAddress uint64) error {
	path := unix.ByteSliceToString(readBytes(tracee.Memory(thread.ID), pathAddress, maxPathBytes))
	switch path {
	case kernelUUIDPath:
		t.findings.addBarrier(kernelUUIDPath, "a random UUID")
	case "/dev/urandom", "/dev/random":
		return t.watchNewDescriptor(thread, inject)
	}
	return nil
}

// completeSyscall runs thread to the exit from a system call that does not block.
func completeSyscall(thread *tracee.Thread) (unix.PtraceRegs, error) {
	if err := thread.StepToSyscallStop(); err != nil {
		return unix.PtraceRegs{}, err
	}
	return thread.GetRegisters()
}

// watchNewDescriptor completes a call that returns a descriptor of a random device, and makes its reads stop the process.
func (t *Tracker) watchNewDescriptor(thread *tracee.Thread, inject Injector) error {
	registers, err := completeSyscall(thread)
	descriptor, isSubprocess := registers.Rax, t.isSubprocess(thread)
	if err != nil || int64(descriptor) < 0 || !isSubprocess && t.isWatched[descriptor] {
		return err
	}
	t.isWatched[descriptor] = t.isWatched[descriptor] || !isSubprocess
	if err := t.installFilter(thread, inject, buildDescriptorFilter(descriptor)); err != nil {
		t.findings.addBarrier(deviceLocation, "reads that were not observed: "+err.Error())
	}
	return nil
}

func (t *Tracker) observeDraw(thread *tracee.Thread, inject Injector, bufferAddress uint64) error {
	registers, err := completeSyscall(thread)
	switch {
	case err != nil || int64(registers.Rax) <= 0:
	case !t.isSubprocess(thread):
		t.observer.recordSyscallDraw(tracee.Memory(thread.ID), Span{bufferAddress, registers.Rax}, registers)
		if !t.observesProcessID && t.observer.hasSeededOpenSSL() { // other programs may read it often
			t.observesProcessID = true
			return t.installFilter(thread, inject, seccomp.BuildTraceFilter(seccomp.AnyArgument, unix.SYS_GETPID))
		}
	case registers.Orig_rax != unix.SYS_GETRANDOM || !isStartupDraw(registers.Rax, registers.Rdx):
		name, _ := os.ReadFile(procfile.Path(thread.ID, "comm")) // fails only after an exit
		t.findings.addBarrier(strings.ToValidUTF8("subprocess "+strings.TrimSpace(string(name)), "?"), randomValue)
	}
	return err
}

func isRandomDevice(thread *tracee.Thread, descriptor uint64) bool {
	var stat unix.Stat_t
	return unix.Stat(procfile.Path(thread.ID, "fd", strconv.Itoa(int(int32(descriptor)))), &stat) == nil &&
		(stat.Rdev == unix.Mkdev(memoryDeviceMajor, randomMinor) || stat.Rdev == unix.Mkdev(memoryDeviceMajor, urandomMinor))
}
