package network

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// admittedMark is on the packets that a gate sends. A sandbox lacks the capability to set a mark.
	admittedMark = 1
	// acceptTimeout closes the outer connection of a client that has abandoned its connect.
	acceptTimeout = 5 * time.Second
	maxSYNBytes   = 2 << 10
	// synBufferBytes holds a SYN of every connection. A dropped one would be repeated only after a second.
	synBufferBytes = maxEgressConnections << 10
)

// gate delays each TCP handshake with one allowed address until the real server has answered, so the
// sandbox's kernel reports the outcome of connect as it would on a real network.
//
// The listener drops a SYN that has no admittedMark. The gate reads it from a raw socket, dials, and then
// sends the SYN again with the mark, or a reset, or an ICMP error, or nothing.
type gate struct {
	forwarder *forwarder
	rule      rule
	raw       *net.IPConn

	mu         sync.Mutex
	handshakes map[netip.AddrPort]*handshake // by client
}

// handshake lasts from a client's first SYN until its connection is accepted or has failed.
type handshake struct {
	syn        synSegment // the latest; guarded by gate.mu
	isAdmitted bool       // guarded by gate.mu
	accepted   chan *net.TCPConn
}

// openGate must run inside the namespace. The caller closes gate.raw.
func openGate(forwarder *forwarder, allowed rule) (*gate, error) {
	address := allowed.listenAddress.Addr()
	network, level, option, loadHeaderLength := "ip6:6", unix.SOL_IPV6, unix.IPV6_HDRINCL, noHeader
	if address.Is4() {
		network, level, option, loadHeaderLength = "ip4:6", unix.SOL_IP, unix.IP_HDRINCL, bpf.LoadMemShift{}
	}
	config := net.ListenConfig{Control: controlSocket(func(fd int) error {
		return errors.Join(attachSYNFilter(fd, loadHeaderLength, true), allowForeignAddress(fd), configureRawSocket(fd, level, option))
	})}
	raw, err := config.ListenPacket(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	g := &gate{forwarder: forwarder, rule: allowed, raw: raw.(*net.IPConn), handshakes: map[netip.AddrPort]*handshake{}}
	go g.readSYNs()
	return g, nil
}

// configureRawSocket makes a socket send whole IP packets with admittedMark. headerOption, at level, is IP_HDRINCL or IPV6_HDRINCL.
func configureRawSocket(fd, level, headerOption int) error {
	return errors.Join(unix.SetsockoptInt(fd, level, headerOption, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, admittedMark),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, synBufferBytes))
}

// configureGateListener is the ListenConfig.Control of a gate's listener.
//
// With Fast Open, the kernel creates a connection's socket at its SYN. It would otherwise do so at the last ACK, which the gate's CPU
// handles while the client's sends its first bytes, and could reset those. See journal/bugs/egress-reset-during-the-handshake.md.
var configureGateListener = controlSocket(func(fd int) error {
	return errors.Join(attachSYNFilter(fd, noHeader, false), allowForeignAddress(fd),
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_FASTOPEN, maxEgressConnections), unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_FASTOPEN_NO_COOKIE, 1))
})

// allowForeignAddress lets a socket bind to, and answer from, an IPv4 address that is not local. See Allowlist.isOnDemand.
func allowForeignAddress(fd int) error {
	if domain, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); domain != unix.AF_INET {
		return err
	}
	return unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1)
}

// noHeader is the loadHeaderLength of a socket whose packets begin with the TCP header.
var noHeader bpf.Instruction = bpf.LoadConstant{Dst: bpf.RegX}

// attachSYNFilter makes a socket receive only the SYNs without admittedMark, or else everything but those.
func attachSYNFilter(fd int, loadHeaderLength bpf.Instruction, receivesUnadmitted bool) error {
	unadmitted, other := bpf.RetConstant{}, bpf.RetConstant{Val: 1<<32 - 1}
	if receivesUnadmitted {
		unadmitted, other = other, unadmitted
	}
	return attachFilter(fd, []bpf.Instruction{
		loadHeaderLength,
		bpf.LoadIndirect{Off: tcpFlagsOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: flagSYN | flagACK},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: flagSYN, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtMark},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: admittedMark, SkipTrue: 1},
		unadmitted,
		other,
	})
}

