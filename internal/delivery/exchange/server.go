// Package exchange implements the chunk protocol that hosts speak to each other and to the origin.
//
// One long-lived stream carries all requests from a reader to a server. The server sends faults before
// bulk chunks, and bulk chunks only against credit from the reader, which keeps the queue of the
// reader's link short however many servers send to it. A reader that waits probes the server, so it can
// tell a server that is itself waiting from one that is dead or cut off.
package exchange

import (
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxPendingCount bounds the unanswered requests of one stream.
const maxPendingCount = 1 << 17

// ServerStream is the server's end of an exchange.
type ServerStream = grpc.BidiStreamingServer[wire.ChunkRequests, wire.ChunkReply]

// Server answers exchanges.
type Server struct {
	Endpoint *transport.Endpoint
	// Handle is called for each request, and again if it is repeated, or promoted before Enqueue.
	// It must not block, and must eventually cause a call of Request.Enqueue.
	Handle func(Request)
	// LoadConcurrency is the number of load functions that run at once for a stream and a class.
	LoadConcurrency int
}

// Request is a reader's request for one chunk.
type Request struct {
	Hash, Version chunk.Hash
	// Reader is the address of the reader.
	Reader string
	Level  uint32
	IsBulk bool
	// IsDirect asks for the route with the fewest hops.
	IsDirect bool
	Report   *wire.ReaderReport

	session *session
}

// Load produces a reply when its turn to be sent has come. It returns nil to postpone the reply until
// the next call of Enqueue.
type Load func(ctx context.Context) *wire.ChunkReply

// Enqueue schedules the reply. It does nothing if the request has been answered or cancelled.
func (r Request) Enqueue(load Load) {
	s := r.session
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	if pending := s.pending[r.Hash]; pending != nil {
		pending.load = load
		s.enqueueLocked(pending)
	}
}

// IsPending reports whether the reader still waits for the reply.
func (r Request) IsPending() bool {
	s := r.session
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	return s.pending[r.Hash] != nil
}

// session is the state of one stream.
type session struct {
	*Server
	stream ServerStream
	reader string

	sendMu   sync.Mutex
	isClosed bool

	stateMu     sync.Mutex
	pending     map[chunk.Hash]*pendingRequest
	fault, bulk replyQueue
	bulkCredit  int64
}

type pendingRequest struct {
	Request
	load Load // nil unless the request is in a queue
	// isLoading is set while a load function runs, which a promotion must not repeat.
	isLoading bool
}

type replyQueue struct {
	// requests may include some that were cancelled or promoted since.
	requests    []*pendingRequest
	senderCount int
}

// Serve answers the requests of one stream until it ends.
func (s *Server) Serve(stream ServerStream) error {
	current := &session{Server: s, stream: stream, pending: map[chunk.Hash]*pendingRequest{}}
	defer current.close()
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := current.handleMessage(message); err != nil {
			return status.Errorf(codes.InvalidArgument, "chunk requests from %s: %v", current.reader, err)
		}
	}
}

func (s *session) close() {
	s.stateMu.Lock()
	clear(s.pending)
	s.stateMu.Unlock()
	s.sendMu.Lock()
	defer s.sendMu.Unlock()
	s.isClosed = true
}

func (s *session) handleMessage(message *wire.ChunkRequests) error {
	if message.Reader != "" {
		s.reader = message.Reader
	}
	if message.Probe {
		s.send(&wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_ALIVE})
	}
	requests, err := s.applyMessage(message)
	for _, request := range requests {
		s.Handle(request)
	}
	return err
}

