package slots

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// ListGenerations returns the function of each version that has a slot and is not retired, by generation.
func (p *Pool[S]) ListGenerations() map[uint64]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	functions := map[uint64]string{}
	for _, group := range p.groups {
		if !group.isRetired {
			functions[group.version.Generation] = group.version.Function
		}
	}
	return functions
}

// Retire kills the idle sandboxes of the versions with these generations, and the busy ones once they
// are free.
func (p *Pool[S]) Retire(generations []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, group := range p.groups {
		if slices.Contains(generations, group.version.Generation) {
			group.isRetired = true
			for group.idle.Len() > 0 {
				p.removeLocked(group.idle.Front().Value.(*Slot[S]))
			}
		}
	}
}

// observe records a use of the group. A rollback gives a retired version a higher generation.
func (g *group) observe(version *wire.Version) {
	if version.Generation > g.version.Generation {
		g.version, g.isRetired = version, false
	}
}
