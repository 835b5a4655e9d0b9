package exchange

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// The delay between attempts to connect doubles while they fail.
const (
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
)

// maxSlowdown bounds the discount of a silence, and with it the time for which a dead server stalls a read.
const maxSlowdown = 5

// Health is what a reader knows about a server.
type Health int

const (
	// Healthy is a server that is answering or has not yet failed to.
	Healthy Health = iota
	// Silent is a server that missed a probe and has sent nothing since.
	Silent
	// Disconnected is a server whose connection failed and has not been replaced.
	Disconnected
)

// Query is a request for one chunk, as the reader makes it.
type Query struct {
	Hash, Version chunk.Hash
	Level         uint32
	IsBulk        bool
	IsDirect      bool
	// IsSearch marks a request that will probably miss, and that goes to many servers.
	IsSearch bool
	// Priority applies to a bulk request.
	Priority Priority
	Report   *wire.ReaderReport
	// Flow names a group of bulk requests. Groups take turns, and those of one group are sent in order.
	Flow uint64
}

// Peer is the reader's side of the exchange with one server. It reconnects until it is stopped.
// No method blocks, and all are safe for concurrent use. Messages are sent by Client.Flush.
type Peer struct {
	client  *Client
	address string
	stop    context.CancelFunc
	wasUsed bool // guarded by Client.peersMu

	// Client.mu guards the rest.
	health        atomic.Int32 // a Health, which may be read without the lock
	fault, bulk   lane
	cancelStreams context.CancelFunc // nil before the first attempt to connect
	// progressTime is the later of the last chunk and the start of the wait.
	progressTime time.Time
	watchdog     watchdog
	avoidances   [classCount]avoidance
}

func startPeer(client *Client, address string) *Peer {
	ctx, stop := context.WithCancel(context.Background())
	peer := &Peer{client: client, address: address, stop: stop}
	peer.fault, peer.bulk = lane{peer: peer}, lane{peer: peer, isBulk: true}
	go peer.run(ctx)
	return peer
}

// Address returns the server's address.
func (p *Peer) Address() string { return p.address }

// GetHealth returns the server's health and, if it is Silent, for how long. That time is divided by the
// factor by which congestion has raised the probe timeout, so it is equally strong evidence at any load.
func (p *Peer) GetHealth() (Health, time.Duration) {
	if health := p.loadHealth(); health != Silent {
		return health, 0
	}
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	now, minimum := time.Now(), p.client.config.MinProbeTimeout
	slowdown := min(float64(p.client.config.Congestion.getTimeout(now, minimum))/float64(minimum), maxSlowdown)
	return Silent, time.Duration(float64(now.Sub(p.watchdog.quietSince)) / slowdown)
}

func (p *Peer) loadHealth() Health { return Health(p.health.Load()) }

// GetStallDuration returns how long the reader has waited for the server without receiving any chunk.
// Requests that the window holds back do not count.
func (p *Peer) GetStallDuration(now time.Time) time.Duration {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	if !p.isWaitingLocked() {
		return 0
	}
	return now.Sub(p.progressTime)
}

func (p *Peer) isWaitingLocked() bool { return p.fault.releasedCount+p.bulk.releasedCount > 0 }

func (p *Peer) hasRequests() bool {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	return len(p.fault.queries)+len(p.bulk.queries) > 0
}

func (p *Peer) listHashesLocked() []chunk.Hash {
	return slices.AppendSeq(slices.Collect(maps.Keys(p.fault.queries)), maps.Keys(p.bulk.queries))
}

// Send requests a chunk, replacing any open request for it. It returns false if the server is Disconnected.
func (p *Peer) Send(query Query) bool {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	if p.loadHealth() == Disconnected {
		return false
	}
	target, other := &p.fault, &p.bulk
	if query.IsBulk {
		target, other = other, target
	}
	other.cancelLocked(query.Hash)
	target.removeLocked(query.Hash)
	target.addLocked(query)
	return true
}

// RepeatAsFault sends an open bulk request on the fault connection. If the server already has the first
// request, both stay open until one produces the chunk or both have failed.
func (p *Peer) RepeatAsFault(hash chunk.Hash) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	first := p.bulk.queries[hash]
	switch {
	case first == nil || p.fault.queries[hash] != nil:
		return
	case !first.isSent:
		p.bulk.removeLocked(hash)
	case first.Report.GetSearched():
		p.promoteLocked(first, PriorityAwaited, 0) // The origin could grant a request on each connection.
		return
	}
	p.fault.addLocked(p.copyQuery(first))
}

// Promote moves an open bulk request to priority and flow, unless it goes first already.
func (p *Peer) Promote(hash chunk.Hash, priority Priority, flow uint64) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	if first := p.bulk.queries[hash]; first != nil {
		p.promoteLocked(first, priority, flow)
	}
}

// promoteLocked repeats the request on the same connection, where it replaces the first at the server too.
func (p *Peer) promoteLocked(first *openQuery, priority Priority, flow uint64) {
	if priority < first.Priority {
		repeated := p.copyQuery(first)
		repeated.Priority, repeated.Flow = priority, flow
		p.bulk.removeLocked(first.Hash)
		p.bulk.addLocked(repeated).isSent = first.isSent
	}
}

// copyQuery marks the copy of a request that a store has received as a hedge, so that it costs no second read.
func (p *Peer) copyQuery(first *openQuery) Query {
	repeated := first.Query
	if first.isSent && p.client.config.Service == StoreService {
		repeated.Report = &wire.ReaderReport{Hedge: true}
		proto.Merge(repeated.Report, first.Report)
	}
	return repeated
}

