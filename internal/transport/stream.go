package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/retry"
)

const (
	defaultMaxPendingBytes = 4 << 20
	maxSpareBytes          = 64 << 10
	// shortRetransmissionTimeout lets two losses in a row fit into a decision; see journal/slow-stores.md.
	shortRetransmissionTimeout = 5 * time.Millisecond
)

// RunStreamOptions is for both ends of the streams between a store and a host. Admission and the host's slots bound
// what they carry, so the limit is a backstop. A deferred message is an answer or an acknowledgement that delays no caller.
var RunStreamOptions = StreamOptions{MaxPendingBytes: 256 << 20, IsLossless: true, FlushInterval: BatchInterval, MaxDeferral: 50 * time.Millisecond}

// StreamOptions configures the sending side of a Stream.
type StreamOptions struct {
	// Class paces the writes as WaitToSend does.
	Class Class
	// MaxPendingBytes bounds the messages that wait for a write. The default is 4 MiB. A single message
	// may exceed it, up to the 8 MiB of a frame.
	MaxPendingBytes int
	// IsLossless ends the stream instead of dropping a message, so that the peer learns of the loss.
	IsLossless bool
	// HasShortRetransmissions suits the few streams that a decision waits for, and must be set at both ends. A lost packet
	// then costs about shortRetransmissionTimeout instead of 200 ms. It has no effect before Linux 6.15.
	HasShortRetransmissions bool
	// FlushInterval is the time between two writes while Send or Flush is called more often than that.
	FlushInterval time.Duration
	// MaxDeferral is how long a message of SendDeferred waits for another one.
	MaxDeferral time.Duration
}

// Stream carries batches in both directions over one connection. It is safe for concurrent use.
//
// Each direction has one protobuf message type. Send appends a message's encoding to the pending frame, and a
// writer sends what has gathered during its previous write. The receiver decodes a frame as one message, which
// by protobuf's rules is the merge of those sent: the items of a repeated field keep their order, the last value
// of a scalar field wins, and the order between different fields is lost.
//
// A message is delivered at most once and in order. Once the stream has ended, any suffix may have been lost.
type Stream struct {
	conn    *FrameConn
	options StreamOptions
	ctx     context.Context
	cancel  context.CancelFunc
	// wakeup has a value if pending should be written.
	wakeup     chan struct{}
	flushCount atomic.Int64
	deferral   *time.Timer

	mu      sync.Mutex // guards the fields below
	pending []byte     // starts with room for a frame's header
	// fullFrames precede pending, and hold fullBytes.
	fullFrames [][]byte
	fullBytes  int
	collect    func()
}

// RegisterStream makes serve handle each stream that is opened for service. It must precede Serve.
func (e *Endpoint) RegisterStream(service string, options StreamOptions, serve func(*Stream)) {
	e.RegisterFrames(service, func(conn *FrameConn) { e.RunStream(e.lifetime, conn, options, serve) })
}

// KeepStream calls serve with a stream to address, and with a new one each time that serve returns, until ctx ends.
func (e *Endpoint) KeepStream(ctx context.Context, address, service string, options StreamOptions, serve func(*Stream)) {
	for ctx.Err() == nil {
		conn, err := e.DialFramesUntilConnected(ctx, address, service)
		if err != nil {
			return
		}
		e.RunStream(ctx, conn, options, serve)
		clock.Sleep(ctx, connectParameters.Backoff.BaseDelay)
	}
}

// DialFramesUntilConnected repeats DialFrames with a backoff. It fails only when ctx ends.
func (e *Endpoint) DialFramesUntilConnected(ctx context.Context, address, service string) (*FrameConn, error) {
	for delays := retry.NewBackoff(connectParameters.Backoff.BaseDelay, connectParameters.Backoff.MaxDelay); ; {
		conn, err := e.DialFrames(ctx, address, service)
		if err == nil || !delays.Sleep(ctx) {
			return conn, err
		}
	}
}

// RunStream calls serve with a stream over conn. The stream ends when serve returns, or ctx ends.
func (e *Endpoint) RunStream(ctx context.Context, conn *FrameConn, options StreamOptions, serve func(*Stream)) {
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, defaultMaxPendingBytes)
	if options.HasShortRetransmissions {
		_ = conn.socket.SetMinRetransmissionTimeout(shortRetransmissionTimeout) // An older kernel keeps its default.
	}
	s := &Stream{conn: conn, options: options, wakeup: make(chan struct{}, 1), pending: make([]byte, frameHeaderSize)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.deferral = time.AfterFunc(options.MaxDeferral, s.Flush)
	s.deferral.Stop()
	context.AfterFunc(s.ctx, conn.Close)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer s.Close()
	writer.Go(func() { s.writeFrames(e.pacer) })
	serve(s)
}

