// Package network gives each sandbox a private network that holds only the
// Runtime API and its function's egress allowlist.
//
// The network is a namespace with a loopback interface and no route out. For
// each allowed address the host listens inside it and forwards TCP and UDP from
// its own namespace, so nothing else is reachable by construction.
//
// A machine creates only about 2,000 namespaces a second, so sandboxes do not
// run in these namespaces. They share an empty one, and the host answers their
// socket calls with OpenSocket: a socket stays in the namespace that created
// it. A copy that never opens a socket never gets a namespace, and the
// namespaces of the others are reused.
package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const (
	maxIdleNamespaces = 1024
	acceptRetryDelay  = 50 * time.Millisecond
)

var runtimeAPIAddress = netip.MustParseAddrPort(runtimeapi.Address)

// Pool keeps unused namespaces. It is safe for concurrent use.
type Pool struct {
	logger        *slog.Logger
	getLease      LeaseFunc
	dial          dialFunc
	patternDialer *patternDialer
	isBusy        func() bool // may be nil
	// connectionCount counts the TCP connections and UDP flows of all sandboxes.
	connectionCount    atomic.Int64
	maxConnectionCount int64

	mu         sync.Mutex
	idle       []*namespace
	isClosed   bool
	forwarders map[*forwarder]struct{}
	takenAt    time.Time
	spareTimer *time.Timer // nil unless addSpare is pending or running
	// unmeasured is the queue of measureNetworks.
	unmeasured []*Network
}

// LeaseFunc returns the host's epoch and whether its lease is valid at this
// instant. Egress waits while the lease is invalid, and a connection is reset
// once its epoch has ended, because its run may have started again elsewhere.
type LeaseFunc func() (epoch uint64, isValid bool)

// NewPool returns an empty pool. Using it needs CAP_SYS_ADMIN, CAP_NET_ADMIN and CAP_NET_RAW.
// A nil getLease is a lease that never expires.
func NewPool(logger *slog.Logger, getLease LeaseFunc) *Pool {
	if getLease == nil {
		getLease = func() (uint64, bool) { return 0, true }
	}
	shared := newDialer()
	return &Pool{
		logger: logger, getLease: getLease, dial: shared.dial, patternDialer: newPatternDialer(shared),
		maxConnectionCount: getMaxHostConnections(), forwarders: map[*forwarder]struct{}{},
	}
}

// Close releases the unused namespaces, and the others as their networks close.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, unused := range p.idle {
		unused.close()
	}
	p.idle, p.isClosed = nil, true
}

func (p *Pool) takeNamespace() (*namespace, error) {
	p.mu.Lock()
	if p.deferSparesLocked(); len(p.idle) == 0 {
		p.mu.Unlock()
		return createNamespace()
	}
	defer p.mu.Unlock()
	oldest := p.idle[0]
	p.idle = p.idle[1:]
	return oldest, nil
}

func (p *Pool) returnNamespace(unused *namespace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleNamespaces {
		unused.close()
		return
	}
	p.idle = append(p.idle, unused)
}

// Network is the private network of one sandbox. It is safe for concurrent use.
type Network struct {
	pool            *Pool
	allowlist       Allowlist
	serveRuntimeAPI func(net.Conn)
	bufferLimit     BufferLimit
	listThreadIDs   func() []int
	hooks           hooks
	setupClock      setupClock
	denials         atomic.Pointer[denialMonitor] // nil until the first socket
	isClosed        atomic.Bool
	// currentAllowlist is allowlist with the names that the sandbox has looked up through wildcards.
	currentAllowlist atomic.Pointer[Allowlist]
	// openedForwarder is forwarder for those that must not wait for Close.
	openedForwarder atomic.Pointer[forwarder]

	mu             sync.Mutex
	namespace      *namespace // nil until the first socket
	forwarder      *forwarder
	listeners      []io.Closer
	gates          map[netip.AddrPort]*gate // of the allowlist's rules
	datagrams      *datagramRelay           // nil until the first UDP socket
	boundPorts     []uint16
	allowsAllPorts bool
	// socketCount is the number of TCP and UDP sockets at the last measurement, plus those opened since.
	socketCount int
	isQueued    bool // in Pool.unmeasured
}

