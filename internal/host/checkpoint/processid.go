package checkpoint

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// A copy has a process ID of its own, because libraries compare getpid with a stored value to detect
// that their random state has been duplicated. Its threads keep their IDs, which C libraries and
// language runtimes store. So the process that runs the restore program stays as an idle
// thread-group leader, and the checkpoint's main thread becomes an ordinary thread. kill and /proc
// accept a thread's ID for its process, so a stored process ID remains valid for them.
// See journal/process-id.md.

// UsesID reports whether a copy needs id for something other than its leader.
func (p *Process) UsesID(id int) bool {
	return slices.ContainsFunc(p.Threads, func(thread Thread) bool { return thread.ID == id }) ||
		slices.ContainsFunc(p.Zombies, func(zombie Zombie) bool { return zombie.ID == id })
}

// KeepsProcessID reports that a copy must have the ID of the checkpointed process, because a
// checkpoint of format 1 lacks what two runtimes need to work with another. Ruby needs ProcessIDFields.
// Up to Python 3.11, the bootstrap must set the running asyncio loop of other threads again.
func (p *Process) KeepsProcessID() bool {
	isThreadedPython := len(p.Threads) > 1 && strings.HasPrefix(path.Base(p.Executable), "python")
	return p.Version == 1 && (isThreadedPython || slices.ContainsFunc(p.Mappings, func(m Mapping) bool { return entropy.IsRubyInterpreter(m.Path) }))
}

// rejectZeroMQContext recognizes the threads that libzmq starts with a context's first socket. They ignore
// every command in a process whose ID has changed.
func (c *capture) rejectZeroMQContext() error {
	if slices.ContainsFunc(c.process.Threads, func(thread Thread) bool { return strings.HasPrefix(thread.Name, "ZMQbg/") }) {
		return newUnsupportedError("a ZeroMQ context with a socket, which hangs under a copy's new process ID; create it in the handler or in an after-restore hook")
	}
	return nil
}

func (r *restorer) restoreProcessIDFields() {
	for _, address := range r.process.ProcessIDFields {
		id := r.Words(0)
		r.Call(unix.SYS_GETPID).StoreResult(id)
		r.copyMemory(address, id, 4)
	}
}

// translatePath returns the name in a copy of a file that the process had open.
func (p *Process) translatePath(original string) string {
	id := p.Threads[0].ID
	for _, directory := range []string{fmt.Sprintf("/proc/%d/task/%d/", id, id), fmt.Sprintf("/proc/%d/", id)} {
		if rest, isInside := strings.CutPrefix(original+"/", directory); isInside {
			return path.Join("/proc/self", rest)
		}
	}
	return original
}

// translateClock returns the ID in a copy of the clock of a POSIX timer. A CPU-time clock has a negative
// ID, which holds the complement of a process or thread ID above three flag bits. 0 means the caller.
func translateClock(timer Timer) int {
	const flagBits, flagMask, perThreadFlag = 3, 7, 4
	switch owner := ^(timer.Clock >> flagBits); {
	case timer.Clock >= 0:
		return timer.Clock
	case timer.Clock&perThreadFlag == 0:
		return ^0<<flagBits | timer.Clock&flagMask
	case owner == 0: // the kernel does not report the creating thread, which is usually the notified one
		return ^int(timer.ThreadID)<<flagBits | timer.Clock&flagMask
	}
	return timer.Clock
}
