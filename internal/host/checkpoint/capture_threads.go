package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const (
	quiescenceTimeout      = 500 * time.Millisecond
	quiescencePollInterval = 2 * time.Millisecond
	maxVDSOExitAttempts    = 10000
)

var syscallInstruction = []byte{0x0f, 0x05}

// stopThreads stops every thread, including those that start meanwhile.
func (c *capture) stopThreads(tracer *tracee.Tracer) error {
	// Work that is in progress at the checkpoint is repeated by every copy.
	for deadline := time.Now().Add(quiescenceTimeout); !c.isQuiescent() && time.Now().Before(deadline); {
		time.Sleep(quiescencePollInterval)
	}
	if stat, err := readStat(c.procPath("stat")); err == nil && stat[3] == "Z" {
		return newUnsupportedError("a process whose main thread has exited")
	}
	seen := map[int]bool{}
	for tids := []int{c.target.PID}; len(tids) > 0; {
		for _, tid := range tids {
			seen[tid] = true
			thread, err := stopThread(tracer, tid)
			if err == nil {
				c.threads = append(c.threads, thread)
			} else if tid == c.target.PID || !c.hasThreadExited(tid) {
				return err
			}
		}
		all, err := listNumbers(c.procPath("task"))
		if err != nil {
			return err
		}
		tids = slices.DeleteFunc(all, func(tid int) bool { return seen[tid] })
	}
	return nil
}

func stopThread(tracer *tracee.Tracer, tid int) (*tracee.Thread, error) {
	thread, err := tracer.Interrupt(tid)
	if err != nil {
		return nil, err
	}
	return thread, thread.WaitInterrupted()
}

func (c *capture) getThreadState(tid int) string {
	stat, err := readStat(c.procPath("task", strconv.Itoa(tid), "stat"))
	if err != nil {
		return "X"
	}
	return stat[3]
}

func (c *capture) hasThreadExited(tid int) bool {
	state := c.getThreadState(tid)
	return state == "X" || state == "Z"
}

func (c *capture) isQuiescent() bool {
	tids, _ := listNumbers(c.procPath("task"))
	return !slices.ContainsFunc(tids, func(tid int) bool { return c.getThreadState(tid) == "R" })
}

// leaveVDSO runs thread until it is outside the vDSO, whose code a copy lacks.
func leaveVDSO(thread *tracee.Thread, vdso Range) error {
	for range maxVDSOExitAttempts {
		registers, err := thread.GetRegisters()
		if err != nil || registers.Rip < vdso.Start || registers.Rip >= vdso.End {
			return err
		}
		if err := thread.Continue(0); err != nil {
			return err
		}
		time.Sleep(10 * time.Microsecond)
		if err := errors.Join(thread.Interrupt(), thread.WaitInterrupted()); err != nil {
			return err
		}
	}
	return newUnsupportedError("thread %d, which does not leave the vDSO", thread.ID)
}

func (c *capture) captureThreads() (err error) {
	if c.syscallAddress, err = findSyscallInstruction(c.target.PID); err != nil {
		return err
	}
	for _, thread := range c.threads {
		state, err := captureRegisters(thread)
		if err != nil {
			return err
		}
		c.process.Threads = append(c.process.Threads, state)
	}
	c.scratchAddress, err = c.threads[0].Syscall(c.syscallAddress, unix.SYS_MMAP, stub.ProgramAddress, stub.PageSize,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, stub.NoDescriptor, 0)
	if err != nil {
		return fmt.Errorf("map a scratch page: %w", err)
	}
	for i, thread := range c.threads {
		if err := c.captureKernelState(thread, &c.process.Threads[i]); err != nil {
			return err
		}
	}
	return nil
}

func captureRegisters(thread *tracee.Thread) (state Thread, err error) {
	if state.Registers, err = thread.GetRegisters(); err != nil {
		return Thread{}, err
	}
	rewindSyscall(&state.Registers)
	if state.SignalMask, err = thread.SwapSignalMask(tracee.AllSignals); err != nil {
		return Thread{}, err
	}
	xsave := make([]byte, maxXSaveBytes)
	vector := unix.Iovec{Base: &xsave[0], Len: maxXSaveBytes}
	if err := thread.Request(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, unsafe.Pointer(&vector)); err != nil {
		return Thread{}, err
	}
	state.FloatingPoint, state.VectorState = splitXSave(xsave)
	return state, nil
}

// The kernel's internal results of an interrupted system call.
const (
	errRestartSys          = 512
	errRestartNoInterrupt  = 513
	errRestartNoHandler    = 514
	errRestartRestartBlock = 516
)

// rewindSyscall makes a thread repeat the system call that the stop interrupted.
// A relative timeout starts again.
func rewindSyscall(registers *unix.PtraceRegs) {
	number := registers.Orig_rax
	registers.Orig_rax = tracee.NoSyscall
	if int64(number) < 0 {
		return
	}
	switch -registers.Rax {
	case uint64(unix.EINTR):
		// The kernel does not restart these after a stop, though no handler ran.
		if !slices.Contains([]uint64{unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_RT_SIGTIMEDWAIT}, number) {
			return
		}
	case errRestartSys, errRestartNoInterrupt, errRestartNoHandler, errRestartRestartBlock:
	default:
		return
	}
	registers.Rax = number
	registers.Rip -= uint64(len(syscallInstruction))
}

func (c *capture) captureKernelState(thread *tracee.Thread, state *Thread) error {
	status, err := readFields(c.procPath("task", strconv.Itoa(thread.ID), "status"))
	if err != nil {
		return err
	}
	state.ID, state.Name, state.PendingSignals = status.getLastNumber("NSpid"), status.getText("Name"), status.getNumber("SigPnd", 16)&^tracee.FaultSignals

	var robustList [2]uint64 // head and length
	var rseq struct {
		address         uint64
		size, signature uint32
		_               uint64
	}
	err = errors.Join(
		c.query(thread, &state.SignalStack, unix.SYS_SIGALTSTACK, 0, c.scratchAddress),
		c.query(thread, &state.ClearTIDAddress, unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, c.scratchAddress),
		c.query(thread, &robustList, unix.SYS_GET_ROBUST_LIST, 0, c.scratchAddress, c.scratchAddress+8),
		thread.Request(unix.PTRACE_GET_RSEQ_CONFIGURATION, unsafe.Sizeof(rseq), unsafe.Pointer(&rseq)))
	state.RobustList = Range{robustList[0], robustList[0] + robustList[1]}
	state.Rseq, state.RseqSignature = Range{rseq.address, rseq.address + uint64(rseq.size)}, uint64(rseq.signature)
	return err
}

func (c *capture) captureSignalActions() error {
	c.process.SignalActions = map[int]SignalAction{}
	for signal := 1; signal <= maxSignal; signal++ {
		var action SignalAction
		if err := c.query(c.threads[0], &action, unix.SYS_RT_SIGACTION, uint64(signal), 0, c.scratchAddress, 8); err != nil {
			return fmt.Errorf("signal %s: %w", syscall.Signal(signal), err)
		}
		if action != (SignalAction{}) {
			c.process.SignalActions[signal] = action
		}
	}
	return nil
}
