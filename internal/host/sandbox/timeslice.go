package sandbox

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// A start is a dozen short steps, each of which would wait for a time slice of every runnable handler. The kernel runs a thread with
// a shorter slice sooner, and gives it no larger share. A copy therefore has launcher.StartTimeSlice until startSliceDuration after
// its first event, by when a runtime has called its handler. A function cannot read its slice by any call. See journal/fault-queue.md.
const startSliceDuration = 50 * time.Millisecond

// endStartSliceAfter does nothing unless invocation is the sandbox's first.
func (s *Sandbox) endStartSliceAfter(invocation *runtimeapi.Invocation) {
	if s.hasInvocation || s.image == nil {
		return
	}
	s.hasInvocation = true
	onDelivered := invocation.OnDelivered
	invocation.OnDelivered = func(deliveredAt time.Time) {
		time.AfterFunc(startSliceDuration, s.setDefaultTimeSlice)
		if onDelivered != nil {
			onDelivered(deliveredAt)
		}
	}
}

// setDefaultTimeSlice ignores errors, because a thread may exit at any time. Only a thread of a normal policy reports a slice.
func (s *Sandbox) setDefaultTimeSlice() {
	if s.isKilled.Load() {
		return
	}
	for _, id := range s.ListThreadIDs() {
		if current, err := unix.SchedGetAttr(id, 0); err == nil && current.Runtime == uint64(launcher.StartTimeSlice) {
			_ = unix.SchedSetAttr(id, &unix.SchedAttr{Flags: unix.SCHED_FLAG_KEEP_POLICY, Nice: current.Nice}, 0)
		}
	}
}
