package router

import (
	"context"

	"github.com/burst-runtime/burst/internal/wire"
)

// route is one leadership of a group.
type route struct {
	address string
	term    uint64
	// current ends when another leadership is announced.
	current   context.Context
	supersede context.CancelFunc
}

// table is an immutable view of the stores.
type table struct {
	stores     []*wire.Store
	shardCount uint32
	routes     map[uint32]*route
	// replaced is closed when a newer table is published.
	replaced chan struct{}
}

// merge returns the table that follows from t and the last announcement of each address.
//
// A route that nobody claims any more stays until the next claim, which cancels its calls in
// flight. That claim may have a lower term, which happens after a restore from a backup.
func (t *table) merge(announcements map[string]*wire.LeaderAnnouncement) *table {
	next := &table{stores: t.stores, shardCount: t.shardCount, routes: map[uint32]*route{}, replaced: make(chan struct{})}
	var directoryVersion uint64
	for address, announcement := range announcements {
		if announcement.DirectoryVersion > directoryVersion {
			directoryVersion = announcement.DirectoryVersion
			next.stores, next.shardCount = announcement.Stores, announcement.ShardCount
		}
		for groupID, term := range announcement.Terms {
			if best := next.routes[groupID]; best == nil || term > best.term {
				next.routes[groupID] = &route{address: address, term: term}
			}
		}
	}
	for groupID, previous := range t.routes {
		claim := next.routes[groupID]
		if claim == nil || claim.term == previous.term && announcements[previous.address].GetTerms()[groupID] == claim.term {
			next.routes[groupID] = previous
		} else {
			previous.supersede()
		}
	}
	for _, claim := range next.routes {
		if claim.current == nil {
			claim.current, claim.supersede = context.WithCancel(context.Background())
		}
	}
	return next
}
