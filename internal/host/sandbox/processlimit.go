package sandbox

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// A host that is short of process IDs frees them as the kernel frees memory, by killing sandboxes. A failed clone would
// instead reach whichever function came next, and be saved as its error.

var errNoProcessIDs = errors.New("the host was short of process IDs and killed the sandbox with the most threads: raise its kernel.pid_max or pids.max")

// handleThreadStart keeps a growing sandbox frozen during a shortage, because the victims' IDs are free only after their exit.
func (s *Sandbox) handleThreadStart() {
	if s.manager.isShortOfProcessIDs() && s.awaitsProcessIDs.CompareAndSwap(false, true) {
		s.supervisor.SetFrozen(tracee.ShortOfProcessIDs, true)
		go func() {
			s.manager.reclaimProcessIDs()
			s.supervisor.SetFrozen(tracee.ShortOfProcessIDs, false)
			s.awaitsProcessIDs.Store(false)
		}()
	}
}

func (m *Manager) isShortOfProcessIDs() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.sandboxes != nil && m.processHeadroom.HasShortage(m.cgroups)
}

// reclaimProcessIDs kills sandboxes until there is no shortage: idle ones before running ones, and of each the largest first.
func (m *Manager) reclaimProcessIDs() {
	if !m.isShortOfProcessIDs() { // The usual start waits for no lock.
		return
	}
	m.reclaimMu.Lock()
	defer m.reclaimMu.Unlock()
	if !m.isShortOfProcessIDs() {
		return
	}
	m.mu.RLock()
	victims := slices.Collect(maps.Values(m.sandboxes))
	m.mu.RUnlock()
	ranks := make(map[*Sandbox]int, len(victims))
	for _, s := range victims {
		if ranks[s] = s.countProcessIDs(); s.isKilled.Load() || s.isIdle() {
			ranks[s] += 1 << 30
		}
	}
	slices.SortFunc(victims, func(a, b *Sandbox) int { return cmp.Compare(ranks[b], ranks[a]) })
	for _, s := range victims {
		if !m.isShortOfProcessIDs() {
			return
		}
		s.fail(errNoProcessIDs)
		<-s.done
	}
}

// countProcessIDs includes the subprocesses that have exited and were not reaped, which the supervisor no longer lists.
func (s *Sandbox) countProcessIDs() int {
	ids := s.ListThreadIDs()
	count := len(ids)
	for _, tid := range ids {
		children, _ := procfile.Read(procfile.Path(tid, "task", strconv.Itoa(tid), "children"))
		for child := range strings.FieldsSeq(children) {
			id, _ := strconv.Atoi(child)
			if _, isListed := slices.BinarySearch(ids, id); !isListed {
				count++
			}
		}
	}
	return count
}

func (s *Sandbox) isIdle() bool {
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	return s.freezer.cancel != nil
}
