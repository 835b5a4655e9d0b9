package router

import (
	"context"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// Route is one leadership of a group.
type Route struct {
	// Address may be a detour.
	Address string
	Term    uint64
	// HasSeveralStores goes with each call, so that a sole store refuses it. The call's connection may have reached
	// another process than the one that announced the route, before the router has noticed the end of that one's stream.
	HasSeveralStores bool
	// Current ends when another leadership is announced.
	Current   context.Context
	supersede context.CancelFunc
}

// table is an immutable view of the stores.
type table struct {
	stores     []*wire.Store
	shardCount uint32
	routes     map[uint32]*Route
	// announcements has the addresses whose streams are open.
	announcements map[string]*wire.LeaderAnnouncement
	// removedStores is the union over the announcements, because a store also lists the removed ones that are its own peers.
	removedStores []*wire.Store
	// replaced is closed when a newer table is published.
	replaced chan struct{}
}

// outdatedAnnouncement replaces that of a store which must not be used.
var outdatedAnnouncement = &wire.LeaderAnnouncement{}

// merge returns the table that follows from t and the last announcement of each address.
//
// A route that nobody claims any more stays until the next claim, which cancels its calls in
// flight. That claim may have a lower term, which happens after a restore from a backup.
func (t *table) merge(announcements map[string]*wire.LeaderAnnouncement) *table {
	next := &table{stores: t.stores, shardCount: t.shardCount, routes: map[uint32]*Route{}, announcements: announcements, replaced: make(chan struct{})}
	var directoryVersion uint64
	for address, announcement := range announcements {
		if announcement.DirectoryVersion > directoryVersion {
			directoryVersion = announcement.DirectoryVersion
			next.stores, next.shardCount = announcement.Stores, announcement.ShardCount
		}
		for groupID, term := range announcement.Terms {
			if best := next.routes[groupID]; best == nil || term > best.Term {
				next.routes[groupID] = &Route{Address: address, Term: term}
			}
		}
	}
	for _, announcement := range announcements {
		for _, store := range announcement.RemovedStores {
			hasSameAddress := func(other *wire.Store) bool { return other.Address == store.Address }
			if !slices.ContainsFunc(next.stores, hasSameAddress) && !slices.ContainsFunc(next.removedStores, hasSameAddress) {
				next.removedStores = append(next.removedStores, store)
			}
		}
	}
	for groupID, previous := range t.routes {
		claim := next.routes[groupID]
		if claim == nil && announcements[previous.Address] != outdatedAnnouncement || claim != nil && claim.Term == previous.Term && announcements[previous.Address].GetTerms()[groupID] == claim.Term {
			next.routes[groupID] = previous
		} else {
			previous.supersede()
		}
	}
	for _, claim := range next.routes {
		if claim.Current == nil {
			claim.Current, claim.supersede = context.WithCancel(context.Background())
		}
	}
	return next
}

// getRoute returns the route for new calls to a group, if there is one. A store whose stream has ended gets none until it has announced
// itself again, because it may have returned with an outdated disk.
func (t *table) getRoute(groupID uint32) (route Route, isKnown bool) {
	if claim := t.routes[groupID]; claim != nil && t.announcements[claim.Address] != nil {
		route, isKnown = *claim, true
		route.HasSeveralStores = len(t.stores) > 1
	}
	return route, isKnown
}

// clear ends the routes of t, and returns a table without them.
func (t *table) clear() *table {
	for _, route := range t.routes {
		route.supersede()
	}
	return &table{stores: t.stores, shardCount: t.shardCount}
}
