// Package network gives each sandbox a private network that holds only the
// Runtime API and its function's egress allowlist.
//
// The network is a namespace with a loopback interface and no route out. For
// each allowed address the host listens inside it and forwards connections from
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
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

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
	logger   *slog.Logger
	getLease LeaseFunc

	mu       sync.Mutex
	idle     []*namespace
	isClosed bool
}

// LeaseFunc returns the host's epoch and whether its lease is valid at this
// instant. Egress waits while the lease is invalid, and a connection is reset
// once its epoch has ended, because its run may have started again elsewhere.
type LeaseFunc func() (epoch uint64, isValid bool)

// NewPool returns an empty pool. Using it needs CAP_SYS_ADMIN and CAP_NET_ADMIN.
// A nil getLease is a lease that never expires.
func NewPool(logger *slog.Logger, getLease LeaseFunc) *Pool {
	if getLease == nil {
		getLease = func() (uint64, bool) { return 0, true }
	}
	return &Pool{logger: logger, getLease: getLease}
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
	if len(p.idle) == 0 {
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

	mu        sync.Mutex
	isClosed  bool
	namespace *namespace // nil until the first socket
	listeners []net.Listener
	stop      context.CancelFunc
}

// NewNetwork returns a network that holds no resource until it is used. It
// passes each connection to runtimeapi.Address to serveRuntimeAPI, which must
// not block.
func (p *Pool) NewNetwork(allowlist Allowlist, serveRuntimeAPI func(net.Conn)) *Network {
	return &Network{pool: p, allowlist: allowlist, serveRuntimeAPI: serveRuntimeAPI}
}

// OpenSocket performs socket(2) for the sandbox and returns a close-on-exec
// descriptor, which the caller owns. It allows only Unix, TCP and UDP sockets.
// If the sandbox's call should fail, the error wraps the unix.Errno.
func (n *Network) OpenSocket(domain, socketType, protocol int) (int, error) {
	if err := checkSocket(domain, socketType&^(unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK), protocol); err != nil {
		return -1, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isClosed {
		return -1, unix.ENETDOWN
	}
	if n.namespace == nil {
		if err := n.openLocked(); err != nil {
			return -1, fmt.Errorf("set up the sandbox's network: %w", err)
		}
	}
	fd := -1
	err := n.namespace.run(func() (err error) {
		fd, err = unix.Socket(domain, socketType|unix.SOCK_CLOEXEC, protocol)
		return err
	})
	return fd, err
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
// this sandbox must have exited. What they had sent is still forwarded, for at
// most drainTimeout.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isClosed = true
	if n.namespace == nil {
		return
	}
	n.closeListenersLocked()
	if err := n.namespace.removeAddresses(); err != nil {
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
	ctx, stop := context.WithCancel(context.Background())
	n.stop = stop
	forwarder := newForwarder(ctx, n.pool)
	err = private.run(func() error {
		errs := []error{n.listenLocked(runtimeAPIAddress, n.serveRuntimeAPI)}
		for _, rule := range n.allowlist.rules {
			forward := func(conn net.Conn) { forwarder.start(conn, rule.destination) }
			errs = append(errs, private.addAddress(rule.listenAddress.Addr()), n.listenLocked(rule.listenAddress, forward))
		}
		return errors.Join(errs...)
	})
	if err != nil {
		n.closeListenersLocked()
		private.close()
		return err
	}
	n.namespace = private
	return nil
}

// listenLocked must run inside the namespace.
func (n *Network) listenLocked(address netip.AddrPort, serve func(net.Conn)) error {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			conn, err := listener.Accept()
			switch {
			case err == nil:
				serve(conn)
			case errors.Is(err, net.ErrClosed):
				return
			default: // out of descriptors or memory
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return nil
}

func (n *Network) closeListenersLocked() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.listeners = nil
	n.stop()
}
