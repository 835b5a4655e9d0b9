package swarm

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// departureDelay is how long a host that has left keeps its stripes. Readers go
	// around it meanwhile, so a crash in a burst moves no other stripe and opens no connection, and a
	// restart changes nothing at all.
	departureDelay = 2 * time.Minute
	// replanDelay bounds the planner's cost while many hosts join.
	replanDelay = 100 * time.Millisecond
	// connectDelay is how long the topology must be stable before connections are opened for it.
	connectDelay = 500 * time.Millisecond
	// sweepInterval is how often departures expire and unused connections are closed.
	sweepInterval = 30 * time.Second
	// removedStoreInterval bounds the time for which a store is dialed after its removal.
	removedStoreInterval = 5 * time.Second
)

// topology is immutable.
type topology struct {
	plan *tree.Plan
	// members holds the hosts of the view, by address.
	members map[string]*wire.Member
	// departures holds the hosts that are only in the plan, by name.
	departures map[string]departure
}

type departure struct {
	member *wire.Member
	time   time.Time
}

func (t *topology) isMember(address string) bool {
	return t.members[address] != nil
}

// update returns the topology that follows t when the view is current.
func (t *topology) update(view *membership.View, self tree.Host, shape tree.Shape, now time.Time) *topology {
	next := &topology{members: make(map[string]*wire.Member, len(view.Hosts())), departures: map[string]departure{}}
	hostsByCell := map[string][]tree.Host{}
	addHost := func(member *wire.Member) {
		hostsByCell[member.Cell] = append(hostsByCell[member.Cell], tree.Host{Name: member.Name, Address: member.Address})
	}
	for _, member := range view.Hosts() {
		next.members[member.Address] = member
		addHost(member)
	}
	maps.Copy(next.departures, t.departures)
	for address, member := range t.members {
		if !next.isMember(address) {
			next.departures[member.Name] = departure{member: member, time: now}
		}
	}
	for name, departed := range next.departures {
		if now.Sub(departed.time) > departureDelay || view.Member(name) != nil || next.isMember(departed.member.Address) {
			delete(next.departures, name)
		} else {
			addHost(departed.member)
		}
	}
	var cells []tree.Cell
	for name, hosts := range hostsByCell {
		cells = append(cells, tree.Cell{Name: name, Hosts: hosts})
	}
	next.plan = tree.NewPlan(cells, self, shape)
	return next
}

// followMembers keeps the plan and the connections current until ctx ends.
func (n *Node) followMembers(ctx context.Context) {
	sweepTicker := time.NewTicker(sweepInterval)
	defer sweepTicker.Stop()
	connectTimer := time.NewTimer(connectDelay)
	defer connectTimer.Stop()
	storeTicker := time.NewTicker(removedStoreInterval)
	defer storeTicker.Stop()
	changed := n.updateTopology()
	for {
		select {
		case <-storeTicker.C:
			stores := slices.Concat(n.fetcher.listStores(), n.fetcher.listRemovedStores())
			n.fetcher.stores.RemovePeersExcept(func(address string) bool {
				return slices.ContainsFunc(stores, func(store *wire.Store) bool { return store.Address == address })
			})
		case <-changed:
			changed = n.updateTopology()
			connectTimer.Reset(connectDelay)
			membership.SleepWithJitter(ctx, replanDelay)
		case <-connectTimer.C:
			n.connectNeighbors()
		case <-sweepTicker.C:
			if len(n.fetcher.getTopology().departures) > 0 {
				changed = n.updateTopology()
			}
			n.connectNeighbors()
			n.fetcher.hosts.RemoveUnusedPeers()
			n.fetcher.stores.RemoveUnusedPeers()
		case <-ctx.Done():
			return
		}
	}
}

// updateTopology returns a channel that is closed when the view changes again.
func (n *Node) updateTopology() <-chan struct{} {
	changed := n.config.Members.Changed()
	self := tree.Host{Name: n.config.Endpoint.Name(), Address: n.config.Endpoint.Address()}
	n.fetcher.topology.Store(n.fetcher.getTopology().update(n.config.Members.View(), self, n.config.Shape, time.Now()))
	return changed
}

func (n *Node) connectNeighbors() {
	current := n.fetcher.getTopology()
	for _, address := range current.plan.ListNeighbors() {
		if current.isMember(address) {
			n.fetcher.hosts.GetPeer(address)
		}
	}
	if current.plan.ReadsOrigin() {
		for _, store := range n.config.Router.Stores() {
			n.fetcher.stores.GetPeer(store.Address)
		}
	}
}