// applyMessage updates the pending requests and returns those that are new or more urgent.
func (s *session) applyMessage(message *wire.ChunkRequests) ([]Request, error) {
	cancelled, cancelledErr := chunk.SplitHashes(message.CancelledHashes)
	promoted, promotedErr := chunk.SplitHashes(message.PromotedHashes)
	if err := errors.Join(cancelledErr, promotedErr); err != nil {
		return nil, err
	}
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	for _, hash := range cancelled {
		delete(s.pending, hash)
	}
	var requests []Request
	for _, group := range message.Requests {
		version, versionErr := chunk.HashFromBytes(group.Version)
		hashes, hashesErr := chunk.SplitHashes(group.Hashes)
		if err := errors.Join(versionErr, hashesErr); err != nil {
			return nil, err
		}
		if len(s.pending)+len(hashes) > maxPendingCount {
			return nil, errors.New("too many unanswered requests")
		}
		for _, hash := range hashes {
			request := Request{
				Hash: hash, Version: version, Reader: s.reader, Level: group.Level,
				IsBulk: group.Bulk, IsDirect: group.Direct, Report: group.Report, session: s,
			}
			s.pending[hash] = &pendingRequest{Request: request}
			requests = append(requests, request)
		}
	}
	for _, hash := range promoted {
		if pending := s.pending[hash]; pending != nil && pending.IsBulk {
			pending.IsBulk = false
			if pending.load != nil {
				s.enqueueLocked(pending)
			} else if !pending.isLoading {
				requests = append(requests, pending.Request)
			}
		}
	}
	s.bulkCredit += message.BulkCredit
	s.startSendersLocked(&s.bulk)
	return requests, nil
}

func (s *session) enqueueLocked(pending *pendingRequest) {
	queue := &s.fault
	if pending.IsBulk {
		queue = &s.bulk
	}
	queue.requests = append(queue.requests, pending)
	s.startSendersLocked(queue)
}

func (s *session) hasCreditLocked(queue *replyQueue) bool {
	return queue == &s.fault || s.bulkCredit > 0
}

// startSendersLocked starts goroutines on demand, so that an idle stream has none but its receiver.
func (s *session) startSendersLocked(queue *replyQueue) {
	for s.hasCreditLocked(queue) && queue.senderCount < min(len(queue.requests), max(s.LoadConcurrency, 1)) {
		queue.senderCount++
		go s.sendQueued(queue)
	}
}

func (s *session) sendQueued(queue *replyQueue) {
	ctx := s.stream.Context()
	for {
		pending, load := s.dequeue(queue)
		if pending == nil {
			return
		}
		reply := load(ctx)
		if !s.finishLoad(queue, pending, reply) {
			continue
		}
		class := transport.ClassFault
		if reply.Bulk {
			class = transport.ClassBulk
		}
		if s.Endpoint.WaitToSend(ctx, class, len(reply.Stored)) == nil {
			s.send(reply)
		}
	}
}

// dequeue returns the next request to answer. When there is none, the calling sender must exit.
func (s *session) dequeue(queue *replyQueue) (*pendingRequest, Load) {
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	for len(queue.requests) > 0 && s.hasCreditLocked(queue) {
		pending := queue.requests[0]
		queue.requests[0], queue.requests = nil, queue.requests[1:]
		if load := pending.load; load != nil && s.pending[pending.Hash] == pending {
			pending.load, pending.isLoading = nil, true
			return pending, load
		}
	}
	queue.senderCount--
	return nil, nil
}

// finishLoad completes the reply of a load function, and reports whether there is one to send.
func (s *session) finishLoad(queue *replyQueue, pending *pendingRequest, reply *wire.ChunkReply) bool {
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	pending.isLoading = false
	if reply == nil {
		return false
	}
	delete(s.pending, pending.Hash)
	reply.Hash, reply.Bulk = pending.Hash[:], queue == &s.bulk
	if reply.Bulk {
		s.bulkCredit -= int64(len(reply.Stored))
	}
	return true
}

func (s *session) send(reply *wire.ChunkReply) {
	s.sendMu.Lock()
	defer s.sendMu.Unlock()
	if !s.isClosed {
		_ = s.stream.Send(reply) // A failed stream also fails Recv, which ends the session.
	}
}
