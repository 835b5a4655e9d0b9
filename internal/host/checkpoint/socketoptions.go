package checkpoint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketOptions lists, by level, the options that an unprivileged process can both set and read.
var socketOptions = map[int][]int{
	unix.SOL_SOCKET: {
		unix.SO_REUSEADDR, unix.SO_REUSEPORT, unix.SO_KEEPALIVE, unix.SO_BROADCAST, unix.SO_DONTROUTE, unix.SO_OOBINLINE, unix.SO_LINGER,
		unix.SO_SNDBUF, unix.SO_RCVBUF, unix.SO_SNDTIMEO, unix.SO_RCVTIMEO, unix.SO_RCVLOWAT, unix.SO_PRIORITY, unix.SO_NO_CHECK,
		unix.SO_PASSCRED, unix.SO_PASSSEC, unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS, unix.SO_PEEK_OFF, unix.SO_BINDTODEVICE,
		unix.SO_RXQ_OVFL, unix.SO_ZEROCOPY,
	},
	unix.SOL_TCP: {
		unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT, unix.TCP_SYNCNT, unix.TCP_LINGER2,
		unix.TCP_DEFER_ACCEPT, unix.TCP_USER_TIMEOUT, unix.TCP_FASTOPEN, unix.TCP_NOTSENT_LOWAT, unix.TCP_MAXSEG,
	},
	unix.SOL_UDP: {unix.UDP_SEGMENT, unix.UDP_GRO},
	unix.SOL_IP: {
		unix.IP_TOS, unix.IP_TTL, unix.IP_PKTINFO, unix.IP_RECVERR, unix.IP_RECVTOS, unix.IP_RECVTTL, unix.IP_MTU_DISCOVER, unix.IP_FREEBIND,
		unix.IP_BIND_ADDRESS_NO_PORT, unix.IP_MULTICAST_TTL, unix.IP_MULTICAST_LOOP,
	},
	unix.SOL_IPV6: {
		unix.IPV6_V6ONLY, unix.IPV6_TCLASS, unix.IPV6_UNICAST_HOPS, unix.IPV6_RECVPKTINFO, unix.IPV6_RECVERR, unix.IPV6_RECVTCLASS,
		unix.IPV6_RECVHOPLIMIT, unix.IPV6_MTU_DISCOVER,
	},
}

// readRawOption returns nil if the socket's protocol or the kernel lacks the option.
func readRawOption(descriptor, level, name int) []byte {
	value := make([]byte, 4*unix.SK_MEMINFO_VARS) // the longest
	length := uint32(len(value))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return nil
	}
	return value[:length]
}

// readOptionMemoryBytes returns the memory that holds a socket's multicast memberships, which no option lists.
func readOptionMemoryBytes(descriptor int) uint32 {
	counters := readRawOption(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO)
	if len(counters) < 4*(unix.SK_MEMINFO_OPTMEM+1) {
		return 0
	}
	return binary.NativeEndian.Uint32(counters[4*unix.SK_MEMINFO_OPTMEM:])
}

// readSocketOptions returns the options in which a socket differs from a new one of its kind.
func readSocketOptions(file *openFile) (settings []Setting, err error) {
	var filterLength uint32
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(file.local), unix.SOL_SOCKET, unix.SO_GET_FILTER, 0, uintptr(unsafe.Pointer(&filterLength)), 0)
	if errno != 0 || filterLength != 0 {
		return nil, file.newUnsupportedError("socket filters are not supported")
	}
	reference, err := unix.Socket(int(getSocketOption(file, unix.SO_DOMAIN)), int(getSocketOption(file, unix.SO_TYPE))|unix.SOCK_CLOEXEC,
		int(getSocketOption(file, unix.SO_PROTOCOL)))
	if err != nil {
		return nil, fmt.Errorf("create a socket like descriptor %d: %w", file.number, err)
	}
	defer unix.Close(reference)
	if getSocketOption(file, unix.SO_PROTOCOL) == unix.IPPROTO_UDP && readOptionMemoryBytes(file.local) > readOptionMemoryBytes(reference) {
		return nil, file.newUnsupportedError("multicast memberships are not supported; join the group in the handler or in an after-restore hook")
	}
	for _, level := range slices.Sorted(maps.Keys(socketOptions)) {
		for _, name := range socketOptions[level] {
			value := readRawOption(file.local, level, name)
			if len(value) == 0 || bytes.Equal(value, readRawOption(reference, level, name)) {
				continue
			}
			if level == unix.SOL_SOCKET && (name == unix.SO_SNDBUF || name == unix.SO_RCVBUF) { // the kernel doubles them
				binary.LittleEndian.PutUint32(value, binary.LittleEndian.Uint32(value)/2)
			}
			settings = append(settings, newSetting(unix.SYS_SETSOCKOPT, 0, uint64(level), uint64(name), 0, uint64(len(value))).withBuffer(3, value))
		}
	}
	return settings, nil
}
