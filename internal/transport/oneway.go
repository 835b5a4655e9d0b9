package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/transport/link"
)

// oneWayIsolation injects the faults of a firewall rule that matches connections by who opened them.
type oneWayIsolation struct {
	incoming, outgoing link.Gate
	listener           *net.TCPListener
}

// SetOutgoingIsolated is SetIsolated for the connections that this endpoint opens.
func (e *Endpoint) SetOutgoingIsolated(isolated bool) { e.oneWay.outgoing.SetClosed(isolated) }

// SetIncomingIsolated is SetIsolated for the connections that other nodes open. A socket filter drops their SYN
// packets, because the kernel would otherwise complete the handshake, and ProbeConnection would succeed.
func (e *Endpoint) SetIncomingIsolated(isolated bool) error {
	e.oneWay.incoming.SetClosed(isolated)
	socket, err := e.oneWay.listener.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = socket.Control(func(descriptor uintptr) {
		if isolated {
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			optionErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		} else if optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); errors.Is(optionErr, unix.ENOENT) {
			optionErr = nil // No filter was attached.
		}
	})
	return errors.Join(err, optionErr)
}
