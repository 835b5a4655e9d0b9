package entropy

import (
	"bytes"
	"io"

	"golang.org/x/sys/unix"
)

// findCallBreakpoint returns an address at which a call of the Go function at entry still has the caller's stack
// pointer and arguments. A function with a stack check starts again after it has grown its stack or yielded, so the
// address is that of the check's branch, where isCallRestarting tells those passes from the last one.
func findCallBreakpoint(memory io.ReaderAt, entry uint64) (address uint64, isAtStackCheck bool) {
	const maxCheckBytes = 12               // LEAQ -size(SP), R12; CMPQ R12, 16(R14)
	comparison := []byte{0x3b, 0x66, 0x10} // CMPQ SP or R12, 16(R14), without its prefix
	offset := bytes.Index(readBytes(memory, entry, maxCheckBytes), comparison)
	if offset < 0 {
		return entry, false
	}
	return entry + uint64(offset+len(comparison)), true
}

// isCallRestarting reports whether the JBE of a stack check will be taken.
func isCallRestarting(registers unix.PtraceRegs) bool {
	const carryFlag, zeroFlag = 1 << 0, 1 << 6
	return registers.Eflags&(carryFlag|zeroFlag) != 0
}
