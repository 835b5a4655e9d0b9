// Package membership gives a node its view of the cluster's members and keeps its own lease.
//
// The catalog owns the list of members. Each registration starts an epoch, a number that is never
// used again. A host's epoch ends when its machine reports its exit or when its lease has expired, and
// until then no other process can register under its name. A Lease always reports the lapse before the catalog ends the epoch, so
// a host that obeys it runs nothing once its invocations may be run elsewhere. While the catalog does not answer, the shards extend the
// leases under the same rule; see package fence.
package membership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/internal/wire"
)

// schedulersPerCell counts the active scheduler and the standby.
const schedulersPerCell = 2

// Cell is a stable group of hosts in one zone.
type Cell struct {
	Name, Zone string
	// Hosts is sorted by name.
	Hosts []*wire.Member
}

// View is the list of members at one revision. It is immutable, and so is everything it returns.
// Lists are sorted by name.
type View struct {
	revision  uint64
	lastEpoch uint64
	byEpoch   map[uint64]*wire.Member
	byRole    map[wire.Role][]*wire.Member
	cells     []Cell
}

// NewView returns a view of members, which must have distinct epochs. Every other epoch below the
// highest of theirs counts as ended.
func NewView(members []*wire.Member) *View {
	update := &wire.ViewUpdate{Complete: true, Members: members}
	for _, member := range members {
		update.LastEpoch = max(update.LastEpoch, member.Epoch)
	}
	return new(View).apply(update)
}

// apply returns the view that results from update.
func (v *View) apply(update *wire.ViewUpdate) *View {
	next := &View{
		revision:  update.Revision,
		lastEpoch: update.LastEpoch,
		byEpoch:   make(map[uint64]*wire.Member, len(v.byEpoch)),
		byRole:    make(map[wire.Role][]*wire.Member),
	}
	if !update.Complete {
		maps.Copy(next.byEpoch, v.byEpoch)
	}
	for _, member := range update.Members {
		next.byEpoch[member.Epoch] = member
	}
	for _, epoch := range update.EndedEpochs {
		delete(next.byEpoch, epoch)
	}
	for _, member := range slices.SortedFunc(maps.Values(next.byEpoch), compareNames) {
		next.byRole[member.Role] = append(next.byRole[member.Role], member)
	}
	next.cells = groupByCell(next.Hosts())
	return next
}

func compareNames(a, b *wire.Member) int { return cmp.Compare(a.Name, b.Name) }

func groupByCell(hosts []*wire.Member) []Cell {
	byCell := make(map[string][]*wire.Member)
	for _, host := range hosts {
		byCell[host.Cell] = append(byCell[host.Cell], host)
	}
	cells := make([]Cell, 0, len(byCell))
	for _, name := range slices.Sorted(maps.Keys(byCell)) {
		cells = append(cells, Cell{Name: name, Zone: byCell[name][0].Zone, Hosts: byCell[name]})
	}
	return cells
}

// Hosts returns the hosts, including those that are draining.
func (v *View) Hosts() []*wire.Member { return v.byRole[wire.Role_ROLE_HOST] }

// Schedulers returns the schedulers.
func (v *View) Schedulers() []*wire.Member { return v.byRole[wire.Role_ROLE_SCHEDULER] }

// Gateways returns the gateways.
func (v *View) Gateways() []*wire.Member { return v.byRole[wire.Role_ROLE_GATEWAY] }

// Cells returns the cells that have a host.
func (v *View) Cells() []Cell { return v.cells }

// GetCellZone returns the zone of a cell, or "" if it has no zone or no host.
func (v *View) GetCellZone(name string) string {
	if index, found := slices.BinarySearchFunc(v.cells, name, func(cell Cell, name string) int { return cmp.Compare(cell.Name, name) }); found {
		return v.cells[index].Zone
	}
	return ""
}

// Member returns the member with a name, or nil. For a node with several roles it prefers the host.
func (v *View) Member(name string) *wire.Member {
	for _, members := range [][]*wire.Member{v.Hosts(), v.Schedulers(), v.Gateways()} {
		index, found := slices.BinarySearchFunc(members, name, func(member *wire.Member, name string) int {
			return cmp.Compare(member.Name, name)
		})
		if found {
			return members[index]
		}
	}
	return nil
}

// MemberByEpoch returns the member in an epoch, or nil if the epoch has ended or is newer than the view.
func (v *View) MemberByEpoch(epoch uint64) *wire.Member { return v.byEpoch[epoch] }

// IsEpochEnded reports whether the catalog has ended an epoch. It is false for an epoch that began
// after this view.
func (v *View) IsEpochEnded(epoch uint64) bool {
	return epoch <= v.lastEpoch && v.byEpoch[epoch] == nil
}

// SchedulersFor returns the active scheduler of a cell, then its standby, by rendezvous hashing. If there is a choice, the active one is
// in the cell's zone, the standby is in another zone than the active one, and neither is draining.
func (v *View) SchedulersFor(cell string) []*wire.Member { return v.ListRelays(cell) }

// ListRelays is SchedulersFor without the schedulers at endAddresses, which cannot bypass a link that ends in their node.
func (v *View) ListRelays(cell string, endAddresses ...string) []*wire.Member {
	candidates := slices.DeleteFunc(slices.Clone(v.Schedulers()), func(scheduler *wire.Member) bool { return slices.Contains(endAddresses, scheduler.Address) })
	cellZone := v.GetCellZone(cell)
	var selected []*wire.Member
	rank := func(scheduler *wire.Member) uint64 {
		hash := xxhash.Sum64String(cell+"\x00"+scheduler.Name) >> 2
		if len(selected) == 0 && cellZone != "" && scheduler.Zone != cellZone || len(selected) > 0 && scheduler.Zone != "" && scheduler.Zone == selected[0].Zone {
			hash |= 1 << 62
		}
		if scheduler.Draining {
			hash |= 1 << 63
		}
		return hash
	}
	for len(selected) < schedulersPerCell && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b *wire.Member) int { return cmp.Compare(rank(a), rank(b)) })
		selected, candidates = append(selected, best), slices.DeleteFunc(candidates, func(scheduler *wire.Member) bool { return scheduler == best })
	}
	return selected
}
