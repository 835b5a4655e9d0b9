package network

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// maxEgressConnections bounds the descriptors that one sandbox can hold in the host.
	maxEgressConnections = 256
	dialTimeout          = 10 * time.Second
	drainTimeout         = time.Second
	leasePollInterval    = 10 * time.Millisecond
	forwardBufferBytes   = 16 << 10
)

var errEpochEnded = errors.New("the host's epoch has ended")

// forwarder carries one sandbox's egress connections until ctx ends.
type forwarder struct {
	ctx   context.Context
	pool  *Pool
	slots chan struct{}
}

func newForwarder(ctx context.Context, pool *Pool) *forwarder {
	return &forwarder{ctx: ctx, pool: pool, slots: make(chan struct{}, maxEgressConnections)}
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

	epoch, _ := f.pool.getLease()
	waitForLease := func() error { return f.waitForLease(ctx, epoch) }

	var conn net.Conn
	err := waitForLease()
	if err == nil {
		conn, err = (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", destination)
	}
	if err != nil {
		f.pool.logger.Debug("egress connection failed", "destination", destination, "error", err)
		reset(inner)
		return
	}
	outer := conn.(*net.TCPConn)
	defer inner.Close()
	defer outer.Close()
	abort := func() {
		reset(inner)
		reset(outer)
	}
	defer context.AfterFunc(ctx, abort)()

	relay := func(destination, source *net.TCPConn) {
		if copyStream(destination, source, waitForLease) != nil {
			abort() // a truncated stream must not look complete
		}
	}
	var directions sync.WaitGroup
	directions.Go(func() { relay(inner, outer) })
	relay(outer, inner)
	directions.Wait()
}

// waitForLease reads the lease itself. Stopping the sandboxes is not enough: after
// a pause of the whole host, they run until the host notices that it has no lease.
func (f *forwarder) waitForLease(ctx context.Context, expectedEpoch uint64) error {
	for {
		switch epoch, isValid := f.pool.getLease(); {
		case epoch != expectedEpoch:
			return errEpochEnded
		case isValid:
			return nil
		}
		select {
		case <-time.After(leasePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// copyStream calls waitToSend before it passes on any bytes or the end of the stream.
func copyStream(destination, source *net.TCPConn, waitToSend func() error) error {
	buffer := make([]byte, forwardBufferBytes)
	for {
		byteCount, readErr := source.Read(buffer)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		if err := waitToSend(); err != nil {
			return err
		}
		if readErr != nil {
			_ = destination.CloseWrite() // fails only if destination is gone
			return nil
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			// The other direction still delivers what destination had sent.
			return nil
		}
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	conn.Close()
}
