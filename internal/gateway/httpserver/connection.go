package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

const (
	// These are RFC 9113's defaults. Every peer accepts frames of frameBytes.
	frameBytes         = 16 << 10
	defaultWindowBytes = 64<<10 - 1
	headerTableBytes   = 4 << 10
	// The receive windows bound the request bodies that no handler has read.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	frameHeaderBytes      = 9
	// partialHeadersBytes is the most that the decoder holds for a header list of which a part is missing.
	partialHeadersBytes = 256 << 10
)

var (
	errStreamReset      = errors.New("the HTTP/2 stream was reset")
	errConnectionClosed = errors.New("the HTTP/2 connection was closed")
)

// connection is one client's connection. Its invariants are:
//
//   - A stream is in streams from its HEADERS until its handler returns, also after a reset. The limit on streams
//     therefore bounds the handlers, however fast the client resets them.
//   - Every byte of DATA is returned to the receive window once: when a handler reads it, or when it is dropped.
//   - No system call is made under mu.
type connection struct {
	*service
	socket net.Conn
	input  *bufio.Reader
	// counted is nil without the limiter's listener.
	counted *httplimit.Conn
	// baseContext, remoteAddress and tlsState are the same in every request.
	baseContext   context.Context
	remoteAddress string
	tlsState      *tls.ConnectionState

	mu sync.Mutex // guards the fields below, and those of every stream
	output
	streams      map[uint32]*stream
	lastStreamID uint32
	// idleSince is when the last stream ended.
	idleSince         time.Time
	idleTimer         *time.Timer
	idleTimeout       time.Duration
	receiveWindow     receiveWindow
	sendWindow        int64
	initialSendWindow int64
	// isInHeaderList is set while the reader waits for a CONTINUATION frame.
	isInHeaderList bool
}

func (s *service) newConnection(socket net.Conn, input io.Reader) *connection {
	c := &connection{
		service: s, socket: socket, input: bufio.NewReader(input), remoteAddress: socket.RemoteAddr().String(),
		baseContext: context.WithValue(context.Background(), http.LocalAddrContextKey, socket.LocalAddr()),
		streams:     map[uint32]*stream{}, idleSince: time.Now(), idleTimeout: s.server.IdleTimeout,
		receiveWindow: receiveWindow{availableBytes: connectionWindowBytes}, sendWindow: defaultWindowBytes, initialSendWindow: defaultWindowBytes,
	}
	c.counted = httplimit.GetConn(socket)
	c.counted.BeginHTTP2()
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		c.tlsState = new(secure.ConnectionState())
	}
	c.writer, c.writable.L, c.flushed.L = http2.NewFramer(&c.pending, nil), &c.mu, &c.mu
	return c
}

// serve returns when the connection has ended.
func (c *connection) serve(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	c.mu.Lock()
	c.idleTimer = time.AfterFunc(c.server.IdleTimeout, c.checkIdleTime)
	c.mu.Unlock()
	defer c.idleTimer.Stop()

	err := c.readPreface()
	if err == nil {
		defer context.AfterFunc(c.shutdownCtx, c.announceShutdown)()
		err = c.readFrames()
	}
	code := http2.ErrCodeNo
	if connectionError, isProtocolError := errors.AsType[http2.ConnectionError](err); isProtocolError {
		code = http2.ErrCode(connectionError)
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		code = http2.ErrCodeFrameSize
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.failLocked(errConnectionClosed)
	}
	_ = c.writer.WriteGoAway(c.lastStreamID, code, nil)
	c.isClosing = true
	c.flushLocked()
}

// announceShutdown asks the client to open no further stream, and refuses none (RFC 9113, section 6.8).
func (c *connection) announceShutdown() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isClosing {
		_ = c.writer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		c.startFlushLocked()
		c.idleSince, c.idleTimeout = time.Now(), goAwayTimeout
		c.idleTimer.Reset(c.idleTimeout)
	}
}

// checkIdleTime interrupts the reader of a connection that has had no stream for the idle timeout.
func (c *connection) checkIdleTime() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch remaining := c.idleTimeout - time.Since(c.idleSince); {
	case c.isClosing:
	case len(c.streams) > 0:
		c.idleTimer.Reset(c.idleTimeout)
	case remaining > 0:
		c.idleTimer.Reset(remaining)
	default:
		_ = c.socket.SetReadDeadline(time.Now()) // fails only on a closed connection
	}
}

func (c *connection) readPreface() error {
	c.mu.Lock()
	_ = c.writer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.server.HTTP2.MaxConcurrentStreams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.server.MaxHeaderBytes)})
	_ = c.writer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	c.startFlushLocked()
	c.mu.Unlock()

	preface := make([]byte, len(http2.ClientPreface))
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.ReadTimeout)) // The read fails too.
	if _, err := io.ReadFull(c.input, preface); err != nil || string(preface) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return c.socket.SetReadDeadline(time.Time{})
}

