package swarm

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A source that answers probes but delivers no chunk for this long is stalled. The limit is
	// higher for the last sources, whose replacement costs a read of the origin, and for requests that every server answers last.
	parentStallTimeout = 2 * time.Second
	originStallTimeout = 10 * time.Second
	// A search asks every host of the cell, so the slowest would otherwise delay every first read.
	searchStallTimeout = 500 * time.Millisecond
)

// mode selects the priority and the route of a fetch.
type mode struct {
	isBulk, isDirect bool
	priority         exchange.Priority
	// isWhole marks a chunk of a version that this host fetches whole.
	isWhole bool
	// flow identifies a subscription, for its share of the bulk window. It is zero for other hosts' requests.
	flow uint64
}

var faultMode = mode{isDirect: true}

// waiter is a local read or another host's request.
type waiter struct {
	level uint32
	mode
	// route, if set, replaces the stripe's in a fetch that this waiter starts.
	route []tree.Source
	// isPending and finish are called with the mutex of the fetch's shard held, and must not block.
	isPending func() bool
	finish    func(reply *wire.ChunkReply, err error)
}

// fetch is the state of one chunk in flight. The mutex of its shard guards it.
type fetch struct {
	hash, version chunk.Hash
	// level is the lowest level of any waiter. Only a source below it counts as working.
	level uint32
	mode
	waiters  []waiter
	attempts []attempt
	// lateCount is the number of attempts that have been late.
	lateCount int
	// route lists the parents in plan that have not been tried.
	plan   *tree.Plan
	route  []tree.Source
	origin originPhase
	// retryTimer is nil until the fetch has had to wait between two requests.
	retryTimer *time.Timer
	// workingTime is when the fetch was last seen to wait for a working source.
	workingTime time.Time
}

// attempt is an open request.
type attempt struct {
	peer            *exchange.Peer
	level           uint32
	isStore, isLate bool
	startTime       time.Time
}

func (c *fetch) isWorking(a attempt, now time.Time) bool {
	health, _ := a.peer.GetHealth()
	return health == exchange.Healthy && !c.isStalled(a, now)
}

func (c *fetch) isStalled(a attempt, now time.Time) bool {
	timeout := parentStallTimeout
	if c.origin.isSearching && c.origin.isBudgeted && a.level == tree.OriginLevel && !a.isStore {
		timeout = searchStallTimeout
	} else if a.level == tree.OriginLevel || c.priority == exchange.PriorityBackground {
		timeout = originStallTimeout
	}
	return now.Sub(a.startTime) > timeout && a.peer.GetStallDuration(now) > timeout
}

func (c *fetch) planRoute(plan *tree.Plan) {
	stripe := plan.GetStripe(c.hash)
	if c.plan, c.route = plan, stripe.TreeRoute; c.isDirect {
		c.route = stripe.DirectRoute
	}
}

func (c *fetch) isReadingOrigin() bool {
	return slices.ContainsFunc(c.attempts, func(open attempt) bool { return open.isStore })
}

func (c *fetch) hasWorkingSource(now time.Time) bool {
	return slices.ContainsFunc(c.attempts, func(open attempt) bool { return open.level < c.level && c.isWorking(open, now) })
}

func (c *fetch) hasTimelySource(now time.Time) bool {
	return slices.ContainsFunc(c.attempts, func(open attempt) bool { return !open.isLate && open.level < c.level && c.isWorking(open, now) })
}

// promote gives the fetch and its open requests the priority of a joining waiter, if that goes first.
func (c *fetch) promote(joining mode) {
	c.isWhole = c.isWhole || joining.isWhole
	switch {
	case c.isBulk && !joining.isBulk:
		c.isBulk, c.priority = false, exchange.PriorityAwaited
		for _, open := range c.attempts {
			open.peer.RepeatAsFault(c.hash)
		}
	case joining.priority < c.priority:
		c.priority, c.flow = joining.priority, joining.flow
		for _, open := range c.attempts {
			open.peer.Promote(c.hash, c.priority, c.flow)
		}
	default:
		return
	}
	c.lateCount = 0 // The requests are judged anew in their new class.
}

// send opens a request, which replaces any other to the same peer.
func (c *fetch) send(opened attempt, report *wire.ReaderReport) bool {
	query := exchange.Query{Hash: c.hash, Version: c.version, Level: opened.level, IsBulk: c.isBulk, IsDirect: c.isDirect, Priority: c.priority, Report: report, Flow: c.flow}
	query.IsSearch = c.origin.isSearching && len(c.origin.missedHosts) > 0 && !opened.isStore
	if !opened.peer.Send(query) {
		return false
	}
	c.removeAttempt(opened.peer)
	c.attempts = append(c.attempts, opened)
	return true
}

func (c *fetch) findAttempt(peer *exchange.Peer) int {
	return slices.IndexFunc(c.attempts, func(open attempt) bool { return open.peer == peer })
}

func (c *fetch) removeAttempt(peer *exchange.Peer) (removed attempt, found bool) {
	index := c.findAttempt(peer)
	if index < 0 {
		return attempt{}, false
	}
	removed = c.attempts[index]
	c.attempts = slices.Delete(c.attempts, index, index+1)
	return removed, true
}
