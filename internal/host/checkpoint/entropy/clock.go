package entropy

import (
	"errors"
	"io"
	"path"
	"regexp"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// An early snapshot must precede the first read of the wall clock. A bootstrap stops before the reads that it can see, and the
// tracker finds all others at their system calls. See journal/interpreter-barriers.md.

// icuClockFunction gives Node.js no time, since V8 reads the clock by itself. ICU prepares calendars and time zones with it.
var icuClockFunction = regexp.MustCompile(`^uprv_get(Raw)?UTCtime`)

// installClockFilters stops the process at its reads of the wall clock. The vDSO's functions must make system calls.
func (t *Tracker) installClockFilters(thread *tracee.Thread, inject Injector) error {
	err := t.installFilter(thread, inject, seccomp.BuildTraceFilter(seccomp.AnyArgument, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME))
	for _, clock := range []int{unix.CLOCK_REALTIME, unix.CLOCK_REALTIME_COARSE, unix.CLOCK_TAI} {
		err = errors.Join(err, t.installFilter(thread, inject, seccomp.BuildTraceFilter(clock, unix.SYS_CLOCK_GETTIME)))
	}
	return err
}

func (o *libcObserver) recordClockRead(memory io.ReaderAt, registers unix.PtraceRegs) {
	if !o.observesClock || o.clockReader != "" {
		return
	}
	if mapping := o.unwinder.findCode(registers.Rip); mapping != nil && mapping.Pathname == "[vdso]" { // it has no stack frame
		registers.Rip, registers.Rsp = readWord(memory, registers.Rsp)-1, registers.Rsp+8
	}
	frames, _ := o.unwinder.listFrames(memory, registers, func(mapping *procfs.ProcMap) bool { return mapping.Inode != 0 })
	frames = slices.DeleteFunc(frames, func(frame nativeFrame) bool { return frame.mapping.Inode == 0 || isLibc(frame.mapping) })
	if len(frames) == 0 || o.recordUnwinding() {
		o.clockReader = wholeProcess
	} else if !o.isHarmlessClockRead(frames) {
		o.clockReader = formatNativeLocation(o.findFunctionName(frames[0].mapping, frames[0].address+1), path.Base(frames[0].mapping.Pathname))
	}
}

func (o *libcObserver) isHarmlessClockRead(frames []nativeFrame) bool {
	isInNode := slices.ContainsFunc(frames, func(frame nativeFrame) bool { return nodeFile.MatchString(frame.mapping.Pathname) })
	return o.hasFunction(frames, openSSLGeneratorFunction) || isInNode && o.hasFunction(frames, icuClockFunction)
}

func (o *libcObserver) reportClockRead(findings *Findings) {
	if o.clockReader != "" {
		findings.Barriers = append(findings.Barriers, barrier.Barrier{
			Kind: barrier.Clock, Location: o.clockReader, Description: "a read of the clock by native code or a preload, which an early snapshot cannot precede",
		})
	}
}
