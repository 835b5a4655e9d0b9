package checkpoint

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// Up to version 3.2, Ruby's signal handler wakes the interpreter only if getpid equals the owner of
// two static structures, which Ruby updates after its own fork. Without that, a trap never runs.
//
//	struct { int normal[2], ub_main[2]; pid_t owner_process; } signal_self_pipe;
//	struct { unsigned state; pid_t owner; timer_t timerid; } timer_posix;

// findRubyOwnerFields adds to Process.ProcessIDFields.
func (c *capture) findRubyOwnerFields() error {
	const maxTimerState = 3
	id := uint32(c.process.Threads[0].ID)
	for _, a := range c.areas {
		if !entropy.IsRubyInterpreter(a.Name) || a.Protection&unix.PROT_WRITE == 0 {
			continue
		}
		words := make([]uint32, a.Length()/4)
		if err := c.readValue(a.Start, words); err != nil {
			return fmt.Errorf("read the data of %s: %w", a.Name, err)
		}
		for i := 4; i+2 < len(words); i++ {
			isPipeOwner := words[i-4] == words[i-3] && words[i-2] == words[i-1] && words[i-4] < words[i-2] && words[i-2] < MaxDescriptors
			isTimerOwner := i%2 == 1 && words[i-1] <= maxTimerState && words[i+1] <= maxTimerID && words[i+2] == 0
			if words[i] == id && (isPipeOwner || isTimerOwner) {
				c.process.ProcessIDFields = append(c.process.ProcessIDFields, a.Start+4*uint64(i))
			}
		}
	}
	return nil
}

// concurrentRubyWorker matches the names of the threads of concurrent-ruby's pools and timers. The kernel keeps only 15 bytes of a name.
var concurrentRubyWorker = regexp.MustCompile(`(^|-)worker-\d+$|^(.{13}-w|.{12}-wo|.{11}-wor|.{10}-work|.{9}-worke|.{8}-worker|.{7}-worker-)$`)

// ioWorkerPrefix is that of the default pool of futures, which starts each task at once and so has none to drop.
const ioWorkerPrefix = "io-worker-"

// rejectConcurrentRubyWorkers must follow findRubyOwnerFields, which finds fields only in the versions whose Process.pid
// changes in a copy. concurrent-ruby takes that for a fork, and drops its scheduled and queued tasks.
func (c *capture) rejectConcurrentRubyWorkers() error {
	isWorker := func(thread Thread) bool {
		return concurrentRubyWorker.MatchString(thread.Name) && !strings.HasPrefix(thread.Name, ioWorkerPrefix)
	}
	isOfRuby := func(address uint64) bool { return entropy.IsRubyInterpreter(c.findArea(address).Name) }
	if slices.ContainsFunc(c.process.ProcessIDFields, isOfRuby) && slices.ContainsFunc(c.process.Threads, isWorker) {
		return newUnsupportedError("a thread of concurrent-ruby, which drops its tasks under a copy's new process ID; start them in the handler, or use Ruby 3.3 or later")
	}
	return nil
}