// NewNetwork returns a network that holds no resource until it is used. It
// passes each connection to runtimeapi.Address to serveRuntimeAPI, which must
// not block.
func (p *Pool) NewNetwork(allowlist Allowlist, serveRuntimeAPI func(net.Conn)) *Network {
	n := &Network{pool: p, allowlist: allowlist, serveRuntimeAPI: serveRuntimeAPI}
	n.currentAllowlist.Store(&n.allowlist)
	return n
}

// SetThreadLister lets the network find the sandbox's sockets, whose keepalive options and user timeout then apply
// to its egress. It must precede OpenSocket.
func (n *Network) SetThreadLister(listThreadIDs func() []int) { n.listThreadIDs = listThreadIDs }

// OpenSocket performs socket(2) for the sandbox and returns a close-on-exec
// descriptor, which the caller owns. It allows only Unix, TCP and UDP sockets.
// If the sandbox's call should fail, the error wraps the unix.Errno.
func (n *Network) OpenSocket(domain, socketType, protocol int) (int, error) {
	baseType := socketType &^ (unix.SOCK_CLOEXEC | unix.SOCK_NONBLOCK)
	if err := checkSocket(domain, baseType, protocol); err != nil {
		return -1, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isClosed.Load() {
		return -1, unix.ENETDOWN
	}
	if n.namespace == nil {
		if err := n.setupClock.measure(n.openLocked); err != nil {
			return -1, fmt.Errorf("set up the sandbox's network: %v", err) //nolint:errorlint // its errno is not the call's
		}
	}
	if domain != unix.AF_UNIX {
		n.countSocketsLocked(1)
	}
	fd := -1
	err := n.namespace.run(func() (err error) {
		if baseType == unix.SOCK_DGRAM && domain != unix.AF_UNIX && n.datagrams == nil {
			if err := n.setupClock.measure(n.openDatagramsLocked); err != nil {
				return fmt.Errorf("set up UDP: %v", err) //nolint:errorlint // its errno is not the call's
			}
		}
		n.denials.Load().watchSocket(domain, baseType)
		fd, err = unix.Socket(domain, socketType|unix.SOCK_CLOEXEC, protocol)
		return err
	})
	return fd, err
}

// HasSockets reports whether the sandbox has ever opened a socket.
func (n *Network) HasSockets() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.namespace != nil
}

// openDatagramsLocked must run inside the namespace.
func (n *Network) openDatagramsLocked() error {
	n.datagrams = newDatagramRelay(n.forwarder, n.gates)
	errs := []error{n.namespace.denyDatagrams(), n.openNameServerLocked()}
	for _, rule := range n.allowlist.rules {
		if rule.isFromPattern {
			continue
		}
		address, port := rule.listenAddress.Addr(), rule.listenAddress.Port()
		errs = append(errs, n.datagrams.listen(rule, datagramBufferBytes/len(n.allowlist.rules)),
			n.namespace.allowDatagrams(address, netlink.RulePortRange{Start: port, End: port}, !n.allowlist.isOnDemand(address)))
	}
	return errors.Join(errs...)
}

// AllowLocalPort lets the sandbox send datagrams to a port that it is about to bind. It calls readPort
// only for a sandbox that uses UDP, and allows every port if that fails.
func (n *Network) AllowLocalPort(readPort func() (uint16, error)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.datagrams == nil || n.allowsAllPorts {
		return nil
	}
	port, err := readPort()
	ports := netlink.RulePortRange{Start: port, End: port}
	if err != nil || len(n.boundPorts) == maxBoundPorts {
		ports, n.allowsAllPorts = netlink.RulePortRange{Start: 1, End: math.MaxUint16}, true
	} else if port == 0 || slices.Contains(n.boundPorts, port) {
		return nil
	}
	n.boundPorts = append(n.boundPorts, port)
	return n.setupClock.measure(func() error {
		return n.namespace.run(func() error { return n.namespace.allowDatagrams(netip.Addr{}, ports, true) })
	})
}

// checkSocket matters because the socket is created with the host's privileges.
func checkSocket(domain, socketType, protocol int) error {
	switch {
	case domain != unix.AF_UNIX && domain != unix.AF_INET && domain != unix.AF_INET6:
		return unix.EAFNOSUPPORT
	case socketType != unix.SOCK_STREAM && socketType != unix.SOCK_DGRAM && (socketType != unix.SOCK_SEQPACKET || domain != unix.AF_UNIX):
		return unix.EPERM
	case protocol != 0 && protocol != unix.IPPROTO_TCP && protocol != unix.IPPROTO_UDP:
		return unix.EPROTONOSUPPORT
	}
	return nil
}