// Cancel ends an open request without a reply.
func (p *Peer) Cancel(hash chunk.Hash) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	p.fault.cancelLocked(hash)
	p.bulk.cancelLocked(hash)
}

func (p *Peer) run(ctx context.Context) {
	for delays := retry.NewBackoff(minReconnectDelay, maxReconnectDelay); ; {
		lanes, lanesCtx := errgroup.WithContext(ctx)
		lanesCtx, cancel := context.WithCancel(lanesCtx)
		p.client.mu.Lock()
		p.cancelStreams = cancel
		p.client.mu.Unlock()
		lanes.Go(func() error { return p.receiveReplies(lanesCtx, &p.fault) })
		lanes.Go(func() error { return p.receiveReplies(lanesCtx, &p.bulk) })
		_ = lanes.Wait() // The listener treats every cause alike.
		cancel()
		if p.disconnect() {
			delays.Reset()
		}
		if !delays.Sleep(ctx) {
			return
		}
	}
}

// receiveReplies opens a lane's connection and returns when it fails.
func (p *Peer) receiveReplies(ctx context.Context, from *lane) error {
	config := p.client.config
	conn, err := config.Dial(ctx, p.address, config.Service.GetLaneName(from.isBulk))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, conn.Close)
	p.client.mu.Lock()
	from.conn = conn
	outbox := from.getOutboxLocked()
	outbox.Reader, outbox.Probe = config.Endpoint.Address(), true
	p.client.flushAndUnlock()
	for {
		message := &wire.ChunkReplies{}
		roundTrip, err := conn.Receive(message)
		if err != nil {
			return err
		}
		runFillWork(message.Fill, func() {
			if err = p.verifyReplies(message.Replies); err == nil {
				p.handleMessage(from, message, roundTrip)
			}
		})
		if err != nil {
			return err
		}
	}
}

// verifyReplies turns a chunk that does not match its hash into a miss.
func (p *Peer) verifyReplies(replies []*wire.ChunkReply) error {
	for _, reply := range replies {
		hash, err := chunk.HashFromBytes(reply.Hash)
		if err != nil {
			return err
		}
		if reply.Status == wire.ChunkStatus_CHUNK_STATUS_OK && chunk.Verify(hash, reply.Stored) != nil {
			p.client.config.HashFailures.Inc()
			reply.Status, reply.Stored = wire.ChunkStatus_CHUNK_STATUS_MISS, nil
		}
	}
	return nil
}

func (p *Peer) handleMessage(from *lane, message *wire.ChunkReplies, roundTrip transport.RoundTrip) {
	now, other := time.Now(), &p.bulk
	isIdle := message.Fill && p.client.config.IsIdle != nil && p.client.config.IsIdle()
	p.client.mu.Lock()
	p.observeReplyLocked(now, !from.isBulk && len(message.Replies) == 0)
	if from.isBulk {
		other = &p.fault
		isUrgent := !message.Fill || isIdle || slices.ContainsFunc(message.Replies, func(reply *wire.ChunkReply) bool {
			query := from.queries[chunk.Hash(reply.Hash)]
			return query != nil && query.Priority != PriorityBackground
		})
		p.client.window.observeReplies(now, message.Replies, isUrgent, roundTrip)
	}
	if message.NeedsAcknowledgement {
		from.getOutboxLocked()
	}
	var answered *openQuery
	chunkCount := 0
	replies := slices.DeleteFunc(message.Replies, func(reply *wire.ChunkReply) bool {
		hash := chunk.Hash(reply.Hash)
		query := from.removeLocked(hash)
		wasOpen := query != nil
		if reply.Status == wire.ChunkStatus_CHUNK_STATUS_OK {
			if wasOpen && !query.releaseTime.IsZero() {
				answered, chunkCount = query, chunkCount+1
			}
			p.progressTime, wasOpen = now, wasOpen || other.queries[hash] != nil
			other.cancelLocked(hash)
		}
		return !wasOpen || other.queries[hash] != nil
	})
	if answered != nil {
		p.client.observeChunksLocked(now, answered, chunkCount)
	}
	if !p.isWaitingLocked() {
		p.stopWatchdogLocked()
	}
	p.client.flushAndUnlock()
	if len(replies) > 0 {
		p.client.config.Listener.HandleReplies(p, replies)
	}
}

// disconnect fails the open requests, and reports whether the server had answered on the failed connections.
func (p *Peer) disconnect() (hadAnswered bool) {
	p.client.mu.Lock()
	var replies []*wire.ChunkReply
	for _, hash := range p.listHashesLocked() {
		p.fault.removeLocked(hash)
		p.bulk.removeLocked(hash)
		replies = append(replies, &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE, Hash: hash[:]})
	}
	for _, failed := range []*lane{&p.fault, &p.bulk} {
		failed.conn, failed.unsent, failed.outbox = nil, nil, nil
	}
	p.health.Store(int32(Disconnected))
	hadAnswered = p.watchdog.hasAnswered
	p.stopWatchdogLocked()
	p.watchdog.probeTime, p.watchdog.hasAnswered = time.Time{}, false
	p.client.flushAndUnlock()
	if len(replies) > 0 {
		p.client.config.Listener.HandleReplies(p, replies)
	}
	return hadAnswered
}
