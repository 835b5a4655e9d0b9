package network

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// maxEgressConnections bounds the descriptors that one sandbox can hold in the host.
	maxEgressConnections = 256
	dialTimeout          = 10 * time.Second
	drainTimeout         = time.Second
	forwardBufferBytes   = 16 << 10
)

// forwarder carries one sandbox's egress connections until ctx ends.
type forwarder struct {
	ctx    context.Context
	logger *slog.Logger
	slots  chan struct{}
}

func newForwarder(ctx context.Context, logger *slog.Logger) *forwarder {
	return &forwarder{ctx: ctx, logger: logger, slots: make(chan struct{}, maxEgressConnections)}
}

// start connects inner, a TCP connection, to destination. The sandbox's connect
// has already succeeded, so it sees any failure as a reset.
func (f *forwarder) start(inner net.Conn, destination string) {
	select {
	case f.slots <- struct{}{}:
		go func() {
			f.forward(inner.(*net.TCPConn), destination)
			<-f.slots
		}()
	default:
		reset(inner.(*net.TCPConn))
	}
}

func (f *forwarder) forward(inner *net.TCPConn, destination string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(f.ctx, func() { time.AfterFunc(drainTimeout, cancel) })()

	dialer := net.Dialer{Timeout: dialTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", destination)
	if err != nil {
		f.logger.Debug("egress connection failed", "destination", destination, "error", err)
		reset(inner)
		return
	}
	outer := conn.(*net.TCPConn)
	closeBoth := func() {
		inner.Close()
		outer.Close()
	}
	defer closeBoth()
	context.AfterFunc(ctx, closeBoth)

	var directions sync.WaitGroup
	directions.Go(func() { copyStream(inner, outer) })
	copyStream(outer, inner)
	directions.Wait()
}

// copyStream passes on how source ended, so that a truncated stream never looks
// complete.
func copyStream(destination, source *net.TCPConn) {
	// The wrappers disable splice, which would hold two more descriptors for
	// each direction.
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, forwardBufferBytes))
	if opErr, ok := errors.AsType[*net.OpError](err); ok && opErr.Op == "read" {
		reset(destination)
		return
	}
	// After a failed write, the other direction delivers what destination had
	// sent before it closed.
	_ = destination.CloseWrite()
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	conn.Close()
}
