package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	ipv4SourceOffset, ipv4DestinationOffset = 12, 16
	loopbackFirstOctet                      = 127
)

// denialMonitor logs the sandbox's attempts to reach addresses outside its allowlist. The namespace has no way out, so
// isolation does not depend on it.
//
// IPv4 has a default route to the loopback interface. The monitor sees a SYN to a foreign address there, which the kernel cannot answer, and
// fails it with ENETUNREACH unless a pattern allows it. A SYN to a closed local port shows in the kernel's reset. UDP and IPv6 fail without a packet, and are only counted.
type denialMonitor struct {
	raw          *net.IPConn
	allowlist    *atomic.Pointer[Allowlist]
	notices      *noticeLog
	patternGates patternGates

	// mu is held from the read of a packet until its notice has been added.
	mu       sync.Mutex
	buffer   [maxSYNBytes]byte
	counters []*routeFailureCounter
}

// deniedSegmentFilter accepts, among the packets without admittedMark, the SYNs to addresses outside 127.0.0.0/8 and the resets that answer a SYN.
var deniedSegmentFilter = []bpf.Instruction{
	bpf.LoadExtension{Num: bpf.ExtMark},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: admittedMark, SkipTrue: 10},
	bpf.LoadMemShift{},
	bpf.LoadIndirect{Off: tcpFlagsOffset, Size: 1},
	bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: flagSYN | flagRST | flagACK},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: flagSYN, SkipTrue: 2},
	bpf.LoadAbsolute{Off: ipv4DestinationOffset, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: loopbackFirstOctet, SkipTrue: 4, SkipFalse: 3},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: flagRST | flagACK, SkipTrue: 3},
	bpf.LoadIndirect{Off: tcpSequenceOffset, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: 0, SkipTrue: 1},
	bpf.RetConstant{Val: maxSYNBytes},
	bpf.RetConstant{},
}

// openDenialMonitor must run inside the namespace. The caller closes denialMonitor.raw, and calls closeCounters and patternGates.close.
func openDenialMonitor(allowlist *atomic.Pointer[Allowlist], forwarder *forwarder) (*denialMonitor, error) {
	config := net.ListenConfig{Control: controlSocket(func(fd int) error {
		return errors.Join(attachFilter(fd, deniedSegmentFilter), configureRawSocket(fd, unix.SOL_IP, unix.IP_HDRINCL))
	})}
	raw, err := config.ListenPacket(context.Background(), "ip4:6", "")
	if err != nil {
		return nil, err
	}
	m := &denialMonitor{raw: raw.(*net.IPConn), allowlist: allowlist, notices: &forwarder.hooks.notices, patternGates: patternGates{forwarder: forwarder}}
	go func() { _ = getRawConn(m.raw).Read(func(fd uintptr) bool { return m.drainSocket(fd) }) }() // returns once it is closed
	return m, nil
}

// drainSocket returns false, because a RawConn.Read then waits for the next packet.
func (m *denialMonitor) drainSocket(fd uintptr) bool {
	for m.handleNextPacket(fd) {
	}
	return false
}

func (m *denialMonitor) handleNextPacket(fd uintptr) (hadPacket bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	byteCount, err := unix.Read(int(fd), m.buffer[:])
	if err != nil {
		return errors.Is(err, unix.EINTR)
	}
	packet := m.buffer[:byteCount]
	segment := packet[min(4*int(packet[0]&0xf), byteCount):]
	if len(segment) < tcpHeaderBytes {
		return true
	}
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[ipv4SourceOffset:])), binary.BigEndian.Uint16(segment))
	destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[ipv4DestinationOffset:])), binary.BigEndian.Uint16(segment[2:]))
	if segment[tcpFlagsOffset]&flagRST == 0 {
		m.handleSYN(synSegment{source, destination, segment})
	} else {
		m.notices.add(describeDenial(m.allowlist.Load().describeAddress(source)))
	}
	return true
}

// handleSYN leaves the address of a rule to its gate, and another port of a local address to the kernel.
func (m *denialMonitor) handleSYN(syn synSegment) {
	list := m.allowlist.Load()
	isLocal := !list.isOnDemand(syn.server.Addr()) && slices.ContainsFunc(list.rules, func(allowed rule) bool { return allowed.listenAddress.Addr() == syn.server.Addr() })
	if isLocal || list.findRule(syn.server) >= 0 {
		return
	}
	if allowed, isAllowed := list.findPatternRule(syn.server); !isAllowed {
		m.notices.add(describeDenial(list.describeAddress(syn.server)))
	} else if err := m.patternGates.handleSYN(syn, allowed, m.raw); errors.Is(err, unix.EADDRINUSE) { // the function listens on that port
		m.notices.add(err.Error())
	} else {
		if err != nil {
			m.patternGates.forwarder.hooks.reportFailure(err)
		}
		return
	}
	_, _ = m.raw.WriteToIP(syn.encodeNetworkUnreachable(), &net.IPAddr{IP: syn.client.Addr().AsSlice()}) // the SYN is repeated
}

func describeDenial(destination string) string {
	return fmt.Sprintf("egress to %s was denied: it is not in --allow-egress", destination)
}

// collect adds the notices of all attempts that have failed so far.
func (m *denialMonitor) collect() {
	const maxPacketCount = 64 // a sandbox can send packets as fast as they are read
	_ = getRawConn(m.raw).Control(func(fd uintptr) {
		for count := 0; count < maxPacketCount && m.handleNextPacket(fd); count++ {
		}
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, counter := range m.counters {
		if counter.hasGrown() {
			m.notices.add(describeDenial(counter.description))
		}
	}
}

// watchSocket starts to count the failures that a socket of this kind can have. It must run inside the namespace.
func (m *denialMonitor) watchSocket(domain, socketType int) {
	source := ipv6RouteFailures
	if domain == unix.AF_INET && socketType == unix.SOCK_DGRAM {
		source = ipv4RouteFailures
	} else if domain != unix.AF_INET6 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.ContainsFunc(m.counters, func(counter *routeFailureCounter) bool { return counter.counterSource == source }) {
		return
	}
	if counter, err := openRouteFailureCounter(source); err == nil { // a kernel may lack IPv6
		m.counters = append(m.counters, counter)
	}
}

func (m *denialMonitor) closeCounters() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, counter := range m.counters {
		counter.close()
	}
	m.counters = nil
}
