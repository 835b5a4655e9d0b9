// Package link models a node's network interface: it counts the bytes of every connection that it
// wraps, and can cap them as one first-in, first-out link in each direction. It gives no traffic
// priority.
package link

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// SegmentSize is the most that one connection sends or receives before another gets its turn.
	SegmentSize = 64 << 10

	// timerResolution is how late the Go runtime can wake a sleeping goroutine on an idle process.
	// A bucket that holds less than this much link time cannot reach the configured rate.
	timerResolution = time.Millisecond
)

// Link is safe for concurrent use.
type Link struct {
	bytesPerSecond float64
	send, receive  direction
}

type direction struct {
	limiter   *rate.Limiter // nil without a cap
	byteCount prometheus.Counter
}

// New returns a link capped at bitsPerSecond in each direction, or uncapped if that is zero.
func New(bitsPerSecond int64, metrics prometheus.Registerer) *Link {
	l := &Link{bytesPerSecond: float64(bitsPerSecond) / 8}
	factory := promauto.With(metrics)
	l.send.byteCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "burst_link_sent_bytes_total", Help: "Bytes sent on all of the node's connections.",
	})
	l.receive.byteCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "burst_link_received_bytes_total", Help: "Bytes received on all of the node's connections.",
	})
	if bitsPerSecond > 0 {
		l.send.limiter = NewLimiter(l.bytesPerSecond)
		l.receive.limiter = NewLimiter(l.bytesPerSecond)
	}
	return l
}

// NewLimiter returns a token bucket that is just deep enough to sustain bytesPerSecond.
func NewLimiter(bytesPerSecond float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), SegmentSize+int(bytesPerSecond*timerResolution.Seconds()))
}

// transfer waits until byteCount bytes have passed, and returns the delay that the cap imposed on them.
func (d *direction) transfer(ctx context.Context, byteCount int) (time.Duration, error) {
	d.byteCount.Add(float64(byteCount))
	if d.limiter == nil {
		return 0, nil
	}
	now := time.Now()
	reservation := d.limiter.ReserveN(now, byteCount)
	delay := reservation.DelayFrom(now)
	if delay == 0 {
		return 0, nil
	}
	select {
	case <-time.After(delay):
		return delay, nil
	case <-ctx.Done():
		reservation.Cancel()
		return 0, ctx.Err()
	}
}

// Gate blocks the traffic of the connections that share it while it is closed. As with dropped
// packets under TCP, the peer sees silence, and nothing is lost if the gate opens in time.
// The zero value and nil are open.
type Gate struct {
	opened atomic.Pointer[chan struct{}] // nil while open
}

// SetClosed closes or opens the gate.
func (g *Gate) SetClosed(closed bool) {
	if closed {
		opened := make(chan struct{})
		g.opened.CompareAndSwap(nil, &opened)
	} else if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *Gate) isClosed() bool { return g != nil && g.opened.Load() != nil }

// Wait returns when the gate is open or ctx ends.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil {
		return nil
	}
	opened := g.opened.Load()
	if opened == nil {
		return nil
	}
	select {
	case <-*opened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WrapConn puts inner on the link, behind every gate.
func (l *Link) WrapConn(inner net.Conn, gates ...*Gate) net.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	return &conn{Conn: inner, link: l, gates: gates, ctx: ctx, cancel: cancel}
}

// WrapListener puts every accepted connection on the link, behind every gate.
func (l *Link) WrapListener(inner net.Listener, gates ...*Gate) net.Listener {
	return &listener{Listener: inner, link: l, gates: gates}
}

type listener struct {
	net.Listener
	link  *Link
	gates []*Gate
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.link.WrapConn(accepted, l.gates...), nil
}

type conn struct {
	net.Conn
	link   *Link
	gates  []*Gate
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
}

func (c *conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), SegmentSize)])
	if _, passErr := c.pass(&c.link.receive, byteCount); passErr != nil {
		return 0, passErr
	}
	return byteCount, err
}

// pass waits for the gates and the cap, and returns the delay that the cap imposed.
func (c *conn) pass(through *direction, byteCount int) (time.Duration, error) {
	for _, gate := range c.gates {
		if gate.Wait(c.ctx) != nil {
			return 0, net.ErrClosed
		}
	}
	delay, err := through.transfer(c.ctx, byteCount)
	if err != nil {
		return 0, net.ErrClosed
	}
	return delay, nil
}

func (c *conn) Write(data []byte) (int, error) {
	total := 0
	for total < len(data) {
		segment := data[total:]
		if c.link.send.limiter != nil {
			segment = segment[:min(len(segment), SegmentSize)]
		}
		if _, err := c.pass(&c.link.send, len(segment)); err != nil {
			return total, err
		}
		written, err := c.Conn.Write(segment)
		total += written
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (c *conn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
