package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// The host creates a sandbox's TCP and UDP sockets, so no cgroup of the sandbox is charged for their buffers. The
// buffers are therefore sized by its memory limit, and measured once it has several sockets.
const (
	// A buffer grows to one bufferDivisor-th of the limit, within minBufferBytes and Linux's default maximum.
	bufferDivisor                  = 128
	minBufferBytes, maxBufferBytes = 128 << 10, 4 << 20
	// maxQueueBytes allows for SO_SNDBUF and SO_RCVBUF, whose values the kernel doubles.
	maxQueueBytes = 2 * maxBufferBytes
	// measuredSocketCount is the number of sockets from which a network is measured.
	measuredSocketCount = 8
	// measurementPause separates a pool's measurements, each of which visits the machine's whole table of sockets.
	measurementPause = 100 * time.Millisecond
)

// BufferLimit bounds the memory of a sandbox's TCP and UDP sockets. The zero value is no limit.
type BufferLimit struct {
	Bytes int64
	// OnExceeded must not block.
	OnExceeded func()
}

// LimitBuffers must precede OpenSocket.
func (n *Network) LimitBuffers(limit BufferLimit) { n.bufferLimit = limit }

// setBufferSize must be called inside run.
func (n *namespace) setBufferSize(limit BufferLimit) {
	bufferBytes := int64(maxBufferBytes)
	if limit.Bytes > 0 {
		bufferBytes = min(max(limit.Bytes/bufferDivisor, minBufferBytes), maxBufferBytes)
	}
	if bufferBytes == n.bufferBytes {
		return
	}
	n.bufferBytes = bufferBytes
	for name, initialBytes := range map[string]int{"tcp_rmem": 128 << 10, "tcp_wmem": 16 << 10} {
		writeIPv4Setting(name, fmt.Sprintf("4096 %d %d", initialBytes, bufferBytes))
	}
}

// countSocketsLocked queues the network for a measurement if it may have measuredSocketCount sockets.
func (n *Network) countSocketsLocked(count int) {
	n.socketCount += count
	if n.socketCount >= measuredSocketCount && n.bufferLimit.Bytes > 0 && !n.isQueued {
		n.isQueued = true
		n.pool.queueMeasurement(n)
	}
}

func (p *Pool) queueMeasurement(private *Network) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unmeasured = append(p.unmeasured, private); len(p.unmeasured) == 1 {
		go p.measureNetworks()
	}
}

func (p *Pool) cancelMeasurement(private *Network) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// measureNetworks removes the first one.
	if index := slices.Index(p.unmeasured, private); index > 0 {
		p.unmeasured = slices.Delete(p.unmeasured, index, index+1)
	}
}

// measureNetworks runs while the queue is not empty.
func (p *Pool) measureNetworks() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; len(p.unmeasured) > 0; p.unmeasured = slices.Delete(p.unmeasured, 0, 1) {
		next := p.unmeasured[0]
		p.mu.Unlock()
		time.Sleep(measurementPause)
		next.measureBuffers()
		p.mu.Lock()
	}
}

func (n *Network) measureBuffers() {
	// Close holds the mutex while it waits for the lease.
	if n.isClosed.Load() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil {
		return
	}
	// unlistedCount is left with the sockets that have neither an address nor a connection yet.
	socketCount, unlistedCount, totalBytes := 0, -len(n.allowlist.rules)-1, int64(0) // each gate and the denialMonitor have a raw socket
	add := func(socket *netlink.Socket) {
		if unlistedCount--; n.isHostAddress(socket.ID.Source, socket.ID.SourcePort) {
			return
		}
		socketCount, totalBytes = socketCount+1, totalBytes+countQueuedBytes(socket)
	}
	err := n.namespace.run(func() error {
		statistics, err := procfile.ReadFields("/proc/thread-self/net/sockstat")
		usedCount, _ := strconv.Atoi(strings.TrimPrefix(statistics.GetText("sockets"), "used "))
		unlistedCount += usedCount
		// Sockets that cannot exceed the limit with full queues are not worth a visit of the machine's table.
		if err == nil && usedCount > 0 && int64(usedCount)*2*maxQueueBytes <= n.bufferLimit.Bytes {
			unlistedCount -= len(n.allowlist.rules) + 1 // the host's listeners
			return nil
		}
		for _, family := range addressFamilies {
			streams, streamsErr := netlink.SocketDiagTCP(uint8(family))
			var datagrams []*netlink.Socket
			var datagramsErr error
			if n.datagrams != nil {
				datagrams, datagramsErr = netlink.SocketDiagUDP(uint8(family))
			}
			for _, socket := range append(streams, datagrams...) {
				add(socket)
			}
			err = errors.Join(err, streamsErr, datagramsErr)
		}
		return err
	})
	if err != nil {
		n.pool.logger.Debug("socket buffers were not all measured", "error", err)
	}
	if totalBytes > n.bufferLimit.Bytes {
		n.bufferLimit.OnExceeded()
	}
	n.socketCount, n.isQueued = 0, false
	n.countSocketsLocked(socketCount + max(0, unlistedCount))
}

// countQueuedBytes bounds each queue by a buffer. The kernel subtracts two sequence numbers without the socket's lock, so
// the send queue of a socket that is connecting or being acknowledged can read as any 32-bit number.
func countQueuedBytes(socket *netlink.Socket) int64 {
	if socket.State == unix.BPF_TCP_LISTEN || socket.State == unix.BPF_TCP_SYN_SENT { // a listener's queues count connections
		return 0
	}
	return min(int64(socket.RQueue), maxQueueBytes) + min(int64(socket.WQueue), maxQueueBytes)
}

// isHostAddress reports the local address of a socket that belongs to the host, and has limits of its own.
func (n *Network) isHostAddress(ip net.IP, port uint16) bool {
	address, _ := netip.AddrFromSlice(ip)
	local := netip.AddrPortFrom(address.Unmap(), port)
	return local == runtimeAPIAddress || local == nameServerAddress || n.allowlist.findRule(local) >= 0 || n.allowlist.isOnDemand(local.Addr())
}
