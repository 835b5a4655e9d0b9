package exchange

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const reconnectDelay = 50 * time.Millisecond

// Health is what a reader knows about a server.
type Health int

const (
	// Healthy is a server that is answering or has not yet failed to.
	Healthy Health = iota
	// Silent is a server that missed a probe and has sent nothing since.
	Silent
	// Disconnected is a server whose stream failed and has not been replaced.
	Disconnected
)

// Query is a request for one chunk, as the reader makes it.
type Query struct {
	Hash, Version chunk.Hash
	Level         uint32
	IsBulk        bool
	IsDirect      bool
	Report        *wire.ReaderReport
}

type openQuery struct {
	Query
	isSent bool
}

// Peer is the reader's side of the exchange with one server. It reconnects until it is stopped.
// No method blocks, and all are safe for concurrent use.
type Peer struct {
	client  *Client
	address string
	stop    context.CancelFunc
	wasUsed bool // guarded by Client.peersMu

	mu           sync.Mutex
	health       Health
	stream       ClientStream       // nil while connecting
	cancelStream context.CancelFunc // nil before the first attempt to connect
	queries      map[chunk.Hash]*openQuery
	bulkCount    int
	bulkCredit   int64 // granted, less what has arrived
	lastChunk    time.Time
	// The next message consists of unsent and outbox.
	unsent    []*openQuery
	outbox    *wire.ChunkRequests // nil when there is nothing to send
	isWriting bool
	watchdog  watchdog
}

func startPeer(client *Client, address string) *Peer {
	ctx, stop := context.WithCancel(context.Background())
	peer := &Peer{client: client, address: address, stop: stop, queries: map[chunk.Hash]*openQuery{}}
	go peer.run(ctx)
	return peer
}

// Address returns the server's address.
func (p *Peer) Address() string { return p.address }

// GetHealth returns the server's health and, if it is Silent, for how long. That time is divided by the
// factor by which congestion has raised the probe timeout, so it is equally strong evidence at any load.
func (p *Peer) GetHealth() (Health, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.health != Silent {
		return p.health, 0
	}
	now, minimum := time.Now(), p.client.config.MinProbeTimeout
	slowdown := float64(p.client.config.Congestion.getTimeout(now, minimum)) / float64(minimum)
	return Silent, time.Duration(float64(now.Sub(p.watchdog.quietSince)) / slowdown)
}

// GetLastChunkTime returns when the server last delivered a chunk.
func (p *Peer) GetLastChunkTime() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastChunk
}

func (p *Peer) hasRequests() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.queries) > 0
}

// Send requests a chunk, replacing any open request for it. It returns false if the server is
// Disconnected. Requests made in quick succession share a message.
func (p *Peer) Send(query Query) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.health == Disconnected {
		return false
	}
	if len(p.queries) == 0 {
		defer p.startWatchdogLocked()
	}
	p.removeQueryLocked(query.Hash)
	opened := &openQuery{Query: query}
	p.queries[query.Hash] = opened
	if query.IsBulk {
		p.addBulkCountLocked(1)
		p.grantCreditLocked()
	}
	p.unsent = append(p.unsent, opened)
	p.getOutboxLocked()
	return true
}

// Promote gives an open bulk request the priority of a fault.
func (p *Peer) Promote(hash chunk.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if query := p.queries[hash]; query != nil && query.IsBulk {
		query.IsBulk = false
		p.addBulkCountLocked(-1)
		if query.isSent {
			outbox := p.getOutboxLocked()
			outbox.PromotedHashes = append(outbox.PromotedHashes, hash[:]...)
		}
	}
}

// Cancel ends an open request without a reply.
func (p *Peer) Cancel(hash chunk.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if query := p.removeQueryLocked(hash); query != nil && query.isSent {
		outbox := p.getOutboxLocked()
		outbox.CancelledHashes = append(outbox.CancelledHashes, hash[:]...)
	}
}

func (p *Peer) removeQueryLocked(hash chunk.Hash) *openQuery {
	query := p.queries[hash]
	delete(p.queries, hash)
	if query != nil && query.IsBulk {
		p.addBulkCountLocked(-1)
	}
	return query
}

func (p *Peer) addBulkCountLocked(delta int) {
	p.client.bulkPeerCount.Add(int64(min(p.bulkCount+delta, 1) - min(p.bulkCount, 1)))
	p.bulkCount += delta
}

// grantCreditLocked refills the server's credit once half of its window is used.
func (p *Peer) grantCreditLocked() {
	if window := p.client.getPeerWindow(); p.bulkCount > 0 && p.bulkCredit <= window/2 {
		p.getOutboxLocked().BulkCredit += window - p.bulkCredit
		p.bulkCredit = window
	}
}

