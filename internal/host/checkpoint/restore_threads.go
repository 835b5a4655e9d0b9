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

	contextFlags = 7 // UC_FP_XSTATE | UC_SIGCONTEXT_SS | UC_STRICT_RESTORE_SS
)

// argumentWords are the indexes in struct ucontext of the registers that hold a system call's arguments.
var argumentWords = [maxTimeoutArgumentIndex + 1]uint64{13, 14, 17, 7, 5}

// restoreThreads creates each thread with its old ID, which C libraries and the
// Go runtime cache. No thread resumes before all have dropped their privileges,
// because the function's code can write to this program.
func (r *restorer) restoreThreads() {
	main, others := r.process.Threads[0], r.process.Threads[1:]
	r.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, r.String(main.Name))
	var barrier uint64
	if r.process.KeepsProcessID() {
		barrier = r.Words(uint64(len(r.process.Threads)))
		r.Call(unix.SYS_ARCH_PRCTL, archSetFS, main.Registers.Fs_base)
		r.Call(unix.SYS_SET_TID_ADDRESS, main.ClearTIDAddress)
	} else {
		barrier = r.Words(uint64(len(r.process.Threads) + 1))
		r.forkMainThread(barrier)
	}
	clones := make([]stub.Instruction, len(others))
	for i, thread := range others {
		clones[i] = r.cloneThread(thread)
	}
	r.restorePendingSignals(main, false, r.process.PendingSignals, r.process.SignalQueue)
	r.restoreTimers()
	r.restoreThreadState(main)
	r.environment.Finish(r.environment.Report)
	r.resumeThread(main, barrier)

	for i, thread := range others {
		clones[i].BranchIfZero(r.Nop().Address())
		if thread.Name != main.Name {
			r.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, r.String(thread.Name))
		}
		r.restoreThreadState(thread)
		r.resumeThread(thread, barrier)
	}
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
	if thread.Rseq.Start != 0 {
		r.Call(unix.SYS_RSEQ, thread.Rseq.Start, thread.Rseq.Length(), 0, thread.RseqSignature)
	}
	r.restorePendingSignals(thread, true, thread.PendingSignals, thread.SignalQueue)
	r.applySettings(thread.Settings)
	r.environment.DropCapabilities()
}

// resumeThread sets the registers, signal mask and signal stack in one step, by
// returning from a signal that never arrived.
func (r *restorer) resumeThread(thread Thread, barrier uint64) {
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
	r.Barrier(barrier)
	r.Resume(context)
}
