package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// minFlowSweepCount is the number of flows from which those of closed sockets are searched.
	minFlowSweepCount = 64
	maxDatagramBytes  = 64 << 10
	// datagramBufferBytes is divided among a sandbox's allowed addresses. Loopback never slows a sender down, so
	// it must hold a whole burst. The kernel doubles the value, and charges a small datagram about 1 KiB.
	datagramBufferBytes = 16 << 20
)

// flowKey names the datagrams between one socket of the sandbox and one allowed address.
type flowKey struct{ client, server netip.AddrPort }

// datagramRelay carries one sandbox's UDP egress. Each flow has a socket of its own in the host, as
// behind a NAT, at least as long as the sandbox's socket is open.
type datagramRelay struct {
	forwarder *forwarder
	gates     map[netip.AddrPort]*gate
	epoch     uint64
	flows     *lru.Cache[flowKey, net.Conn]
	listeners []*net.UDPConn
	finished  chan struct{} // gets a value when a listener is closed

	// sweepMu is shared by the sends in progress, whose flows must stay open.
	sweepMu    sync.RWMutex
	sweepCount int // the number of flows at which the next search is due
}

var replyBuffers = sync.Pool{New: func() any { return new([maxDatagramBytes]byte) }}

func newDatagramRelay(forwarder *forwarder, gates map[netip.AddrPort]*gate) *datagramRelay {
	relay := &datagramRelay{forwarder: forwarder, gates: gates, finished: make(chan struct{})}
	relay.epoch, _ = forwarder.pool.getLease()
	// Each listener can add a flow after the check of makeRoom, so the cache never evicts one by itself.
	relay.flows, _ = lru.NewWithEvict(maxEgressConnections+MaxEgressRules, func(_ flowKey, outer net.Conn) { // the size is valid
		outer.Close()
		forwarder.pool.connectionCount.Add(-1)
	})
	return relay
}

// listen must run inside the namespace.
func (r *datagramRelay) listen(allowed rule, bufferBytes int) error {
	// A child between fork and exec may still hold the socket of the namespace's previous sandbox.
	config := net.ListenConfig{Control: controlSocket(func(fd int) error {
		return errors.Join(allowForeignAddress(fd), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes))
	})}
	conn, err := config.ListenPacket(context.Background(), "udp", allowed.listenAddress.String())
	if err == nil {
		inner := conn.(*net.UDPConn)
		r.listeners = append(r.listeners, inner)
		go r.relayRequests(inner, allowed)
	}
	return err
}

// close first forwards the datagrams that the sandbox has sent.
func (r *datagramRelay) close() {
	for _, inner := range r.listeners {
		_ = inner.SetReadDeadline(time.Now())
	}
	for range r.listeners {
		<-r.finished
	}
	r.flows.Purge()
}

func (r *datagramRelay) relayRequests(inner *net.UDPConn, allowed rule) {
	defer func() { inner.Close(); r.finished <- struct{}{} }()
	buffer := make([]byte, maxDatagramBytes)
	for isClosing := false; !isClosing || hasDatagram(inner); {
		byteCount, client, err := inner.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			isClosing = true
			_ = inner.SetReadDeadline(time.Time{})
		} else if err == nil {
			if err := r.send(inner, client, allowed, buffer[:byteCount]); err != nil {
				r.forwarder.pool.logger.Debug("egress datagram dropped", "destination", allowed.destination, "error", err)
			}
		}
	}
}

