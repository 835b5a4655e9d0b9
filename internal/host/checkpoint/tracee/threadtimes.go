package tracee

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// ReadThreads samples the traced threads, with the states of threadstate.ReadStates and the times of ReadTimes.
func (s *Supervisor) ReadThreads() threadstate.Sample {
	s.mu.Lock()
	tids := slices.Sorted(maps.Keys(s.threads)) // The oldest threads are the most likely to be runnable.
	s.mu.Unlock()
	sample := threadstate.ReadStates(tids)
	sample.Times = s.ReadTimes()
	return sample
}

// ReadTimes returns the times of the traced threads, including those that have exited.
func (s *Supervisor) ReadTimes() threadstate.Times {
	s.mu.Lock()
	threads, total := maps.Clone(s.threads), s.exitedTimes
	s.mu.Unlock()
	for tid, thread := range threads {
		times := threadstate.ReadTimes(tid)
		if final := thread.finalTimes.Load(); final != nil { // it may have been reaped before the read
			times = *final
		}
		total.Add(times)
	}
	return total
}

// DiscardTimes makes ReadThreads leave out the threads that exit from now on, which saves a read of /proc for each.
func (s *Supervisor) DiscardTimes() { s.discardsTimes.Store(true) }

// removeExitedThread keeps the times of thread tid, which must not have been reaped.
func (s *Supervisor) removeExitedThread(tid int) {
	if state := s.threads[tid]; state != nil && !s.discardsTimes.Load() {
		state.finalTimes.Store(new(threadstate.ReadTimes(tid)))
	}
	s.removeThread(tid)
}
