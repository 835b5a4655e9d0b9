package network

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Offsets and flags of a TCP header.
const (
	tcpSequenceOffset = 4
	tcpLengthOffset   = 12
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16
	tcpHeaderBytes    = 20

	flagSYN = 0x02
	flagRST = 0x04
	flagACK = 0x10

	hopLimit           = 64
	icmpChecksumOffset = 2
)

// synSegment is the first segment of a connection. Its methods return IP packets.
type synSegment struct {
	client, server netip.AddrPort
	data           []byte // at least tcpHeaderBytes
}

// encode returns the segment itself. Loopback had left its checksum incomplete.
func (s synSegment) encode() []byte {
	return encodePacket(s.client.Addr(), s.server.Addr(), unix.IPPROTO_TCP, s.data, tcpChecksumOffset)
}

// encodeFastOpen returns the segment without any data, and with a request for a Fast Open cookie as its first option.
func (s synSegment) encodeFastOpen() []byte {
	const maxHeaderBytes = 60
	request := []byte{34, 2, 1, 1} // kind, length and padding
	headerBytes := min(max(4*int(s.data[tcpLengthOffset]>>4), tcpHeaderBytes), len(s.data))
	if s.data = s.data[:headerBytes]; headerBytes+len(request) <= maxHeaderBytes {
		s.data = slices.Concat(s.data[:tcpHeaderBytes], request, s.data[tcpHeaderBytes:])
		s.data[tcpLengthOffset] += 1 << 4
	}
	return s.encode()
}

// encodeReset returns the answer of a closed port.
func (s synSegment) encodeReset() []byte {
	header := binary.BigEndian.AppendUint16(nil, s.server.Port())
	header = binary.BigEndian.AppendUint16(header, s.client.Port())
	header = binary.BigEndian.AppendUint32(header, 0)
	header = binary.BigEndian.AppendUint32(header, binary.BigEndian.Uint32(s.data[tcpSequenceOffset:])+1)
	header = append(header, tcpHeaderBytes/4<<4, flagRST|flagACK, 0, 0, 0, 0, 0, 0)
	return encodePacket(s.server.Addr(), s.client.Addr(), unix.IPPROTO_TCP, header, tcpChecksumOffset)
}

// encodeUnreachable returns the ICMP error that fails a connect with EHOSTUNREACH.
func (s synSegment) encodeUnreachable() []byte {
	protocol, header := byte(unix.IPPROTO_ICMP), [8]byte{3, 1} // type and code
	if s.server.Addr().Is6() {
		protocol, header = unix.IPPROTO_ICMPV6, [8]byte{1, 3}
	}
	return encodePacket(s.server.Addr(), s.client.Addr(), protocol, append(header[:], s.encode()...), icmpChecksumOffset)
}

// encodeNetworkUnreachable returns the ICMP error that fails an IPv4 connect with ENETUNREACH.
func (s synSegment) encodeNetworkUnreachable() []byte {
	header := [8]byte{3, 0} // type and code
	return encodePacket(s.client.Addr(), s.client.Addr(), unix.IPPROTO_ICMP, append(header[:], s.encode()...), icmpChecksumOffset)
}

// encodePortUnreachable returns the ICMP error with which a connected UDP socket fails with ECONNREFUSED.
func (k flowKey) encodePortUnreachable() []byte {
	const udpHeaderBytes, udpChecksumOffset = 8, 6
	protocol, header := byte(unix.IPPROTO_ICMP), [8]byte{3, 3} // type and code
	if k.server.Addr().Is6() {
		protocol, header = unix.IPPROTO_ICMPV6, [8]byte{1, 4}
	}
	datagram, _ := binary.Append(nil, binary.BigEndian, []uint16{k.client.Port(), k.server.Port(), udpHeaderBytes, 0}) // the type has a fixed size
	cause := encodePacket(k.client.Addr(), k.server.Addr(), unix.IPPROTO_UDP, datagram, udpChecksumOffset)
	return encodePacket(k.server.Addr(), k.client.Addr(), protocol, append(header[:], cause...), icmpChecksumOffset)
}

// encodePacket prefixes payload with an IP header, and fills in the payload's checksum. The kernel
// fills in that of an IPv4 header.
func encodePacket(source, destination netip.Addr, protocol byte, payload []byte, checksumOffset int) []byte {
	const ipv4HeaderBytes = 20
	addresses := append(source.AsSlice(), destination.AsSlice()...)
	length := binary.BigEndian.AppendUint16(nil, uint16(len(payload)))
	pseudoHeader := slices.Concat(addresses, []byte{0, protocol}, length)
	if protocol == unix.IPPROTO_ICMP {
		pseudoHeader = nil
	}
	payload = slices.Clone(payload)
	binary.BigEndian.PutUint16(payload[checksumOffset:], 0)
	binary.BigEndian.PutUint16(payload[checksumOffset:], computeChecksum(append(pseudoHeader, payload...)))
	if source.Is6() {
		return slices.Concat([]byte{0x60, 0, 0, 0}, length, []byte{protocol, hopLimit}, addresses, payload)
	}
	binary.BigEndian.PutUint16(length, uint16(ipv4HeaderBytes+len(payload)))
	return slices.Concat([]byte{0x45, 0}, length, []byte{0, 0, 0, 0, hopLimit, protocol, 0, 0}, addresses, payload)
}

// computeChecksum returns the Internet checksum of RFC 1071.
func computeChecksum(data []byte) uint16 {
	var sum uint32
	for index, value := range data {
		sum += uint32(value) << (8 * (1 - index%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