func (c *connection) readFrames() error {
	reader := http2.NewFramer(nil, c.input)
	reader.ReadMetaHeaders, reader.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), uint32(c.server.MaxHeaderBytes)
	reader.SetMaxReadFrameSize(frameBytes)
	reader.SetReuseFrames()
	for {
		if head, _ := c.input.Peek(frameHeaderBytes); isPartialHeadersFrame(head) { // ReadFrame reports an error too.
			c.mu.Lock()
			c.isInHeaderList = true
			c.reportBuffersLocked()
			c.mu.Unlock()
		}
		frame, err := reader.ReadFrame()
		c.mu.Lock()
		c.isInHeaderList = false
		if err == nil {
			err = c.handleFrameLocked(frame)
		}
		if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.resetStreamLocked(streamError.StreamID, streamError.Code)
			c.startFlushLocked()
			err = nil
		}
		c.reportBuffersLocked()
		// A client that does not read its answers gets no more.
		for c.pending.Len() > maxPendingBytes {
			c.flushed.Wait()
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

func isPartialHeadersFrame(head []byte) bool {
	return len(head) == frameHeaderBytes && http2.FrameType(head[3]) == http2.FrameHeaders && !http2.Flags(head[4]).Has(http2.FlagHeadersEndHeaders)
}

// reportBuffersLocked tells the limiter what the connection holds beyond the buffers of an idle one.
func (c *connection) reportBuffersLocked() {
	unreadBytes := connectionWindowBytes - c.receiveWindow.availableBytes - c.receiveWindow.unannouncedBytes
	byteCount := unreadBytes + c.pending.Cap() + c.spare.Cap() + cap(c.headerBlock)
	if c.isInHeaderList {
		byteCount += partialHeadersBytes
	}
	c.counted.SetBufferBytes(int64(byteCount &^ (maxIdleBufferBytes - 1)))
}

func (c *connection) handleFrameLocked(frame http2.Frame) error {
	id := frame.Header().StreamID
	s := c.streams[id]
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeadersLocked(s, frame)
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return nil
		}
		if err := c.applySettingsLocked(frame); err != nil {
			return err
		}
		defer c.startFlushLocked()
		return c.writer.WriteSettingsAck()
	case *http2.PingFrame:
		if frame.IsAck() {
			return nil
		}
		defer c.startFlushLocked()
		return c.writer.WritePing(true, frame.Data)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case *http2.DataFrame, *http2.WindowUpdateFrame, *http2.RSTStreamFrame:
		if id > c.lastStreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	// s is nil for a stream that has ended, on which frames may still have been under way.
	switch frame := frame.(type) {
	case *http2.DataFrame:
		return c.handleDataLocked(s, frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdateLocked(s, frame)
	case *http2.RSTStreamFrame:
		if s != nil {
			s.failLocked(errStreamReset)
		}
	}
	return nil
}

func (c *connection) handleHeadersLocked(s *stream, frame *http2.MetaHeadersFrame) error {
	switch id := frame.StreamID; {
	case id%2 == 0, s == nil && id <= c.lastStreamID && len(frame.PseudoFields()) > 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case s != nil && !frame.StreamEnded():
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil: // trailers
		return s.receiveLocked(nil, true)
	case id <= c.lastStreamID: // trailers of a stream that has ended
		return nil
	case len(c.streams) >= c.server.HTTP2.MaxConcurrentStreams:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	c.lastStreamID = frame.StreamID
	c.startStreamLocked(frame)
	return nil
}

func (c *connection) handleDataLocked(s *stream, frame *http2.DataFrame) (err error) {
	// The length includes padding.
	length, keptBytes := int(frame.Length), 0
	if !c.receiveWindow.take(length) {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	switch {
	case s == nil || s.err != nil:
	case !s.receiveWindow.take(length):
		err = http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	default:
		if err = s.receiveLocked(frame.Data(), frame.StreamEnded()); err == nil {
			keptBytes = len(frame.Data())
		}
	}
	c.returnWindowLocked(s, length-keptBytes)
	return err
}

// returnWindowLocked lets the client send byteCount more bytes, also on s unless that is nil.
func (c *connection) returnWindowLocked(s *stream, byteCount int) {
	if increment := c.receiveWindow.give(byteCount); increment > 0 {
		_ = c.writer.WriteWindowUpdate(0, increment)
		c.startFlushLocked()
	}
	if s != nil && !s.isInputEnded && s.err == nil {
		if increment := s.receiveWindow.give(byteCount); increment > 0 {
			_ = c.writer.WriteWindowUpdate(s.id, increment)
			c.startFlushLocked()
		}
	}
}

func (c *connection) handleWindowUpdateLocked(s *stream, frame *http2.WindowUpdateFrame) error {
	switch {
	case frame.StreamID == 0:
		if c.sendWindow += int64(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		c.writable.Signal()
	case s != nil:
		if s.sendWindow += int64(frame.Increment); s.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
		s.changed.Broadcast()
	}
	return nil
}

// applySettingsLocked visits the streams once, however often the frame repeats a setting.
func (c *connection) applySettingsLocked(frame *http2.SettingsFrame) error {
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.initialSendWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if change := c.initialSendWindow - previousWindow; change != 0 {
		for _, s := range c.streams {
			s.sendWindow += change
			s.changed.Broadcast()
		}
	}
	return err
}

// resetStreamLocked also takes the ID of a stream whose HEADERS were rejected.
func (c *connection) resetStreamLocked(id uint32, code http2.ErrCode) {
	c.lastStreamID = max(c.lastStreamID, id)
	if s := c.streams[id]; s != nil {
		if s.err != nil {
			return
		}
		s.failLocked(errStreamReset)
	}
	_ = c.writer.WriteRSTStream(id, code)
}

// receiveWindow counts the bytes that the client may send.
type receiveWindow struct {
	availableBytes int
	// unannouncedBytes are free again, and not yet worth a WINDOW_UPDATE.
	unannouncedBytes int
}

func (w *receiveWindow) take(byteCount int) (fits bool) {
	w.availableBytes -= byteCount
	return w.availableBytes >= 0
}

// give returns the increment to announce, or zero.
func (w *receiveWindow) give(byteCount int) (increment uint32) {
	if w.unannouncedBytes += byteCount; w.unannouncedBytes >= min(w.availableBytes, streamWindowBytes/4) {
		increment = uint32(w.unannouncedBytes)
		w.availableBytes, w.unannouncedBytes = w.availableBytes+w.unannouncedBytes, 0
	}
	return increment
}
