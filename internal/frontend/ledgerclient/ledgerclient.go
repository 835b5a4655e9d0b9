// Package ledgerclient carries a gateway's submits and reads to the shards' leaders, on one batched stream to
// each store, and one more for large events. It keeps no timer and repeats no call.
package ledgerclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Router is the part of *router.Router that a Client uses.
type Router interface {
	ShardCount() int
	Stores() []*wire.Store
	GetRoute(groupID uint32) (route router.Route, isKnown bool)
	Changed() <-chan struct{}
}

// Client is safe for concurrent use.
type Client struct {
	endpoint     *transport.Endpoint
	router       Router
	stallTimeout time.Duration
	// connections holds an immutable map.
	connections atomic.Pointer[map[connectionKey]*connection]
}

type connectionKey struct {
	address string
	class   transport.Class
}

// New returns a Client, which sends nothing until Run is called. A store that owes a reply and has been silent
// for stallTimeout gets only one call in each stallTimeout.
func New(endpoint *transport.Endpoint, shards Router, stallTimeout time.Duration) *Client {
	c := &Client{endpoint: endpoint, router: shards, stallTimeout: stallTimeout}
	c.connections.Store(&map[connectionKey]*connection{})
	return c
}

// StartCall sends call to the leader of shard, and sets its Id, Term and HasSeveralStores. It returns nil if nothing was sent.
//
// replies must have room for two states. It gets TERM_ENDED if the stream breaks or another leader is announced.
func (c *Client) StartCall(shard uint32, class transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	route, _ := c.router.GetRoute(shard)
	conn := (*c.connections.Load())[connectionKey{route.Address, class}]
	if conn == nil || !conn.startCall(route, call, replies) {
		return nil
	}
	return func() { conn.cancelCall(call.Id) }
}

// HasReplied reports whether the store at address has replied to a small call since the last HasReplied for it.
func (c *Client) HasReplied(address string) bool {
	conn := (*c.connections.Load())[connectionKey{address, transport.ClassControl}]
	return conn != nil && conn.hasReplied.Swap(false)
}

// HasRepliedSince reports whether the store that leads shard has replied to any small call after since.
func (c *Client) HasRepliedSince(shard uint32, since time.Time) bool {
	route, _ := c.router.GetRoute(shard)
	conn := (*c.connections.Load())[connectionKey{route.Address, transport.ClassControl}]
	if conn == nil {
		return false
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return conn.lastReplyTime.After(since)
}

// Run keeps the streams open until ctx ends, so that no call waits for a handshake after a failover.
func (c *Client) Run(ctx context.Context) {
	var streams sync.WaitGroup
	defer streams.Wait()
	for ctx.Err() == nil {
		changed, previous := c.router.Changed(), *c.connections.Load()
		next := map[connectionKey]*connection{}
		for address := range c.listAddresses() {
			for _, class := range []transport.Class{transport.ClassControl, transport.ClassBulk} {
				key := connectionKey{address, class}
				if next[key] = previous[key]; next[key] == nil {
					next[key] = c.connect(ctx, key, &streams)
				}
			}
		}
		c.connections.Store(&next)
		for key, conn := range previous {
			if next[key] == nil {
				conn.close()
			}
			conn.endSupersededCalls()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// listAddresses returns the stores' addresses, and the detours that routes use.
func (c *Client) listAddresses() map[string]struct{} {
	addresses := map[string]struct{}{}
	for _, store := range c.router.Stores() {
		addresses[store.Address] = struct{}{}
	}
	for index := range uint32(c.router.ShardCount()) {
		if route, isKnown := c.router.GetRoute(index + 1); isKnown {
			addresses[route.Address] = struct{}{}
		}
	}
	return addresses
}

func (c *Client) connect(ctx context.Context, key connectionKey, streams *sync.WaitGroup) *connection {
	ctx, cancel := context.WithCancel(ctx)
	conn := &connection{close: cancel, calls: map[uint64]openCall{}}
	options := transport.StreamOptions{Class: key.class, FlushInterval: transport.BatchInterval, HasShortRetransmissions: key.class == transport.ClassControl}
	if key.class == transport.ClassControl { // A large event may take any time.
		conn.stallTimeout = c.stallTimeout
	}
	streams.Go(func() { c.endpoint.KeepStream(ctx, key.address, wire.LedgerService, options, conn.serveStream) })
	return conn
}
