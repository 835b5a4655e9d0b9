package tracee

import (
	"maps"

	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// ReadThreads samples the traced threads. The times include those of the threads that have exited.
func (s *Supervisor) ReadThreads() threadstate.Sample {
	s.mu.Lock()
	threads, total := maps.Clone(s.threads), threadstate.Sample{Times: s.exitedTimes}
	s.mu.Unlock()
	for tid, thread := range threads {
		sample := threadstate.ReadThread(tid)
		if times := thread.finalTimes.Load(); times != nil { // it may have been reaped before the read
			sample = threadstate.Sample{Times: *times}
		}
		total.Merge(sample)
	}
	return total
}

// removeExitedThread keeps the times of thread tid, which must not have been reaped.
func (s *Supervisor) removeExitedThread(tid int) {
	if state := s.threads[tid]; state != nil {
		state.finalTimes.Store(new(threadstate.ReadTimes(tid)))
	}
	s.removeThread(tid)
}