func hasDatagram(conn *net.UDPConn) (isReady bool) {
	_ = getRawConn(conn).Control(func(fd uintptr) {
		_, _, err := unix.Recvfrom(int(fd), nil, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		isReady = err == nil
	})
	return isReady
}

func (r *datagramRelay) send(inner *net.UDPConn, client netip.AddrPort, allowed rule, datagram []byte) error {
	key, forwarder := flowKey{client, allowed.listenAddress}, r.forwarder
	if err := forwarder.hooks.callBeforeWrite(allowed.destination, max(len(datagram), 1)); err != nil {
		return err
	}
	if isOpen, err := r.writeToFlow(key, nil, datagram); isOpen || err != nil {
		return err
	}
	if !r.makeRoom() {
		forwarder.reportExhaustion(allowed.destination, errSandboxLimit)
		return errSandboxLimit
	}
	outer, err := forwarder.dial(context.Background(), "udp", allowed)
	if err != nil {
		return err
	}
	go r.relayReplies(inner, key, outer)
	_, err = r.writeToFlow(key, outer, datagram)
	return err
}

// writeToFlow sends datagram if the flow of key is open. It first opens the flow with newOuter, unless that is nil.
func (r *datagramRelay) writeToFlow(key flowKey, newOuter net.Conn, datagram []byte) (isOpen bool, err error) {
	r.sweepMu.RLock()
	defer r.sweepMu.RUnlock()
	if newOuter != nil {
		r.forwarder.pool.connectionCount.Add(1)
		r.flows.Add(key, newOuter)
	}
	outer, isOpen := r.flows.Get(key)
	if !isOpen {
		return false, nil
	}
	if err = r.forwarder.waitForLease(r.epoch); err == nil {
		_, err = outer.Write(datagram)
		r.reportClosedPort(key, err)
	}
	return true, err
}

// makeRoom reports whether the sandbox may have another flow.
func (r *datagramRelay) makeRoom() bool {
	r.sweepMu.Lock()
	defer r.sweepMu.Unlock()
	if r.flows.Len() >= max(r.sweepCount, minFlowSweepCount) {
		if err := r.forwarder.namespace.run(r.removeClosedFlows); err != nil {
			r.forwarder.pool.logger.Warn("cannot search for closed UDP sockets", "error", err)
		}
		r.sweepCount = min(2*r.flows.Len(), maxEgressConnections)
	}
	return r.flows.Len() < maxEgressConnections
}

// removeClosedFlows must run inside the namespace.
func (r *datagramRelay) removeClosedFlows() error {
	proc, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return err
	}
	sockets, err := proc.NetUDP()
	ipv6Sockets, ipv6Err := proc.NetUDP6()
	if err != nil || ipv6Err != nil && !errors.Is(ipv6Err, os.ErrNotExist) {
		return errors.Join(err, ipv6Err)
	}
	isPortOpen := map[uint16]bool{}
	for _, socket := range slices.Concat(sockets, ipv6Sockets) {
		isPortOpen[uint16(socket.LocalPort)] = true
	}
	for _, key := range r.flows.Keys() {
		if !isPortOpen[key.client.Port()] {
			r.flows.Remove(key)
		}
	}
	return nil
}

// reportClosedPort passes on the ICMP error that the next read or write of a flow has returned as err.
func (r *datagramRelay) reportClosedPort(key flowKey, err error) {
	if errors.Is(err, unix.ECONNREFUSED) {
		r.gates[key.server].send(key.client, key.encodePortUnreachable())
	}
}

// relayReplies holds no buffer while it waits.
func (r *datagramRelay) relayReplies(inner *net.UDPConn, key flowKey, outer net.Conn) {
	relayReply := func(fd uintptr) (wasReadable bool) {
		buffer := replyBuffers.Get().(*[maxDatagramBytes]byte)
		defer replyBuffers.Put(buffer)
		byteCount, err := unix.Read(int(fd), buffer[:])
		if err == nil {
			_, _ = inner.WriteToUDPAddrPort(buffer[:byteCount], key.client)
			r.forwarder.hooks.recordServerInput()
		}
		r.reportClosedPort(key, err)
		return !errors.Is(err, unix.EAGAIN)
	}
	for raw := getRawConn(outer.(*net.UDPConn)); raw.Read(relayReply) == nil; {
	}
}
