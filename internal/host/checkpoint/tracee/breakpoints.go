package tracee

import "golang.org/x/sys/unix"

const (
	// BreakpointCount is the number of x86 debug registers that hold an address.
	BreakpointCount = 4

	// FaultSignals is the mask of the signals that a breakpoint or a trapped CPUID raises. A stop may
	// discard them, because a real fault recurs when the thread next runs.
	FaultSignals uint64 = 1<<(unix.SIGTRAP-1) | 1<<(unix.SIGSEGV-1)

	debugRegistersOffset = 848 // of u_debugreg in struct user
	controlRegister      = 7
)

// SetBreakpoints makes the thread stop for SIGTRAP before it executes any address that is not 0.
func (t *Thread) SetBreakpoints(addresses [BreakpointCount]uint64) error {
	var control uintptr
	for index, address := range addresses {
		if address == 0 {
			continue
		}
		if err := t.request(unix.PTRACE_POKEUSR, debugRegistersOffset+8*uintptr(index), uintptr(address)); err != nil {
			return err
		}
		control |= 1 << (2 * index)
	}
	return t.request(unix.PTRACE_POKEUSR, debugRegistersOffset+8*controlRegister, control)
}
