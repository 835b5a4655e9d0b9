package network

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minConnectionSweepCount is the number of connections from which those that the sandbox has closed are searched.
	minConnectionSweepCount = 256
	// drainTimeout ends an orphaned connection whose bytes the kernel has no memory for, or has lost. It does not depend on the server.
	drainTimeout       = 5 * time.Minute
	leasePollInterval  = 10 * time.Millisecond
	forwardBufferBytes = 16 << 10
	// innerReadBufferBytes, which the kernel doubles, keeps the receive buffer at its initial size. A larger one reopens its
	// window in larger steps than the server's, and the time between two counts against the sandbox's TCP_USER_TIMEOUT.
	innerReadBufferBytes = 64 << 10
)

var (
	errEpochEnded        = errors.New("the host's epoch has ended")
	errDestinationClosed = errors.New("the destination's connection has ended")
	errWriteRefused      = errors.New("the hook of SetBeforeWrite has failed")
	errSourceFailed      = errors.New("the source's connection has failed")
)

var forwardBuffers = sync.Pool{New: func() any { return new([forwardBufferBytes]byte) }}

// forwarder carries one sandbox's egress.
type forwarder struct {
	pool      *Pool
	namespace *namespace
	// dialCtx ends with the sandbox.
	dialCtx     context.Context
	cancelDials context.CancelFunc
	slots       chan struct{}
	running     sync.WaitGroup
	// listThreadIDs is that of Network.SetThreadLister, or nil.
	listThreadIDs func() []int
	hooks         *hooks

	mu          sync.Mutex
	connections map[*connection]struct{}
	sweepCount  int         // the number of connections at which the next search is due
	optionTimer *time.Timer // nil unless pollOptions is pending or running
}

func newForwarder(pool *Pool, private *namespace) *forwarder {
	f := &forwarder{pool: pool, namespace: private, hooks: new(hooks), slots: make(chan struct{}, maxEgressConnections), connections: map[*connection]struct{}{}}
	f.dialCtx, f.cancelDials = context.WithCancel(context.Background())
	pool.setForwarderOpen(f, true)
	return f
}

// start calls forward in a new goroutine, unless the sandbox has ended. It fails a sandbox that has maxEgressConnections.
func (f *forwarder) start(allowed rule, acceptInner func(dialErr error) *net.TCPConn) (isStarted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dialCtx.Err() != nil {
		return false
	}
	if len(f.slots) >= max(f.sweepCount, minConnectionSweepCount) {
		f.orphanClosedConnectionsLocked()
		f.sweepCount = min(2*len(f.slots), maxEgressConnections)
	}
	select {
	case f.slots <- struct{}{}:
	default:
		f.reportExhaustion(allowed.destination, errSandboxLimit)
		return false
	}
	f.pool.connectionCount.Add(1)
	f.running.Go(func() {
		releaseSlot := sync.OnceFunc(func() {
			<-f.slots
			f.pool.connectionCount.Add(-1)
		})
		defer releaseSlot()
		f.forward(allowed, acceptInner, releaseSlot)
	})
	return true
}

func (f *forwarder) orphanClosedConnectionsLocked() {
	err := f.namespace.run(func() error {
		for c := range f.connections {
			if c.isClosedBySandbox() {
				c.orphan()
			}
		}
		return nil
	})
	if err != nil {
		f.pool.logger.Warn("cannot search for closed egress connections", "error", err)
	}
}

// stop follows the sandbox's exit. It returns when the kernel has all that the sandbox had sent.
func (f *forwarder) stop() {
	defer f.pool.setForwarderOpen(f, false)
	f.mu.Lock()
	f.cancelDials()
	if f.optionTimer != nil {
		f.optionTimer.Stop()
	}
	for c := range f.connections {
		c.orphan()
	}
	f.mu.Unlock()
	f.running.Wait()
}

