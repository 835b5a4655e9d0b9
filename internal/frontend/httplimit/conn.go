package httplimit

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An HTTP/1 header takes up to headerMemoryFactor times its length once it is parsed. connectionBytes covers freeHeaderBytes.
	headerMemoryFactor              = 16
	freeHeaderBytes, maxHeaderBytes = 2 << 10, 64 << 10
	// closedShare of the limit is closed at once, so that a flood needs few searches.
	closedShare = 16
	// tokenIdleFactor is how much longer a connection that has shown a token may be idle. A new one has shown none yet.
	tokenIdleFactor = 256
)

// Conn is a counted connection. The methods of a nil Conn do nothing.
type Conn struct {
	net.Conn
	limiter      *Limiter
	requestCount atomic.Int64
	// idleStart is the uptime at which the last request ended.
	idleStart atomic.Int64
	hasToken  atomic.Bool
	// headerBytes counts what was read since the last HTTP/1 request. It is negative for HTTP/2.
	headerBytes atomic.Int64

	mu          sync.Mutex // guards the fields below
	bufferBytes int64
	isRemoved   bool
}

type listener struct {
	net.Listener
	limiter  *Limiter
	isClosed atomic.Bool
}

// WrapListener counts the connections of inner. While all of them have a request, further ones wait in the kernel's backlog.
func (l *Limiter) WrapListener(inner net.Listener) net.Listener {
	return &listener{Listener: inner, limiter: l}
}

func (l *listener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &Conn{Conn: socket, limiter: l.limiter}
	for !l.limiter.addConn(conn) {
		if l.isClosed.Load() {
			return nil, errors.Join(net.ErrClosed, socket.Close())
		}
		time.Sleep(sweepInterval)
	}
	return conn, nil
}

// GetConn returns the Conn that socket is or has under its TLS, or nil.
func GetConn(socket net.Conn) *Conn {
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		socket = secure.NetConn()
	}
	conn, _ := socket.(*Conn)
	return conn
}

// candidate is a connection that may be closed. Those with the highest score go first.
type candidate struct {
	conn  *Conn
	score int64
}

func (l *Limiter) listCandidatesLocked(getScore func(*Conn) int64) (candidates []candidate) {
	for conn := range l.conns {
		if score := getScore(conn); score > 0 {
			candidates = append(candidates, candidate{conn, score})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	return candidates
}

func (l *Limiter) addConn(conn *Conn) bool {
	l.connsMu.Lock()
	defer l.connsMu.Unlock()
	if len(l.conns) >= l.limits.ConnectionCount {
		now := getUptime()
		idle := l.listCandidatesLocked(func(other *Conn) int64 {
			switch idleNs := now - other.idleStart.Load(); {
			case other.requestCount.Load() > 0 || idleNs < int64(sweepInterval): // Its request or response may be under way.
				return 0
			case other.hasToken.Load():
				return idleNs / tokenIdleFactor
			default:
				return idleNs
			}
		})
		for _, other := range idle[:min(len(idle), l.limits.ConnectionCount/closedShare+1)] {
			other.conn.removeLocked()
			_ = other.conn.Conn.Close() // Its server sees the failure.
		}
	}
	if len(l.conns) >= l.limits.ConnectionCount {
		return false
	}
	conn.idleStart.Store(getUptime())
	l.conns[conn] = struct{}{}
	return true
}

// removeLocked needs connsMu.
func (c *Conn) removeLocked() {
	delete(c.limiter.conns, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limiter.bufferBytes.Add(-c.bufferBytes)
	c.bufferBytes, c.isRemoved = 0, true
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.limiter.connsMu.Lock()
	c.removeLocked()
	c.limiter.connsMu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http end a connection without a reset.
func (c *Conn) CloseWrite() error {
	if socket, canCloseWrite := c.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Read counts an HTTP/1 header, which net/http parses as it arrives, as a buffer.
func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.requestCount.Load() == 0 && c.headerBytes.Load() >= 0 {
		if headerBytes := c.headerBytes.Add(int64(byteCount)); headerBytes > freeHeaderBytes {
			c.SetBufferBytes(headerMemoryFactor * min(headerBytes, maxHeaderBytes))
		}
	}
	return byteCount, err
}

// EndHeader reports that an HTTP/1 connection is not in a request's header.
func (c *Conn) EndHeader() {
	if c != nil && c.headerBytes.Swap(0) > freeHeaderBytes {
		c.SetBufferBytes(0)
	}
}

// BeginHTTP2 leaves it to the caller to report the buffers.
func (c *Conn) BeginHTTP2() {
	if c != nil {
		c.headerBytes.Store(-1)
	}
}

// SetBufferBytes reports the memory that the connection holds outside its requests. It makes no system call.
func (c *Conn) SetBufferBytes(byteCount int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	isExceeded := false
	if change := byteCount - c.bufferBytes; change != 0 && !c.isRemoved {
		c.bufferBytes = byteCount
		isExceeded = c.limiter.bufferBytes.Add(change) > c.limiter.limits.BufferBytes
	}
	c.mu.Unlock()
	if isExceeded {
		c.limiter.closeLargestBuffers()
	}
}

func (l *Limiter) closeLargestBuffers() {
	l.connsMu.Lock()
	defer l.connsMu.Unlock()
	if l.bufferBytes.Load() <= l.limits.BufferBytes {
		return
	}
	for _, largest := range l.listCandidatesLocked(func(conn *Conn) int64 {
		conn.mu.Lock()
		defer conn.mu.Unlock()
		if conn.bufferBytes == 0 || conn.hasToken.Load() {
			return conn.bufferBytes
		}
		return conn.bufferBytes + l.limits.BufferBytes
	}) {
		largest.conn.removeLocked()
		go largest.conn.Conn.Close()
		if l.bufferBytes.Load() <= l.limits.BufferBytes-l.limits.BufferBytes/closedShare {
			return
		}
	}
}

func (c *Conn) beginRequest(hasToken bool) {
	if c != nil {
		c.requestCount.Add(1)
		if hasToken {
			c.hasToken.Store(true)
		}
	}
}

func (c *Conn) endRequest() {
	if c != nil {
		c.idleStart.Store(getUptime())
		c.requestCount.Add(-1)
	}
}
