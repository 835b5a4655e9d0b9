package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	quiescenceTimeout      = 500 * time.Millisecond
	quiescencePollInterval = 2 * time.Millisecond
)

var syscallInstruction = []byte{0x0f, 0x05}

// runUntil lets the process run until isDone reports true or timeout has passed.
func (c *capture) runUntil(isDone func() bool, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); !isDone() && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(c.ctx, quiescencePollInterval)
		err := c.mask.Run(ctx)
		cancel()
		if err := errors.Join(err, c.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// resumeThreads undoes stopThreads. No system call fails with EINTR or returns a short count because of the stop.
func (c *capture) resumeThreads() error {
	for _, thread := range c.threads {
		if c.mask.tracer.CompleteTransfer(thread, 0) {
			continue
		}
		registers, err := c.mask.tracer.GetRewoundRegisters(thread)
		if err != nil {
			return err
		}
		if err := errors.Join(thread.SetRegisters(registers), thread.Continue(0)); err != nil {
			return err
		}
	}
	c.threads = nil
	return nil
}

func (c *capture) rejectExitedMainThread() error {
	if procfile.ReadState(c.target.PID) == "Z" {
		return newUnsupportedError("a process whose main thread has exited")
	}
	return nil
}

// stopThreads stops every thread that is not in c.threads, including those that start meanwhile.
func (c *capture) stopThreads() error {
	if err := c.rejectExitedMainThread(); err != nil {
		return err
	}
	seen := map[int]bool{}
	for _, thread := range c.threads {
		seen[thread.ID] = true
	}
	for tids := []int{c.target.PID}; len(tids) > 0; {
		for _, tid := range tids {
			if seen[tid] {
				continue
			}
			seen[tid] = true
			thread, err := c.mask.tracer.StopThread(tid)
			if err == nil {
				c.threads = append(c.threads, thread)
			} else if tid == c.target.PID || !strings.Contains("XZ", procfile.ReadState(tid)) {
				return err
			}
		}
		all, err := procfile.ListNumbers(c.procPath("task"))
		if err != nil {
			return err
		}
		tids = slices.DeleteFunc(all, func(tid int) bool { return seen[tid] })
	}
	c.stoppedAt = time.Now()
	return nil
}

// isQuiescent reports that no thread is runnable, or waits for the tracer.
func (c *capture) isQuiescent() bool {
	tids, _ := procfile.ListNumbers(c.procPath("task"))
	return !slices.ContainsFunc(tids, func(tid int) bool { return strings.Contains("Rt", procfile.ReadState(tid)) })
}

// installContinuations makes copies complete the transfers that stopThreads has shortened.
func (c *capture) installContinuations() (err error) {
	if c.syscallAddress, err = findSyscallInstruction(c.target.PID); err != nil {
		return err
	}
	for _, thread := range c.threads {
		err = errors.Join(err, thread.InstallContinuation(c.syscallAddress, c.memory))
	}
	return err
}

func (c *capture) captureThreads() (err error) {
	for _, thread := range c.threads {
		if err := c.rejectThreadState(thread); err != nil {
			return err
		}
		state, err := c.captureRegisters(thread)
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

func (c *capture) captureRegisters(thread *tracee.Thread) (state Thread, err error) {
	if state.Registers, err = c.mask.tracer.GetRewoundRegisters(thread); err != nil {
		return Thread{}, err
	}
	// The thread is about to make a system call if the stop interrupted one, now or in resumeThreads.
	var code [2]byte
	if c.readValue(state.Registers.Rip, &code) == nil && bytes.Equal(code[:], syscallInstruction) && state.Registers.Rcx == state.Registers.Rip+2 {
		if state.Timeout, err = c.readTimeout(state.Registers); err != nil {
			return Thread{}, fmt.Errorf("read the timeout of system call %d: %w", state.Registers.Rax, err)
		}
	}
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

func (c *capture) captureKernelState(thread *tracee.Thread, state *Thread) error {
	status, err := procfile.ReadFields(c.procPath("task", strconv.Itoa(thread.ID), "status"))
	if err != nil {
		return err
	}
	state.ID, state.Name, state.PendingSignals = status.GetInnermostID("NSpid"), status.GetText("Name"), status.GetNumber("SigPnd", 16)&^tracee.FaultSignals

	if state.SignalQueue, err = readSignalQueue(thread, 0, &state.PendingSignals); err != nil {
		return fmt.Errorf("read pending signals: %w", err)
	}
	scheduling, schedulingErr := c.readScheduling(thread.ID)
	controls, controlsErr := c.readControls(thread, threadControls)
	state.Settings = append(scheduling, controls...)

	var robustList [2]uint64 // head and length
	var rseq struct {
		address         uint64
		size, signature uint32
		_               uint64
	}
	err = errors.Join(schedulingErr, controlsErr,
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
