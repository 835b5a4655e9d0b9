package checkpoint

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// egressQuiescenceTimeout exceeds quiescenceTimeout because its expiry costs the function its snapshot.
	egressQuiescenceTimeout = 5 * time.Second
	dnsPort                 = 53
)

// Connection is a socket that a copy finds closed, or whose reply cannot reach a copy.
type Connection struct {
	Descriptors []Descriptor
	// Peer is the zero value while a TCP socket is connecting, and for an unconnected UDP socket.
	Peer  netip.AddrPort
	IsUDP bool
}

// waitForIdleProcess keeps copies from repeating work that is in progress. With egress, such work may be the start of a request.
func (c *capture) waitForIdleProcess() error {
	if c.target.IsEarly { // the wait would use up pending timeouts, and the bootstrap stops every request before it begins
		return nil
	} else if !c.target.HasEgress {
		return c.runUntil(c.isQuiescent, quiescenceTimeout)
	}
	var isQuiescent bool
	err := c.runUntil(func() bool { isQuiescent = c.isQuiescent(); return isQuiescent }, egressQuiescenceTimeout)
	if !isQuiescent {
		c.process.Report.Barriers = append(c.process.Report.Barriers, barrier.Barrier{
			Kind: barrier.Pending, Description: fmt.Sprintf("a thread that is still running %s after initialization", egressQuiescenceTimeout),
		})
	}
	return err
}

// recordConnection takes a TCP socket with a peer, and returns the closed peer that it has in a copy.
func (c *capture) recordConnection(socket *openFile) (closedPeer End, _ error) {
	events, pollErr := socket.poll(unix.POLLRDHUP)
	unreadBytes, ioctlErr := unix.IoctlGetInt(socket.local, unix.SIOCINQ)
	if unreadBytes > 0 || events&unix.POLLERR != 0 {
		closedPeer.Unread = [][]byte{{0}} // the close of a Unix socket with unread data resets its peer
	}
	// One that its server has just closed counts too: a fresh process might have used it in time.
	if peer := convertAddress(unix.Getpeername(socket.local)); !isSameAddress(peer, c.target.RuntimeAPIServer) {
		c.process.Connections = append(c.process.Connections, Connection{Descriptors: socket.Descriptors, Peer: peer})
	}
	return closedPeer, errors.Join(pollErr, ioctlErr)
}

// recordDatagramFlow takes a UDP socket. One that has sent a datagram may be waiting for a reply.
func (c *capture) recordDatagramFlow(socket *openFile) {
	local, peer := convertAddress(unix.Getsockname(socket.local)), convertAddress(unix.Getpeername(socket.local))
	if peer.Port() == dnsPort || c.target.HasSentDatagrams(local.Port()) {
		c.process.Connections = append(c.process.Connections, Connection{Descriptors: socket.Descriptors, Peer: peer, IsUDP: true})
	}
}

// findFileBarriers reports the open files of /tmp, whose device and inode numbers a program may have stored in order to
// compare them with those of the path. It leaves out files without a path, SQLite's, whose numbers a copy corrects, and mapped
// ones, whose descriptor a library holds for the mapping.
func (c *capture) findFileBarriers() error {
	p := &c.process
	for _, file := range p.TemporaryFiles {
		belongsToDatabase := func(field FileIDField) bool {
			return file.Path == field.Path || strings.HasPrefix(file.Path, field.Path+"-")
		}
		if file.Mode&unix.S_IFMT == unix.S_IFREG && !file.IsUnlinked && file.MemoryFile == nil &&
			slices.ContainsFunc(p.Files, func(open File) bool { return open.Path == file.Path }) &&
			!slices.ContainsFunc(p.Mappings, func(mapping Mapping) bool { return mapping.Path == file.Path }) &&
			!slices.ContainsFunc(p.FileIDFields, belongsToDatabase) {
			p.Report.Barriers = append(p.Report.Barriers, barrier.Barrier{
				Kind: barrier.File, Location: file.Path, Description: "an open file, which has other device and inode numbers in a copy",
			})
		}
	}
	return nil
}

// ReadSocketPeers returns the peer of each stream socket of a running process by descriptor. It is the zero value
// unless the socket has a TCP connection.
func ReadSocketPeers(pid int) (map[uint64]netip.AddrPort, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, fmt.Errorf("open pidfd: %w", err)
	}
	defer unix.Close(pidfd)
	peers := map[uint64]netip.AddrPort{}
	numbers, err := procfile.ListNumbers(procfile.Path(pid, "fd"))
	for _, number := range numbers {
		local, err := unix.PidfdGetfd(pidfd, number, 0)
		if err != nil { // it has just been closed
			continue
		}
		if getSocketOption(&openFile{local: local}, unix.SO_TYPE) == unix.SOCK_STREAM {
			peers[uint64(number)] = convertAddress(unix.Getpeername(local))
		}
		unix.Close(local)
	}
	return peers, err
}
