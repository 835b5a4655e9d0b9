package slots

import "github.com/burst-runtime/burst/internal/scheduling/placement"

// isCapped reports whether a scheduler keeps the sandboxes of the group's function within its max concurrency.
func (g *group) isCapped() bool { return g.version.GetConfig().GetMaxConcurrency() > 0 }

// TrimIdle kills the oldest idle sandboxes of the version with key, until it has keptCount.
func (p *Pool[S]) TrimIdle(key placement.VersionKey, keptCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for manifest, group := range p.groups {
		for placement.KeyOf(manifest[:]) == key && group.idle.Len() > keptCount {
			p.removeLocked(group.idle.Front().Value.(*Slot[S]))
		}
	}
}

// setExitingLocked counts a killed sandbox of a capped function until its exit has closed its connections.
func (p *Pool[S]) setExitingLocked(slot *Slot[S], isExiting bool) {
	manifest := slot.group.manifest
	switch {
	case slot.isExiting == isExiting:
	case isExiting:
		p.exitingCounts[manifest]++
	default:
		if p.exitingCounts[manifest]--; p.exitingCounts[manifest] == 0 {
			delete(p.exitingCounts, manifest)
		}
		if p.config.OnChange(manifest); p.config.OnScarceSlotFreed != nil {
			p.config.OnScarceSlotFreed()
		}
	}
	slot.isExiting = isExiting
}
