package checkpoint

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxSocketMessageBytes = 1 << 20
	familyBytes           = 2 // at the start of struct sockaddr
)

func getSocketOption(file *openFile, name int) uint64 {
	value, _ := unix.GetsockoptInt(file.local, unix.SOL_SOCKET, name)
	return uint64(value)
}

// convertAddress returns the zero value unless address is an IP address.
func convertAddress(address unix.Sockaddr, _ error) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

func isSameAddress(actual netip.AddrPort, expected *net.TCPAddr) bool {
	return int(actual.Port()) == expected.Port && actual.Addr() == expected.AddrPort().Addr().Unmap()
}

func (c *capture) isRuntimeAPI(file *openFile) bool {
	return isSameAddress(convertAddress(unix.Getsockname(file.local)), c.target.RuntimeAPIClient) &&
		isSameAddress(convertAddress(unix.Getpeername(file.local)), c.target.RuntimeAPIServer) && getSocketOption(file, unix.SO_TYPE) == unix.SOCK_STREAM
}

// hasPeer reports whether a socket is connected, is connecting or was connected. UDP has no connections.
func hasPeer(file *openFile) bool {
	if getSocketOption(file, unix.SO_DOMAIN) == unix.AF_NETLINK || getSocketOption(file, unix.SO_PROTOCOL) == unix.IPPROTO_UDP {
		return false
	}
	if info, err := unix.GetsockoptTCPInfo(file.local, unix.SOL_TCP, unix.TCP_INFO); err == nil {
		return info.State != unix.BPF_TCP_LISTEN && (info.State != unix.BPF_TCP_CLOSE || info.Segs_out > 0)
	}
	_, err := unix.Getpeername(file.local)
	return err == nil
}

func (c *capture) describeSocket(file *openFile, saved *File) error {
	socket := &Socket{
		Domain: getSocketOption(file, unix.SO_DOMAIN), Type: getSocketOption(file, unix.SO_TYPE),
		Protocol: getSocketOption(file, unix.SO_PROTOCOL), IsListening: getSocketOption(file, unix.SO_ACCEPTCONN) != 0,
	}
	if socket.Domain == unix.AF_NETLINK {
		return file.newUnsupportedError("netlink sockets are not supported")
	}
	if socket.Protocol == unix.IPPROTO_UDP {
		c.recordDatagramFlow(file)
	}
	events, err := file.poll(unix.POLLIN)
	if events&unix.POLLIN != 0 && socket.Type == unix.SOCK_DGRAM {
		return file.newUnsupportedError("it holds unread datagrams")
	}
	var optionsErr, addressErr, peerErr error
	saved.Ends[0].Settings, optionsErr = readSocketOptions(file)
	socket.Address, addressErr = readSocketAddress(file, unix.SYS_GETSOCKNAME)
	socket.PeerAddress, peerErr = readSocketAddress(file, unix.SYS_GETPEERNAME)
	saved.Kind, saved.Socket = KindSocket, socket
	return errors.Join(err, optionsErr, addressErr, peerErr, c.checkSocketPath(file, socket.getPath()))
}

// getPath returns the path that a Unix socket was bound to, or "".
func (s *Socket) getPath() string {
	if s.Domain != unix.AF_UNIX || len(s.Address) < familyBytes {
		return ""
	}
	return unix.ByteSliceToString(s.Address[familyBytes:])
}

