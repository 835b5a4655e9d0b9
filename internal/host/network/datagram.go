package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

const (
	// maxDatagramFlows bounds the UDP sockets that one sandbox can hold in the host.
	maxDatagramFlows = 64
	maxDatagramBytes = 64 << 10
	// datagramBufferBytes is divided among a sandbox's allowed addresses. Loopback never slows a sender down, so
	// it must hold a whole burst. The kernel doubles the value, and charges a small datagram about 1 KiB.
	datagramBufferBytes = 16 << 20
)

// flowKey names the datagrams between one socket of the sandbox and one allowed address.
type flowKey struct{ client, server netip.AddrPort }

// datagramRelay carries one sandbox's UDP egress. Each flow has a socket of its own in the host, as
// behind a NAT, and the least recently used flow makes room for a new one.
type datagramRelay struct {
	forwarder *forwarder
	epoch     uint64
	flows     *lru.Cache[flowKey, net.Conn]
	listeners []*net.UDPConn
	finished  chan struct{} // gets a value when a listener is closed
}

func newDatagramRelay(forwarder *forwarder) *datagramRelay {
	relay := &datagramRelay{forwarder: forwarder, finished: make(chan struct{})}
	relay.epoch, _ = forwarder.pool.getLease()
	relay.flows, _ = lru.NewWithEvict(maxDatagramFlows, func(_ flowKey, outer net.Conn) { outer.Close() }) // the size is valid
	return relay
}

// listen must run inside the namespace.
func (r *datagramRelay) listen(allowed rule, bufferBytes int) error {
	// A child between fork and exec may still hold the socket of the namespace's previous sandbox.
	config := net.ListenConfig{Control: controlSocket(func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes))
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

func (r *datagramRelay) send(inner *net.UDPConn, client netip.AddrPort, allowed rule, datagram []byte) (err error) {
	key, forwarder := flowKey{client, allowed.listenAddress}, r.forwarder
	outer, isOpen := r.flows.Get(key)
	if !isOpen {
		// No handshake shows which of a name's addresses has a server, so IPv4 comes first.
		if outer, err = forwarder.pool.dial(context.Background(), "udp4", allowed.destination); err != nil {
			if outer, err = forwarder.pool.dial(context.Background(), "udp6", allowed.destination); err != nil {
				return err
			}
		}
		r.flows.Add(key, outer)
		go relayReplies(inner, client, outer)
	}
	if err := forwarder.hooks.callBeforeWrite(); err != nil {
		return err
	}
	if err := forwarder.waitForLease(r.epoch); err != nil {
		return err
	}
	_, err = outer.Write(datagram)
	return err
}

func relayReplies(inner *net.UDPConn, client netip.AddrPort, outer net.Conn) {
	buffer := make([]byte, maxDatagramBytes)
	for {
		byteCount, err := outer.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			_, _ = inner.WriteToUDPAddrPort(buffer[:byteCount], client)
		}
	}
}
