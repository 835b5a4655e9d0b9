package exchange

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// bulkWindowBytes is divided among the servers that are sending bulk chunks. It is 25 ms of a
	// 1 Gbit/s link, which bounds the delay that bulk chunks add to other traffic.
	bulkWindowBytes    = 3 << 20
	minPeerWindowBytes = 64 << 10
	maxPeerWindowBytes = 512 << 10
)

// ClientStream is the reader's end of an exchange.
type ClientStream = grpc.BidiStreamingClient[wire.ChunkRequests, wire.ChunkReply]

// Listener receives the outcomes of requests. Its methods are called with no lock of this package held.
type Listener interface {
	// HandleReply ends a request. The stored bytes of a reply with CHUNK_STATUS_OK are verified.
	HandleReply(peer *Peer, hash chunk.Hash, reply *wire.ChunkReply)
	// HandleSilence reports that the peer missed a probe. Its requests, for hashes, stay open.
	HandleSilence(peer *Peer, hashes []chunk.Hash)
	// HandleRecovery reports that a silent peer, whose requests for hashes are open, has answered.
	HandleRecovery(peer *Peer, hashes []chunk.Hash)
}

// ClientConfig configures a Client.
type ClientConfig struct {
	Endpoint *transport.Endpoint
	// Open starts an exchange with the service that the client reads from.
	Open     func(ctx context.Context, conn grpc.ClientConnInterface, options ...grpc.CallOption) (ClientStream, error)
	Listener Listener
	// MinProbeTimeout is the shortest wait for the answer to a probe.
	MinProbeTimeout time.Duration
	// Congestion is shared by all clients of a node.
	Congestion *Congestion
	// HashFailures counts replies that did not match their hash.
	HashFailures prometheus.Counter
}

// Client keeps one Peer for each server. It is safe for concurrent use.
type Client struct {
	config        ClientConfig
	bulkPeerCount atomic.Int64

	peersMu  sync.Mutex
	peers    map[string]*Peer
	isClosed bool
}

// NewClient returns a client with no peers.
func NewClient(config ClientConfig) *Client {
	return &Client{config: config, peers: map[string]*Peer{}}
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

// HasPeer reports whether the client has a peer at address.
func (c *Client) HasPeer(address string) bool {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	return c.peers[address] != nil
}

// RemoveUnusedPeers stops the peers that have no request and that GetPeer has not returned since the
// previous call. It returns their addresses.
func (c *Client) RemoveUnusedPeers() []string {
	c.peersMu.Lock()
	defer c.peersMu.Unlock()
	var addresses []string
	for address, peer := range c.peers {
		if !peer.wasUsed && !peer.hasRequests() {
			peer.stop()
			delete(c.peers, address)
			addresses = append(addresses, address)
		}
		peer.wasUsed = false
	}
	return addresses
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

func (c *Client) getPeerWindow() int64 {
	return min(max(bulkWindowBytes/max(c.bulkPeerCount.Load(), 1), minPeerWindowBytes), maxPeerWindowBytes)
}