// Close returns the namespace for another sandbox to use, so every process of
// this sandbox must have exited. It first forwards what they had sent, for which it
// waits for the lease, but not for a server.
func (n *Network) Close() {
	n.isClosed.Store(true)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.namespace == nil {
		return
	}
	n.pool.cancelMeasurement(n)
	n.closeListenersLocked()
	if err := n.namespace.removeSandboxState(); err != nil {
		n.pool.logger.Warn("discarding a network namespace", "error", err)
		n.namespace.close()
	} else {
		n.pool.returnNamespace(n.namespace)
	}
	n.namespace = nil
}

func (n *Network) openLocked() error {
	private, err := n.pool.takeNamespace()
	if err != nil {
		return err
	}
	n.forwarder, n.gates = newForwarder(n.pool, private), map[netip.AddrPort]*gate{}
	n.forwarder.listThreadIDs, n.forwarder.hooks = n.listThreadIDs, &n.hooks
	err = private.run(func() error {
		private.setBufferSize(n.bufferLimit)
		errs := []error{n.listenLocked(runtimeAPIAddress, nil, n.serveRuntimeAPI), n.openDenialMonitorLocked()}
		for _, rule := range n.allowlist.rules {
			if !n.allowlist.isOnDemand(rule.listenAddress.Addr()) {
				errs = append(errs, private.addAddress(rule.listenAddress.Addr()))
			}
			errs = append(errs, n.openGateLocked(rule))
		}
		return errors.Join(errs...)
	})
	if err != nil {
		n.closeListenersLocked()
		private.close()
		return err
	}
	n.namespace = private
	n.openedForwarder.Store(n.forwarder)
	return nil
}

// openDenialMonitorLocked must run inside the namespace.
func (n *Network) openDenialMonitorLocked() error {
	monitor, err := openDenialMonitor(&n.currentAllowlist, n.forwarder)
	if err == nil {
		n.listeners = append(n.listeners, monitor.raw)
		n.denials.Store(monitor)
	}
	return err
}

// openGateLocked must run inside the namespace.
func (n *Network) openGateLocked(allowed rule) error {
	gate, err := openGate(n.forwarder, allowed)
	if err != nil {
		return err
	}
	n.listeners, n.gates[allowed.listenAddress] = append(n.listeners, gate.raw), gate
	return n.listenLocked(allowed.listenAddress, configureGateListener, gate.accept)
}

// listenLocked must run inside the namespace.
func (n *Network) listenLocked(address netip.AddrPort, control func(string, string, syscall.RawConn) error, serve func(net.Conn)) error {
	listener, err := listen(address, control, serve, &n.hooks)
	if err == nil {
		n.listeners = append(n.listeners, listener)
	}
	return err
}

// listen must run inside the namespace.
func listen(address netip.AddrPort, control func(string, string, syscall.RawConn) error, serve func(net.Conn), owner *hooks) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: control}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			switch {
			case err == nil:
				serve(conn)
			case errors.Is(err, net.ErrClosed), errors.Is(err, unix.EINVAL): // EINVAL follows shutdown
				return
			default:
				if isExhaustion(err) {
					owner.reportFailure(fmt.Errorf("accept a connection of the sandbox: %w", err))
				}
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return listener.(*net.TCPListener), nil
}

func closeListener(listener io.Closer) {
	// Closing alone leaves the port in use while a child between fork and exec has the descriptor too.
	if stream, isStream := listener.(*net.TCPListener); isStream {
		_ = getRawConn(stream).Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) })
	}
	listener.Close()
}

func (n *Network) closeListenersLocked() {
	n.forwarder.stop() // a listener may still hold a connection that the sandbox has used
	for _, listener := range n.listeners {
		closeListener(listener)
	}
	if n.datagrams != nil {
		n.datagrams.close()
	}
	if monitor := n.denials.Load(); monitor != nil {
		monitor.closeCounters()
		monitor.patternGates.close()
	}
	n.listeners, n.datagrams = nil, nil
}