// checkSocketPath requires that path, unless it is empty, is still the only name of the socket, because a copy binds to it.
func (c *capture) checkSocketPath(file *openFile, path string) error {
	const ioctlOpenSocketFile = unix.SIOCPROTOPRIVATE // SIOCUNIXFILE
	if path == "" {
		return nil
	}
	bound, err := unix.IoctlRetInt(file.local, ioctlOpenSocketFile)
	if err != nil {
		return fmt.Errorf("open the file of socket %d: %w", file.number, err)
	}
	defer unix.Close(bound)
	root, err := os.Open(c.procPath("root"))
	if err != nil {
		return err
	}
	defer root.Close()
	absolute := path
	if !filepath.IsAbs(path) {
		directory, err := os.Readlink(c.procPath("cwd"))
		if err != nil {
			return err
		}
		absolute = directory + "/" + path
	}
	var expected, actual unix.Stat_t
	named, err := unix.Openat2(int(root.Fd()), absolute, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err == nil {
		defer unix.Close(named)
		err = errors.Join(unix.Fstat(bound, &expected), unix.Fstat(named, &actual))
	}
	if err != nil || getFileID(&actual) != getFileID(&expected) || actual.Nlink != 1 {
		return file.newUnsupportedError(fmt.Sprintf(
			"it was bound to %q, which is no longer its only name; bind it to its final, absolute path, or in an after-restore hook", path))
	}
	return nil
}

// readSocketAddress returns the struct sockaddr that getsockname or getpeername gives, or nil if there is none.
func readSocketAddress(file *openFile, call uintptr) ([]byte, error) {
	address, length := make([]byte, unix.SizeofSockaddrAny), uint32(unix.SizeofSockaddrAny)
	_, _, errno := unix.Syscall(call, uintptr(file.local), uintptr(unsafe.Pointer(&address[0])), uintptr(unsafe.Pointer(&length)))
	if errno == unix.ENOTCONN || (errno == 0 && isZero(address[familyBytes:length])) {
		return nil, nil
	} else if errno != 0 {
		return nil, fmt.Errorf("read an address of socket %d: %w", file.number, errno)
	}
	return address[:length], nil
}

// captureConnectedSockets keeps Unix sockets whose peer is in the process. Every
// other connection becomes a socket whose peer has closed, so reads see the end
// of the stream and writes fail with EPIPE. If it had unread bytes, a read first fails with ECONNRESET.
func (c *capture) captureConnectedSockets(sockets []*openFile) error {
	var local []*openFile
	for _, socket := range sockets {
		if getSocketOption(socket, unix.SO_DOMAIN) != unix.AF_UNIX {
			closedPeer, err := c.recordConnection(socket)
			if err != nil {
				return err
			}
			c.addSocketPair(unix.SOCK_STREAM, socket.End, closedPeer)
			continue
		}
		if err := drainSocket(socket); err != nil {
			return err
		}
		local = append(local, socket)
	}
	for len(local) > 0 {
		socket, peer := local[0], End{}
		local = local[1:]
		if index := findPeer(socket, local); index >= 0 {
			peer = local[index].End
			local = slices.Delete(local, index, index+1)
		}
		c.addSocketPair(getSocketOption(socket, unix.SO_TYPE), socket.End, peer)
	}
	return nil
}

func (c *capture) addSocketPair(socketType uint64, first, second End) {
	if socketType == unix.SOCK_DGRAM {
		socketType = unix.SOCK_SEQPACKET
	}
	c.process.Files = append(c.process.Files, File{Kind: KindSocketPair, Value: socketType, Ends: []End{first, second}})
}

// drainSocket moves the options and unread data of a connected Unix socket to its End.
func drainSocket(socket *openFile) error {
	events, err := socket.poll(unix.POLLRDHUP)
	if err != nil {
		return err
	} else if events&(unix.POLLRDHUP|unix.POLLHUP) == unix.POLLRDHUP {
		return socket.newUnsupportedError("half-closed Unix sockets are not supported")
	}
	if socket.Settings, err = readSocketOptions(socket); err != nil {
		return err
	}
	buffer := make([]byte, maxSocketMessageBytes)
	for {
		byteCount, _, flags, _, err := unix.Recvmsg(socket.local, buffer, nil, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.ECONNRESET): // reported once, ahead of the data
			continue
		case errors.Is(err, unix.EAGAIN) || (err == nil && byteCount == 0 && events&unix.POLLHUP != 0):
			return nil
		case err != nil:
			return fmt.Errorf("read socket %d: %w", socket.number, err)
		}
		if flags&(unix.MSG_CTRUNC|unix.MSG_TRUNC) != 0 {
			return socket.newUnsupportedError("it holds unread descriptors, credentials or an oversized message")
		}
		socket.Unread = append(socket.Unread, slices.Clone(buffer[:byteCount]))
	}
}

// findPeer returns the index of the drained candidate that receives what socket
// sends, or -1.
func findPeer(socket *openFile, candidates []*openFile) int {
	probe := []byte{0}
	if unix.Sendto(socket.local, probe, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, nil) != nil {
		return -1
	}
	return slices.IndexFunc(candidates, func(candidate *openFile) bool {
		byteCount, _, _ := unix.Recvfrom(candidate.local, probe, unix.MSG_DONTWAIT)
		return byteCount == 1
	})
}