func attachFilter(fd int, instructions []bpf.Instruction) error {
	program, err := bpf.Assemble(instructions)
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(program))
	for index, instruction := range program {
		filter[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

func controlSocket(configure func(fd int) error) func(string, string, syscall.RawConn) error {
	return func(_, _ string, conn syscall.RawConn) (err error) {
		controlErr := conn.Control(func(fd uintptr) { err = configure(int(fd)) })
		return errors.Join(controlErr, err)
	}
}

func (g *gate) readSYNs() {
	buffer := make([]byte, maxSYNBytes)
	for {
		byteCount, source, err := g.raw.ReadFromIP(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || byteCount < tcpHeaderBytes || buffer[tcpFlagsOffset]&(flagSYN|flagACK) != flagSYN ||
			binary.BigEndian.Uint16(buffer[2:]) != g.rule.listenAddress.Port() {
			continue
		}
		address, _ := netip.AddrFromSlice(source.IP)
		client := netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(buffer))
		g.handleSYN(synSegment{client, g.rule.listenAddress, bytes.Clone(buffer[:byteCount])})
	}
}

func (g *gate) handleSYN(syn synSegment) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if pending := g.handshakes[syn.client]; pending != nil {
		// The first SYN may have only ended an earlier connection from the same port.
		if pending.syn = syn; pending.isAdmitted {
			g.send(syn.client, syn.encodeFastOpen())
		}
		return
	}
	pending := &handshake{syn: syn, accepted: make(chan *net.TCPConn, 1)}
	if g.forwarder.start(g.rule, func(dialErr error) *net.TCPConn { return g.finishHandshake(pending, dialErr) }) {
		g.handshakes[syn.client] = pending
	}
}

// finishHandshake gives the client the outcome of the dial. It returns nil unless the client has connected.
func (g *gate) finishHandshake(pending *handshake, dialErr error) *net.TCPConn {
	g.mu.Lock()
	syn := pending.syn
	answer, isAdmitted := encodeAnswer(syn, dialErr)
	if pending.isAdmitted = isAdmitted; !isAdmitted {
		delete(g.handshakes, syn.client) // before the client can use its port again
	}
	g.mu.Unlock()
	if answer != nil {
		g.send(syn.client, answer)
	}
	if !isAdmitted {
		return nil
	}
	timer := time.AfterFunc(acceptTimeout, func() { g.takeHandshake(syn.client, pending, nil) })
	defer timer.Stop()
	return <-pending.accepted
}

// encodeAnswer returns nil if the client's next SYN should cause another dial.
func encodeAnswer(syn synSegment, dialErr error) (packet []byte, isAdmitted bool) {
	switch {
	case dialErr == nil, errors.Is(dialErr, errEpochEnded), errors.Is(dialErr, unix.ECONNRESET), errors.Is(dialErr, unix.EPIPE):
		return syn.encodeFastOpen(), true
	case errors.Is(dialErr, unix.ECONNREFUSED):
		return syn.encodeReset(), false
	case isTemporary(dialErr):
		return nil, false
	}
	return syn.encodeUnreachable(), false
}

// isTemporary reports a timeout, a resolver that did not answer, or the host's lack of resources.
func isTemporary(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Temporary() || isExhaustion(err)
}

// accept takes a connection from the listener.
func (g *gate) accept(conn net.Conn) {
	inner := conn.(*net.TCPConn)
	client := inner.RemoteAddr().(*net.TCPAddr).AddrPort()
	if !g.takeHandshake(netip.AddrPortFrom(client.Addr().Unmap(), client.Port()), nil, inner) {
		reset(inner)
	}
}

// takeHandshake ends the handshake of client, if it has one and expected is nil or equal to it.
func (g *gate) takeHandshake(client netip.AddrPort, expected *handshake, inner *net.TCPConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	pending := g.handshakes[client]
	if pending == nil || expected != nil && expected != pending {
		return false
	}
	delete(g.handshakes, client)
	pending.accepted <- inner
	return true
}

// send may fail, as a network may lose a packet. Every address in the namespace has the same route.
func (g *gate) send(client netip.AddrPort, packet []byte) {
	_, _ = g.raw.WriteToIP(packet, &net.IPAddr{IP: client.Addr().AsSlice()})
	g.forwarder.hooks.recordInput()
}