// ReceiveBatches calls handle with each batch until the stream ends, and returns the cause. handle may keep the batch.
func ReceiveBatches[T any, P interface {
	*T
	proto.Message
}](s *Stream, handle func(batch P)) error {
	defer s.Close()
	for {
		batch := P(new(T))
		if _, err := s.conn.Receive(batch); err != nil {
			return err
		}
		handle(batch)
	}
}

// Send queues message, which it does not keep, without blocking. It returns false, and nothing is sent, if the
// stream is nil, has ended or is full, or if message has a string that is not UTF-8.
func (s *Stream) Send(message proto.Message) bool {
	isQueued := s.appendMessage(message, false)
	if isQueued {
		s.Flush()
	}
	return isQueued
}

// SendDeferred is Send for a message that may wait MaxDeferral to share the frame of a later one.
func (s *Stream) SendDeferred(message proto.Message) bool { return s.appendMessage(message, true) }

func (s *Stream) appendMessage(message proto.Message, isDeferred bool) (isQueued bool) {
	if s == nil || s.ctx.Err() != nil {
		return false
	}
	defer func() {
		if !isQueued && s.options.IsLossless {
			s.Close()
		}
	}()
	byteCount := proto.Size(message)
	s.mu.Lock()
	defer s.mu.Unlock()
	frameBytes := len(s.pending) - frameHeaderSize
	pendingBytes := s.fullBytes + frameBytes
	if pendingBytes > 0 && pendingBytes+byteCount > s.options.MaxPendingBytes {
		return false
	}
	if frameBytes > 0 && frameBytes+byteCount > maxFrameSize {
		s.fullFrames, s.fullBytes, s.pending = append(s.fullFrames, s.pending), pendingBytes, make([]byte, frameHeaderSize)
	}
	pending, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(s.pending, message)
	if err != nil {
		return false
	}
	s.pending = pending
	if isDeferred && pendingBytes == 0 {
		s.deferral.Reset(s.options.MaxDeferral)
	}
	return true
}

// SetCollector makes the writer call collect before each write, and after each Flush. A sender of state, or
// of more than the stream holds, calls Flush when it has something new, and Send from collect.
func (s *Stream) SetCollector(collect func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collect = collect
}

// Flush wakes the writer. It does nothing on a nil stream.
func (s *Stream) Flush() {
	if s == nil {
		return
	}
	s.flushCount.Add(1)
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *Stream) writeFrames(pacer *pacer) {
	defer s.Close()
	spare, writes := make([]byte, frameHeaderSize), moderator{}
	for {
		select {
		case <-s.wakeup:
		case <-s.ctx.Done():
			return
		}
		frame := s.takeFrame(spare)
		if len(frame) > frameHeaderSize {
			startTime := time.Now()
			if pacer.WaitToSend(s.ctx, s.options.Class, len(frame)) != nil || s.conn.writeFrame(frame) != nil {
				return
			}
			if writes.isPauseWorthwhile(startTime, s.flushCount.Swap(0), s.options.FlushInterval) {
				time.Sleep(s.options.FlushInterval - time.Since(startTime))
			}
		}
		// A large buffer is not kept, because a node can have thousands of streams.
		if spare = frame[:frameHeaderSize]; cap(spare) > maxSpareBytes {
			spare = make([]byte, frameHeaderSize)
		}
	}
}

// takeFrame returns the pending frame, and starts the next one in spare.
func (s *Stream) takeFrame(spare []byte) (frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if collect := s.collect; collect != nil {
		s.mu.Unlock()
		collect()
		s.mu.Lock()
	}
	if len(s.fullFrames) > 0 {
		frame, s.fullFrames = s.fullFrames[0], slices.Clone(s.fullFrames[1:])
		s.fullBytes -= len(frame) - frameHeaderSize
		s.Flush()
		return frame
	}
	s.deferral.Stop()
	frame, s.pending = s.pending, spare
	return frame
}

// GetArrivalTime returns when the kernel received the current batch. Only the handler of ReceiveBatches may call it.
func (s *Stream) GetArrivalTime() time.Time { return s.conn.socket.GetArrivalTime() }

// CountSegments is that of link.TimedConn.
func (s *Stream) CountSegments() (sentCount, lostCount uint32) { return s.conn.socket.CountSegments() }

// Context returns a context that ends with the stream.
func (s *Stream) Context() context.Context { return s.ctx }

// Close ends the stream at once, and discards what is pending.
func (s *Stream) Close() { s.cancel() }