// forward dials the destination of allowed, and relays between that connection and the one that acceptInner returns,
// unless that is nil.
func (f *forwarder) forward(allowed rule, acceptInner func(dialErr error) *net.TCPConn, releaseSlot func()) {
	epoch, _ := f.pool.getLease()
	var outer net.Conn
	_ = f.hooks.callBeforeWrite(allowed.destination, 0) // A connection has no effect, and its first write gets the same error.
	err := f.waitForLease(epoch)
	if err == nil {
		outer, err = f.dial(f.dialCtx, "tcp", allowed)
	}
	switch inner := acceptInner(err); {
	case err != nil:
		f.pool.logger.Debug("egress connection failed", "destination", allowed.destination, "error", err)
		if inner != nil {
			reset(inner)
			f.hooks.recordInput()
		}
	case inner == nil:
		outer.Close()
	default:
		_ = inner.SetReadBuffer(innerReadBufferBytes) // fails only once it is closed
		c := f.newConnection(inner, outer.(*net.TCPConn), allowed.destination, releaseSlot)
		defer f.addConnection(c)()
		c.relay(func() error { return f.waitForLease(epoch) }, func() { f.expandReceiveBuffer(c) })
	}
}

// expandReceiveBuffer moves the unsent bytes of inner to the sandbox's socket, where a plain process would have them, so that
// a reset can follow at once. It is only for a failed connection, whose server can add none. Without it they move as the sandbox reads.
func (f *forwarder) expandReceiveBuffer(c *connection) {
	if f.listThreadIDs == nil || c.innerRelay.countUnsentBytes() == 0 {
		return
	}
	var inode uint32
	_ = f.namespace.run(func() (err error) { // fails if the sandbox has closed its socket
		inode, err = c.querySandboxSocket(inodeOffset)
		return err
	})
	if inode == 0 {
		return
	}
	visitSockets(f.listThreadIDs(), map[uint32]*connection{inode: c}, func(_ *connection, descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, orphanSendBufferBytes)
		_, _, _ = unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT) // sends a window update
	})
}

func (f *forwarder) newConnection(inner, outer *net.TCPConn, destination string, releaseSlot func()) *connection {
	return &connection{
		inner: inner, outer: outer, releaseSlot: releaseSlot, isOrphaned: make(chan struct{}),
		innerRelay: &relaySocket{TCPConn: inner, onWrite: f.hooks.recordServerInput},
		outerRelay: &relaySocket{TCPConn: outer, beforeWrite: func(byteCount int) error { return f.hooks.callBeforeWrite(destination, byteCount) }},
	}
}

func (f *forwarder) addConnection(c *connection) (remove func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.connections[c] = struct{}{}
	f.scheduleOptionPollLocked()
	if f.dialCtx.Err() != nil {
		c.orphan()
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.connections, c)
	}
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
		time.Sleep(leasePollInterval)
	}
}

// copyStream calls waitToSend before it passes on any bytes or the end of the stream.
func copyStream(destination, source *relaySocket, waitToSend func() error) error {
	defer destination.recordWrite()
	pooled := forwardBuffers.Get().(*[forwardBufferBytes]byte)
	defer forwardBuffers.Put(pooled)
	buffer := pooled[:]
	for {
		byteCount, readErr := source.Read(buffer)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return errors.Join(errSourceFailed, readErr)
		}
		if byteCount > 0 && destination.beforeWrite != nil && !isTLSAlert(buffer[:byteCount]) {
			if err := destination.beforeWrite(byteCount); err != nil {
				return errWriteRefused
			}
		}
		if err := waitToSend(); err != nil {
			return err
		}
		destination.recordWrite() // The sandbox can see the bytes or the FIN long before this goroutine runs again.
		if readErr != nil {
			_ = destination.CloseWrite() // fails only if destination is gone
			return nil
		}
		if _, err := destination.Write(buffer[:byteCount]); errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		} else if err != nil {
			return errDestinationClosed
		}
		destination.recordWrite()
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	conn.Close()
}
