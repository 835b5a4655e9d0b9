package exchange

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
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
	// isUrgent is set while ready holds a request that is not a fill.
	isUrgent atomic.Bool

	mu      sync.Mutex
	pending map[chunk.Hash]*pendingRequest
	// ready may include requests that were cancelled since. Its first urgentCount requests are not fills.
	ready       []*pendingRequest
	urgentCount int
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
	s.ready, s.urgentCount = nil, 0
}

// Enqueue schedules the reply. It does nothing if the request has been answered or cancelled.
func (r Request) Enqueue(load Load) {
	s := r.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if pending := s.pending[r.Hash]; pending != nil {
		pending.load = load
		if pending.IsFill {
			s.ready = append(s.ready, pending)
		} else {
			s.ready = slices.Insert(s.ready, s.urgentCount, pending)
			s.setUrgentCountLocked(s.urgentCount + 1)
		}
		s.startSendersLocked()
	}
}

func (s *serverConn) setUrgentCountLocked(count int) {
	s.urgentCount = count
	s.isUrgent.Store(count > 0)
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
	if s.isInline && len(s.ready) == 1 {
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
				IsBulk: s.isBulk, IsDirect: group.Direct, IsFill: group.Fill && s.isBulk, Report: group.Report, session: s,
			}
			s.pending[hash] = &pendingRequest{Request: request}
			requests = append(requests, request)
		}
	}
	return requests, nil
}

// startSendersLocked starts goroutines on demand, so that an idle connection has none but its receiver.
func (s *serverConn) startSendersLocked() {
	for !s.isHandling && s.senderCount < min(len(s.ready), max(s.server.LoadConcurrency, 1)) && s.isMessageDueLocked() {
		s.senderCount++
		go s.sendReady()
	}
}

// isMessageDueLocked starts the linger timer if the ready replies should wait for more.
func (s *serverConn) isMessageDueLocked() bool {
	switch {
	case len(s.ready) == 0:
		return false
	case !s.isBulk || s.server.LoadConcurrency > 1 || len(s.ready) >= min(minBatchCount, len(s.pending)):
		return true
	}
	now, delay := time.Now(), fillLingerDelay
	if s.urgentCount > 0 {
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
// Fill replies do not join a message that has others, which they would delay.
func (s *serverConn) loadReplies(buffer []byte, byteLimit int) (replies []*wire.ChunkReply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isUrgent := s.urgentCount > 0
	for byteCount := 0; len(s.ready) > 0 && (!isUrgent || s.urgentCount > 0) && len(replies) < maxBatchCount; {
		pending := s.ready[0]
		s.ready[0], s.ready = nil, s.ready[1:]
		s.setUrgentCountLocked(max(s.urgentCount-1, 0))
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
		if byteCount += len(reply.Stored); byteCount >= byteLimit && byteCount+len(s.ready)*byteCount/len(replies) >= byteLimit*3/2 {
			break
		}
	}
	if len(s.ready) == 0 && !s.lingerDeadline.IsZero() {
		s.lingerDeadline = time.Time{}
		s.lingerTimer.Stop()
	}
	return replies
}
