package exchange

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxPendingCount bounds the unanswered requests of one connection.
	maxPendingCount = 1 << 17
	// maxBatchCount bounds the replies of one message, however small their chunks are.
	maxBatchCount = 256
	// While other bulk requests still wait for their chunks, fewer than minBatchCount replies, about 80 kB,
	// wait up to lingerDelay for them, or fillLingerDelay if all are fill replies.
	minBatchCount   = 16
	lingerDelay     = 2 * time.Millisecond
	fillLingerDelay = 20 * time.Millisecond
)

// serverConn is the server's state of one connection.
type serverConn struct {
	server           *Server
	isBulk, isInline bool
	// sendNext sends the replies of one call of loadReplies.
	sendNext func()
	ctx      context.Context
	cancel   context.CancelFunc
	reader   string
	// priority is that of the first request in ready, or else of the last one that was there.
	priority atomicPriority

	mu      sync.Mutex
	pending map[chunk.Hash]*pendingRequest
	// ready may include requests that were cancelled since.
	ready       [priorityCount][]*pendingRequest
	readyCount  int
	senderCount int
	// isHandling holds replies back until the server has seen all requests of a message.
	isHandling  bool
	lingerTimer *time.Timer
	// lingerDeadline is zero unless replies are waiting for others.
	lingerDeadline time.Time
}

type pendingRequest struct {
	Request
	load Load // nil unless the request is ready
}

func (s *Server) newServerConn(isBulk bool) *serverConn {
	ctx, cancel := context.WithCancel(context.Background())
	return &serverConn{server: s, isBulk: isBulk, ctx: ctx, cancel: cancel, pending: map[chunk.Hash]*pendingRequest{}}
}

func (s *serverConn) close() {
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.pending)
	s.ready, s.readyCount = [priorityCount][]*pendingRequest{}, 0
}

// Enqueue schedules the reply. It does nothing if the request has been answered or cancelled.
func (r Request) Enqueue(load Load) {
	s := r.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if pending := s.pending[r.Hash]; pending != nil {
		pending.load = load
		s.ready[pending.Priority] = append(s.ready[pending.Priority], pending)
		s.readyCount++
		s.updatePriorityLocked()
		s.startSendersLocked()
	}
}

func (s *serverConn) updatePriorityLocked() {
	if index := slices.IndexFunc(s.ready[:], func(queue []*pendingRequest) bool { return len(queue) > 0 }); index >= 0 {
		s.priority.store(Priority(index))
	}
}

// IsPending reports whether the reader still waits for the reply.
func (r Request) IsPending() bool {
	s := r.session
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending[r.Hash] != nil
}

func (s *serverConn) handleMessage(message *wire.ChunkRequests) error {
	if message.Reader != "" {
		s.reader = message.Reader
	}
	requests, err := s.applyMessage(message)
	if err != nil {
		return err
	}
	if len(requests) > 0 {
		s.server.Handle(requests)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isInline && s.readyCount == 1 {
		s.mu.Unlock()
		s.sendNext()
		s.mu.Lock()
	}
	s.isHandling = false
	s.startSendersLocked()
	return nil
}

// applyMessage updates the pending requests and returns the new ones.
func (s *serverConn) applyMessage(message *wire.ChunkRequests) ([]Request, error) {
	cancelled, err := chunk.SplitHashes(message.CancelledHashes)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isHandling = true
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
		requests = slices.Grow(requests, len(hashes))
		for _, hash := range hashes {
			request := Request{
				Hash: hash, Version: version, Reader: s.reader, Level: group.Level,
				IsBulk: s.isBulk, IsDirect: group.Direct, Report: group.Report, session: s,
			}
			if s.isBulk {
				request.Priority = decodePriority(group)
			}
			s.pending[hash] = &pendingRequest{Request: request}
			requests = append(requests, request)
		}
	}
	return requests, nil
}

// startSendersLocked starts goroutines on demand, so that an idle connection has none but its receiver.
func (s *serverConn) startSendersLocked() {
	for !s.isHandling && s.senderCount < min(s.readyCount, max(s.server.LoadConcurrency, 1)) && s.isMessageDueLocked() {
		s.senderCount++
		go s.sendReady()
	}
}

// isMessageDueLocked starts the linger timer if the ready replies should wait for more.
func (s *serverConn) isMessageDueLocked() bool {
	switch {
	case s.readyCount == 0:
		return false
	case !s.isBulk || s.server.LoadConcurrency > 1 || s.readyCount >= min(minBatchCount, len(s.pending)):
		return true
	}
	now, delay := time.Now(), fillLingerDelay
	if s.priority.load() == PriorityAwaited {
		delay = lingerDelay
	}
	if s.lingerDeadline.IsZero() || s.lingerDeadline.Sub(now) > delay {
		s.lingerDeadline = now.Add(delay)
		resetTimer(&s.lingerTimer, delay, s.startSenders)
	}
	return !now.Before(s.lingerDeadline)
}

func (s *serverConn) startSenders() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startSendersLocked()
}

func (s *serverConn) sendReady() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.isMessageDueLocked() {
		s.mu.Unlock()
		s.sendNext()
		s.mu.Lock()
	}
	s.senderCount--
}

// loadReplies loads ready replies until they hold more than byteLimit bytes, or one if that is zero.
// They have one priority, since later ones would delay the message.
func (s *serverConn) loadReplies(buffer []byte, byteLimit int) (replies []*wire.ChunkReply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := &s.ready[s.priority.load()]
	for byteCount := 0; len(*queue) > 0 && len(replies) < maxBatchCount; {
		pending := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		s.readyCount--
		s.updatePriorityLocked()
		load := pending.load
		if load == nil || s.pending[pending.Hash] != pending {
			continue
		}
		pending.load = nil
		s.mu.Unlock()
		reply := load(s.ctx, buffer[min(byteCount, len(buffer)):])
		s.mu.Lock()
		if reply == nil {
			continue
		}
		delete(s.pending, pending.Hash)
		reply.Hash = pending.Hash[:]
		replies = append(replies, reply)
		// A remainder of up to half a message is not worth a message of its own.
		if byteCount += len(reply.Stored); byteCount >= byteLimit && byteCount+len(*queue)*byteCount/len(replies) >= byteLimit*3/2 {
			break
		}
	}
	if s.readyCount == 0 && !s.lingerDeadline.IsZero() {
		s.lingerDeadline = time.Time{}
		s.lingerTimer.Stop()
	}
	return replies
}
