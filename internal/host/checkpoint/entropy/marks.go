package entropy

import (
	"io"
	"strings"

	"golang.org/x/sys/unix"
)

// A bootstrap signals the tracker by passing a path below markDirectory to access(2). See journal/classified-draws.md.
const markDirectory = "/var/runtime/"

// drawMarks tells which native draws a bootstrap has classified. It has reported those as barriers or identified them as harmless.
type drawMarks struct {
	// hasBegun is false while the interpreter starts, which precedes all code of the function.
	hasBegun bool
	// callDepths has the number of classified calls in progress on each thread that the bootstrap observes, by thread pointer.
	callDepths map[uint64]int
	// jobCount is the number of classified calls in progress that draw on a thread without such an entry.
	jobCount int
}

func (m *drawMarks) isInClassifiedCall(registers unix.PtraceRegs) bool {
	depth, isObserved := m.callDepths[registers.Fs_base]
	return depth > 0 || !isObserved && m.jobCount > 0
}

func (m *drawMarks) addCallDepth(registers unix.PtraceRegs, delta int) {
	if depth, isObserved := m.callDepths[registers.Fs_base]; isObserved || len(m.callDepths) < maxHitCount {
		m.callDepths[registers.Fs_base] = max(depth+delta, 0)
	}
}

func (o *libcObserver) recordAccess(memory io.ReaderAt, registers unix.PtraceRegs) {
	name, isMark := strings.CutPrefix(unix.ByteSliceToString(readBytes(memory, registers.Rdi, maxPathBytes)), markDirectory)
	if !isMark {
		return
	}
	switch name {
	case "resume-clock-observation":
		o.observesClock = true
	case "pause-clock-observation":
		o.observesClock = false
	case "begin-draw-observation":
		o.marks.hasBegun = true
		o.marks.addCallDepth(registers, 0)
	case "begin-classified-call":
		o.marks.addCallDepth(registers, 1)
	case "end-classified-call":
		o.marks.addCallDepth(registers, -1)
	case "begin-classified-job":
		o.marks.jobCount++
	case "end-classified-job":
		o.marks.jobCount--
	}
}
