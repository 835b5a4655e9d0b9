package checkpoint

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const (
	maxVDSOExitAttempts = 10000
	// maxHandlerStackBytes bounds the distance from a signal handler's stack pointer to its signal frame.
	maxHandlerStackBytes = 64 << 10

	// Byte offsets in the ucontext_t of a signal frame.
	contextStackStartOffset = 16
	contextStackSizeOffset  = 32
	contextRIPOffset        = 168
	contextSegmentsOffset   = 184
	// userSegments holds CS, GS, FS and SS as the kernel saves them for 64-bit code.
	userSegments = 0x2b<<48 | 0x33
)

// leaveVDSO runs thread until it neither executes the vDSO, whose code a copy lacks, nor returns to it from a signal handler.
func (c *capture) leaveVDSO(thread *tracee.Thread, vdso Range) error {
	stack := make([]byte, maxHandlerStackBytes)
	for attempt := 0; ; attempt++ {
		registers, err := thread.GetRegisters()
		if err != nil {
			return err
		}
		if !vdso.containsAddress(registers.Rip) {
			byteCount, _ := c.memory.ReadAt(stack, int64(registers.Rsp)) // The read ends at the first unmapped page.
			// A frame that outlasts every attempt is taken for stale data in an uninitialized variable.
			if attempt == maxVDSOExitAttempts || !hasSignalFrameInto(vdso, stack[:byteCount], registers.Rsp) {
				return nil
			}
		} else if attempt == maxVDSOExitAttempts {
			return newUnsupportedError("thread %d, which does not leave the vDSO", thread.ID)
		}
		if err := thread.Continue(0); err != nil {
			return err
		}
		time.Sleep(10 * time.Microsecond)
		if err := errors.Join(thread.Interrupt(), thread.WaitInterrupted()); err != nil {
			return err
		}
	}
}

// hasSignalFrameInto reports whether stack, the memory at stackPointer, holds a signal frame that returns into code.
func hasSignalFrameInto(code Range, stack []byte, stackPointer uint64) bool {
	for offset := int(-stackPointer % 8); offset+contextSegmentsOffset+8 <= len(stack); offset += 8 {
		readField := func(fieldOffset int) uint64 { return binary.LittleEndian.Uint64(stack[offset+fieldOffset:]) }
		if readField(contextSegmentsOffset) != userSegments || !code.containsAddress(readField(contextRIPOffset)) {
			continue
		}
		// A frame on an alternate stack is live only while the thread runs on that stack.
		start := readField(contextStackStartOffset)
		alternateStack := Range{start, start + readField(contextStackSizeOffset)}
		if !alternateStack.containsAddress(stackPointer+uint64(offset)) || alternateStack.containsAddress(stackPointer) {
			return true
		}
	}
	return false
}

func (r Range) containsAddress(address uint64) bool { return r.Start <= address && address < r.End }
