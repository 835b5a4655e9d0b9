package seccomp

import (
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// TraceFilterFlags install a filter in every thread of a process. They are the only flags that a sandbox may pass to seccomp.
const TraceFilterFlags = unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH

// AnyArgument, as the firstArgument of BuildTraceFilter, matches every call.
const AnyArgument = -1

// BuildTraceFilter returns a filter that stops a thread for its tracer at the system calls with these numbers and
// firstArgument. It relies on the sandbox's filter to check the architecture.
func BuildTraceFilter(firstArgument int, numbers ...uint32) []bpf.Instruction {
	trace := block{bpf.RetConstant{Val: unix.SECCOMP_RET_TRACE}}
	if firstArgument != AnyArgument {
		trace = slices.Concat(loadArgument(0), buildMatchAny(trace, uint32(firstArgument)), allow)
	}
	return slices.Concat(block{bpf.LoadAbsolute{Off: numberOffset, Size: 4}}, buildMatchAny(trace, numbers...), allow)
}

// BuildYieldFilter returns a filter under which sched_yield returns 0 and does nothing.
func BuildYieldFilter() []bpf.Instruction {
	return slices.Concat(block{bpf.LoadAbsolute{Off: numberOffset, Size: 4}}, buildMatchAny(fail(0), unix.SYS_SCHED_YIELD), allow)
}