// getOutboxLocked returns the next message, which is sent after the caller releases the lock.
func (p *Peer) getOutboxLocked() *wire.ChunkRequests {
	if p.outbox == nil {
		p.outbox = &wire.ChunkRequests{}
	}
	if !p.isWriting && p.stream != nil {
		p.isWriting = true
		go p.writeMessages()
	}
	return p.outbox
}

func (p *Peer) writeMessages() {
	for {
		stream, message := p.takeMessage()
		if message == nil {
			return
		}
		_ = stream.Send(message) // A failed stream also fails Recv, which handles it.
	}
}

// takeMessage returns the next message. When there is none, the calling writer must exit.
func (p *Peer) takeMessage() (ClientStream, *wire.ChunkRequests) {
	p.mu.Lock()
	defer p.mu.Unlock()
	message := p.outbox
	if message == nil || p.stream == nil {
		p.isWriting = false
		return nil, nil
	}
	var group *wire.ChunkRequest
	var groupOptions Query
	for _, query := range p.unsent {
		if p.queries[query.Hash] != query {
			continue
		}
		options := query.Query
		if options.Hash = (chunk.Hash{}); group == nil || options != groupOptions {
			groupOptions = options
			group = &wire.ChunkRequest{Version: query.Version[:], Level: query.Level, Bulk: query.IsBulk, Direct: query.IsDirect, Report: query.Report}
			message.Requests = append(message.Requests, group)
		}
		group.Hashes = append(group.Hashes, query.Hash[:]...)
		query.isSent = true
	}
	p.unsent, p.outbox = nil, nil
	return p.stream, message
}

func (p *Peer) run(ctx context.Context) {
	// The first attempt fails at once if the server is down. Later ones wait for it to return.
	for isReconnect := false; ; isReconnect = true {
		p.receiveReplies(ctx, isReconnect)
		for _, hash := range p.disconnect() {
			p.client.config.Listener.HandleReply(p, hash, &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE})
		}
		select {
		case <-time.After(reconnectDelay):
		case <-ctx.Done():
			return
		}
	}
}

// receiveReplies opens a stream and returns when it fails.
func (p *Peer) receiveReplies(ctx context.Context, isReconnect bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := p.client.config
	p.mu.Lock()
	p.cancelStream = cancel
	p.mu.Unlock()
	stream, err := config.Open(ctx, config.Endpoint.Conn(p.address, transport.ClassFault), grpc.WaitForReady(isReconnect))
	if err != nil {
		return
	}
	p.mu.Lock()
	p.stream = stream
	outbox := p.getOutboxLocked()
	outbox.Reader, outbox.Probe = config.Endpoint.Address(), true
	p.mu.Unlock()
	for {
		reply, err := stream.Recv()
		if err != nil || p.handleReply(reply) != nil {
			return
		}
	}
}

func (p *Peer) handleReply(reply *wire.ChunkReply) error {
	p.mu.Lock()
	if p.health == Silent {
		defer p.client.config.Listener.HandleRecovery(p, slices.Collect(maps.Keys(p.queries)))
	}
	p.observeReplyLocked(reply.Status == wire.ChunkStatus_CHUNK_STATUS_ALIVE)
	if reply.Status == wire.ChunkStatus_CHUNK_STATUS_ALIVE {
		p.mu.Unlock()
		return nil
	}
	hash, err := chunk.HashFromBytes(reply.Hash)
	query := p.removeQueryLocked(hash)
	if len(reply.Stored) > 0 {
		p.lastChunk = p.watchdog.quietSince
	}
	if reply.Bulk {
		p.bulkCredit -= int64(len(reply.Stored))
		p.grantCreditLocked()
	}
	if len(p.queries) == 0 {
		p.stopWatchdogLocked()
	}
	p.mu.Unlock()
	if query == nil {
		return err
	}
	if reply.Status == wire.ChunkStatus_CHUNK_STATUS_OK && chunk.Verify(hash, reply.Stored) != nil {
		p.client.config.HashFailures.Inc()
		reply = &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_MISS}
	}
	p.client.config.Listener.HandleReply(p, hash, reply)
	return nil
}

// disconnect forgets the failed stream and returns the hashes of its open requests.
func (p *Peer) disconnect() []chunk.Hash {
	p.mu.Lock()
	defer p.mu.Unlock()
	hashes := slices.Collect(maps.Keys(p.queries))
	clear(p.queries)
	p.addBulkCountLocked(-p.bulkCount)
	p.health, p.stream, p.bulkCredit, p.unsent, p.outbox = Disconnected, nil, 0, nil, nil
	p.stopWatchdogLocked()
	p.watchdog.probeTime, p.watchdog.hasAnswered = time.Time{}, false
	return hashes
}
