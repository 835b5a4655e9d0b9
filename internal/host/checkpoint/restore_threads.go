package checkpoint

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

const (
	threadCloneFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD |
		unix.CLONE_SYSVSEM | unix.CLONE_SETTLS | unix.CLONE_CHILD_CLEARTID

	archSetGS = 0x1001
	archSetFS = 0x1002

	// terminationSignals go to the idle leader first if the main thread blocks them. The supervisor sees a signal's sender
	// only at its delivery, and a signal that sigwait takes is never delivered.
	terminationSignals = (1<<unix.SIGHUP | 1<<unix.SIGINT | 1<<unix.SIGQUIT | 1<<unix.SIGTERM) >> 1

	contextFlags = 7 // UC_FP_XSTATE | UC_SIGCONTEXT_SS | UC_STRICT_RESTORE_SS
)

// argumentWords are the indexes in struct ucontext of the registers that hold a system call's arguments.
var argumentWords = [maxTimeoutArgumentIndex + 1]uint64{13, 14, 17, 7, 5}

// createThreads creates each thread with its old ID, which C libraries and the Go runtime cache, and continues
// the program in the main thread. It precedes the memory and the descriptors, so that the host attaches to the
// threads while the main thread restores those.
//
// No thread resumes before all have dropped their privileges, because the function's code can write to this program.
func (r *restorer) createThreads() {
	main, others := r.process.Threads[0], r.process.Threads[1:]
	r.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, r.String(main.Name))
	hasIdleLeader := !r.process.KeepsProcessID()
	var toMain stub.Instruction
	if hasIdleLeader {
		r.barrier = r.Words(uint64(len(r.process.Threads) + 1))
		toMain = r.cloneThread(main)
	} else {
		r.barrier = r.Words(uint64(len(r.process.Threads)))
		r.Call(unix.SYS_ARCH_PRCTL, archSetFS, main.Registers.Fs_base)
		r.Call(unix.SYS_SET_TID_ADDRESS, main.ClearTIDAddress)
	}
	clones := make([]stub.Instruction, len(others))
	for i, thread := range others {
		clones[i] = r.cloneThread(thread)
	}
	r.environment.ReportThreads(r.environment.Report)
	if hasIdleLeader {
		r.applySettings(main.Settings) // for calls that name the process
		r.environment.DropCapabilities()
		if watched := main.SignalMask & terminationSignals; watched != 0 {
			r.Call(unix.SYS_RT_SIGPROCMASK, unix.SIG_UNBLOCK, r.Words(watched), 0, 8)
		}
		r.Park(r.barrier) // an exit would leave /proc/self empty
	}
	afterLeader := r.Nop()

	for i, thread := range others {
		clones[i].BranchIfZero(r.Nop().Address())
		if thread.Name != main.Name {
			r.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, r.String(thread.Name))
		}
		r.restoreThreadState(thread)
		r.resumeThread(thread)
	}

	mainStart := r.Nop().Address()
	afterLeader.ContinueAt(mainStart)
	if hasIdleLeader {
		toMain.BranchIfZero(mainStart)
	}
}

// finishMainThread restores what may name other threads only after the host has heard that they exist.
func (r *restorer) finishMainThread() {
	main := r.process.Threads[0]
	r.environment.WaitResume(r.environment.Report)
	r.restorePendingSignals(main, false, r.process.PendingSignals, r.process.SignalQueue)
	r.restoreTimers()
	r.restoreThreadState(main)
	r.Call(unix.SYS_CLOSE, r.environment.Report)
	r.resumeThread(main)
}

func (r *restorer) cloneThread(thread Thread) stub.Instruction {
	return r.Clone(stub.CloneOptions{
		Flags: threadCloneFlags, ID: thread.ID, ClearTIDAddress: thread.ClearTIDAddress, ThreadPointer: thread.Registers.Fs_base,
	})
}

func (r *restorer) restoreThreadState(thread Thread) {
	if thread.Registers.Gs_base != 0 {
		r.Call(unix.SYS_ARCH_PRCTL, archSetGS, thread.Registers.Gs_base)
	}
	if thread.RobustList.Start != 0 {
		r.Call(unix.SYS_SET_ROBUST_LIST, thread.RobustList.Start, thread.RobustList.Length())
	}
	r.restorePendingSignals(thread, true, thread.PendingSignals, thread.SignalQueue)
	r.applySettings(thread.Settings)
	r.environment.DropCapabilities()
}

// resumeThread sets the registers, signal mask and signal stack in one step, by
// returning from a signal that never arrived.
func (r *restorer) resumeThread(thread Thread) {
	g, timeout := thread.Registers, thread.Timeout
	if timeout != nil && timeout.Unit != time.Millisecond {
		// The caller's structure may be read-only, or be used again.
		address := r.Words(0, 0)
		*listArguments(&g)[timeout.ArgumentIndex] = address
		r.addCountdown(address, timeout.Duration, timeout.Unit)
	}
	xsave := r.AlignedData(joinXSave(thread.FloatingPoint, thread.VectorState), xsaveAlignment)
	context := r.Words(
		contextFlags, 0, thread.SignalStack[0], thread.SignalStack[1], thread.SignalStack[2],
		g.R8, g.R9, g.R10, g.R11, g.R12, g.R13, g.R14, g.R15, g.Rdi, g.Rsi, g.Rbp, g.Rbx, g.Rdx, g.Rax, g.Rcx, g.Rsp,
		g.Rip, g.Eflags, g.Cs|g.Ss<<48, 0, 0, 0, 0, xsave, 0, 0, 0, 0, 0, 0, 0, 0,
		thread.SignalMask)
	if timeout != nil && timeout.Unit == time.Millisecond {
		r.addCountdown(context+8*argumentWords[timeout.ArgumentIndex], timeout.Duration, timeout.Unit)
	}
	r.Barrier(r.barrier)
	if thread.Rseq.Start != 0 { // its area is mapped by now
		r.Call(unix.SYS_RSEQ, thread.Rseq.Start, thread.Rseq.Length(), 0, thread.RseqSignature)
	}
	r.Resume(context)
}
