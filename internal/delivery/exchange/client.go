package exchange

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Listener receives the outcomes of requests. Its methods are called with no lock of this package held.
type Listener interface {
	// HandleReplies ends requests. Each reply has a valid hash, and the stored bytes of one with
	// CHUNK_STATUS_OK are verified.
	HandleReplies(peer *Peer, replies []*wire.ChunkReply)
	// HandleSilence reports that the peer missed a probe. Its requests, for hashes, stay open.
	HandleSilence(peer *Peer, hashes []chunk.Hash)
}

// DialFunc opens a connection to a frame service.
type DialFunc func(ctx context.Context, address, service string) (Conn, error)

// ClientConfig configures a Client.
type ClientConfig struct {
	Endpoint *transport.Endpoint
	// Dial, if set, replaces Endpoint.DialFrames.
	Dial     DialFunc
	Service  Service
	Listener Listener
	// HandleLateness, if set, is called as the methods of Listener are, with requests that are worth repeating at another server.
	HandleLateness func(peer *Peer, hashes []chunk.Hash)
	// MinProbeTimeout is the shortest wait for the answer to a probe.
	MinProbeTimeout time.Duration
	// Congestion is shared by all clients of a node.
	Congestion *Congestion
	// IsIdle, if set, reports that the node has no work that fills could delay. It is called for each message of a fill.
	IsIdle func() bool
	// HashFailures counts replies that did not match their hash.
	HashFailures prometheus.Counter
}

// Client keeps one Peer for each server. It is safe for concurrent use.
type Client struct {
	config ClientConfig

	// mu guards the state of every Peer too.
	mu          sync.Mutex
	window      receiveWindow
	hedgeQueues [classCount]hedgeQueue
	// avoidanceEndTimes holds the peers that are avoided in any class.
	avoidanceEndTimes map[*Peer]time.Time
	// faultCount is the number of open requests on all fault connections.
	faultCount int
	// unflushed lists the lanes that have a message and no writer yet.
	unflushed []*lane

	peersMu  sync.Mutex
	peers    map[string]*Peer
	isClosed bool
}

// NewClient returns a client with no peers.
func NewClient(config ClientConfig) *Client {
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address, service string) (Conn, error) {
			return config.Endpoint.DialFrames(ctx, address, service)
		}
	}
	return &Client{config: config, peers: map[string]*Peer{}, avoidanceEndTimes: map[*Peer]time.Time{}, window: receiveWindow{window: newWindow(), meanChunkBytes: initialChunkBytes}}
}

// GetPeer returns the peer at address. A new one starts connecting at once.
func (c *Client) GetPeer(address string) *Peer {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	peer := c.peers[address]
	if peer == nil {
		peer = startPeer(c, address)
		c.peers[address] = peer
		if c.isClosed {
			peer.stop()
		}
	}
	peer.wasUsed = true
	return peer
}

func (c *Client) countPeers() int {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	return len(c.peers)
}

// HasPeer reports whether GetPeer would open no connection.
func (c *Client) HasPeer(address string) bool {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	return c.peers[address] != nil
}

// RemoveUnusedPeers stops the peers that have no request and that GetPeer has not returned since the
// previous call. It returns their number.
func (c *Client) RemoveUnusedPeers() (removedCount int) {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	for address, peer := range c.peers {
		if !peer.wasUsed && !peer.hasRequests() {
			peer.stop()
			delete(c.peers, address)
			removedCount++
		}
		peer.wasUsed = false
	}
	return removedCount
}

// RemovePeersExcept stops the peers that have no request and whose address isKept rejects.
func (c *Client) RemovePeersExcept(isKept func(address string) bool) {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	for address, peer := range c.peers {
		if !isKept(address) && !peer.hasRequests() {
			peer.stop()
			delete(c.peers, address)
		}
	}
}

// Close stops every peer. Open requests end with CHUNK_STATUS_UNAVAILABLE.
func (c *Client) Close() {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	c.isClosed = true
	for _, peer := range c.peers {
		peer.stop()
	}
}

// GetWindowBytes returns the current limit on the bulk bytes that are requested and have not arrived.
func (c *Client) GetWindowBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.window.limitBytes
}

// Flush sends what the Peer methods have queued, and the bulk requests that the window has room for.
// The caller writes each message itself if that cannot block, and should therefore hold no lock.
func (c *Client) Flush() {
	c.mu.Lock()
	c.flushAndUnlock()
}

func (c *Client) flushAndUnlock() {
	defer c.mu.Unlock()
	if len(c.window.flows) > 0 {
		if delay := c.window.releaseBatches(time.Now()); delay > 0 {
			resetTimer(&c.window.timer, delay, c.Flush)
		}
	}
	lanes := c.unflushed
	c.unflushed = nil
	for _, flushed := range lanes {
		if flushed.outbox != nil && flushed.canWriteInlineLocked() {
			flushed.writeMessageLocked()
		}
		if flushed.hasWriter = flushed.outbox != nil; flushed.hasWriter {
			go flushed.writeMessages()
		}
	}
}
