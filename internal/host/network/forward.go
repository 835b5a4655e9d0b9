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

// forwarder carries one sandbox's egress.
type forwarder struct {
	// ctx ends drainTimeout after the sandbox.
	ctx   context.Context
	stop  func()
	pool  *Pool
	slots chan struct{}
}

func newForwarder(pool *Pool) *forwarder {
	ctx, cancel := context.WithCancel(context.Background())
	return &forwarder{ctx: ctx, stop: func() { time.AfterFunc(drainTimeout, cancel) }, pool: pool, slots: make(chan struct{}, maxEgressConnections)}
}

// forward dials destination, and relays between that connection and the one that acceptInner returns,
// unless that is nil.
func (f *forwarder) forward(destination string, acceptInner func(dialErr error) *net.TCPConn) {
	epoch, _ := f.pool.getLease()
	waitForLease := func() error { return f.waitForLease(epoch) }

	var conn net.Conn
	err := waitForLease()
	if err == nil {
		conn, err = f.pool.dial(f.ctx, "tcp", destination)
	}
	inner := acceptInner(err)
	if err != nil {
		f.pool.logger.Debug("egress connection failed", "destination", destination, "error", err)
		if inner != nil {
			reset(inner)
		}
		return
	}
	outer := conn.(*net.TCPConn)
	defer outer.Close()
	if inner == nil {
		return
	}
	defer inner.Close()
	abort := func() {
		reset(inner)
		reset(outer)
	}
	defer context.AfterFunc(f.ctx, abort)()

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
func (f *forwarder) waitForLease(expectedEpoch uint64) error {
	for {
		switch epoch, isValid := f.pool.getLease(); {
		case epoch != expectedEpoch:
			return errEpochEnded
		case isValid:
			return nil
		}
		select {
		case <-time.After(leasePollInterval):
		case <-f.ctx.Done():
			return f.ctx.Err()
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
