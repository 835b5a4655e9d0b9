// Package transport connects nodes: gRPC, or plain frames for chunks, over mutual TLS on the node's link.
//
// Traffic has three classes, each on its own TCP connection, so that a control message never waits
// in a socket buffer behind chunks. The link itself is first in, first out; priority comes from
// senders keeping the link's queue short. Those of gRPC payloads call WaitToSend, and those of frames
// observe the RoundTrip.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"github.com/burst-runtime/burst/internal/transport/link"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

// Class is a traffic class. A lower value has a higher priority.
type Class int

// The traffic classes.
const (
	ClassControl Class = iota
	ClassFault
	ClassBulk
	classCount
)

const (
	// MaxMessageSize is the limit for one gRPC message.
	MaxMessageSize = 64 << 20

	// Static flow-control windows spare the pings with which gRPC would estimate them.
	streamWindowSize     = 4 << 20
	connectionWindowSize = 16 << 20
	writeBufferSize      = 64 << 10

	// streamWorkerCount goroutines keep their grown stacks between calls.
	streamWorkerCount = 16

	// unacknowledgedTimeout closes a connection whose peer acknowledges nothing. Without it, TCP's
	// exponential backoff would keep a connection silent long after a partition has healed.
	unacknowledgedTimeout = 4 * time.Second
)

var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
	MinConnectTimeout: 10 * time.Second,
}

// Config configures an Endpoint.
type Config struct {
	Name          string
	ListenAddress string
	// AdvertiseAddress is where other nodes reach this one. The default is the bound address.
	AdvertiseAddress string
	Credentials      *pki.Credentials
	Link             *link.Link
	// PaceBitsPerSecond is the link rate that WaitToSend stays below. Zero turns pacing off.
	PaceBitsPerSecond int64
	// Aliases replaces addresses when they are dialed, so that a test can give nodes different routes.
	Aliases map[string]string
	// SupportedVersion replaces clusterversion.Latest, so that a test can run the nodes of two releases.
	SupportedVersion uint32
	// Logger is slog.Default by default.
	Logger *slog.Logger
}

// Endpoint is a node's server and its client connections. It is safe for concurrent use.
type Endpoint struct {
	*pacer
	config      Config
	listener    net.Listener
	server      *grpc.Server
	dialOptions []grpc.DialOption
	isolation   link.Gate
	oneWay      oneWayIsolation
	cluster     clusterBinding
	version     versionState
	isSoleStore bool
	// peerGates holds a *link.Gate for each address that was dialed.
	peerGates sync.Map
	// resolvedAddresses holds the IP address and port of the last connection to each address.
	resolvedAddresses sync.Map

	baseTLSConfig   *tls.Config
	frameServices   map[string]func(*FrameConn)
	isDetourAllowed func(targetAddress string) bool
	// lifetime ends at Close, or before it when the cluster version is unsupported.
	lifetime    context.Context
	endLifetime context.CancelFunc

	connsMu sync.RWMutex
	conns   map[connKey]*grpc.ClientConn
	closed  bool
}

type connKey struct {
	address string
	class   Class
}

// Listen binds the listen address. Register services, then call Serve.
func Listen(config Config) (*Endpoint, error) {
	listenConfig := net.ListenConfig{Control: setSocketOptions}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for nodes: %w", err)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = listener.Addr().String()
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	e := &Endpoint{pacer: newPacer(config.PaceBitsPerSecond), config: config, conns: map[connKey]*grpc.ClientConn{}}
	e.oneWay.listener = listener.(*net.TCPListener)
	e.listener = config.Link.WrapListener(listener, &e.isolation, &e.oneWay.incoming)

	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	e.frameServices, e.baseTLSConfig = map[string]func(*FrameConn){}, config.Credentials.NewTLSConfig()
	e.cluster.bound, e.version.refusalLog.Interval = make(chan struct{}), 10*time.Second
	serverTLSConfig := e.newServerTLSConfig()

	// The read buffer size is zero because the TLS layer below already buffers.
	e.server = grpc.NewServer(
		grpc.Creds(dispatchingCredentials{coalescingCredentials{credentials.NewTLS(serverTLSConfig)}, e}),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(0),
		grpc.WriteBufferSize(writeBufferSize),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.UnaryInterceptor(e.interceptCall),
		grpc.StreamInterceptor(e.interceptStream),
	)
	e.dialOptions = []grpc.DialOption{
		grpc.WithTransportCredentials(coalescingCredentials{clusterCredentials{credentials.NewTLS(e.baseTLSConfig), e}}),
		grpc.WithConnectParams(connectParameters),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(0),
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithIdleTimeout(0),
		grpc.WithDisableRetry(),
		grpc.WithDisableServiceConfig(),
	}
	return e, nil
}

func setSocketOptions(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// Name returns the node's name.
func (e *Endpoint) Name() string { return e.config.Name }

// Address returns the address at which other nodes reach this one.
func (e *Endpoint) Address() string { return e.config.AdvertiseAddress }

// RegisterService implements grpc.ServiceRegistrar. It must precede Serve.
func (e *Endpoint) RegisterService(description *grpc.ServiceDesc, implementation any) {
	e.server.RegisterService(description, implementation)
}

// Serve answers calls until ctx ends or Close is called, then closes the endpoint.
func (e *Endpoint) Serve(ctx context.Context) error {
	defer e.Close()
	defer context.AfterFunc(ctx, e.Close)()
	defer context.AfterFunc(e.lifetime, e.Close)()
	err := e.server.Serve(e.listener)
	if unsupported := e.version.unsupported.Load(); unsupported != nil {
		return *unsupported
	} else if !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Close closes the listener and every connection.
func (e *Endpoint) Close() {
	e.endLifetime()
	e.SetIsolated(false) // Stop waits for handshakes, which may be blocked at the gate.
	e.oneWay.incoming.SetClosed(false)
	e.SetOutgoingIsolated(false)
	e.server.Stop()
	_ = e.listener.Close() // Stop has closed it already if Serve was called.
	e.connsMu.Lock()
	defer e.connsMu.Unlock()
	e.closed = true
	for _, conn := range e.conns {
		_ = conn.Close() // fails only when already closed
	}
}

// Conn returns the shared connection of a class to address. A new one starts connecting at once.
// A call on a connection that has failed returns Unavailable unless it uses grpc.WaitForReady.
func (e *Endpoint) Conn(address string, class Class) *grpc.ClientConn {
	key := connKey{address, class}
	e.connsMu.RLock()
	conn := e.conns[key]
	e.connsMu.RUnlock()
	if conn != nil {
		return conn
	}

	e.connsMu.Lock()
	defer e.connsMu.Unlock()
	if conn := e.conns[key]; conn != nil {
		return conn
	}
	// The address goes to the dialer, not into the target, so no address can make the target invalid.
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return e.dial(ctx, address) }
	conn, err := grpc.NewClient("passthrough:///node", append([]grpc.DialOption{grpc.WithContextDialer(dial)}, e.dialOptions...)...)
	if err != nil {
		panic(fmt.Sprintf("transport: invalid dial options: %v", err))
	}
	e.conns[key] = conn
	if e.closed {
		_ = conn.Close()
	} else {
		conn.Connect()
	}
	return conn
}

// Disconnect closes the connections of every class to address.
func (e *Endpoint) Disconnect(address string) {
	for class := range classCount {
		e.DisconnectClass(address, class)
	}
}

// DisconnectClass closes one connection. Its calls in flight fail with Canceled.
func (e *Endpoint) DisconnectClass(address string, class Class) {
	key := connKey{address, class}
	e.connsMu.Lock()
	defer e.connsMu.Unlock()
	if conn := e.conns[key]; conn != nil {
		delete(e.conns, key)
		go conn.Close() // Closing waits for the peer, which may be silent.
	}
}

func (e *Endpoint) dial(ctx context.Context, address string) (net.Conn, error) {
	return e.dialTarget(ctx, address, cmp.Or(e.config.Aliases[address], address))
}

// dialTarget connects to the node of address at target, unless address is a detour.
func (e *Endpoint) dialTarget(ctx context.Context, address, target string) (net.Conn, error) {
	if relayAddress, targetAddress, isDetour := strings.Cut(address, detourSeparator); isDetour {
		return e.dialDetour(ctx, relayAddress, targetAddress)
	}
	peerGate := e.getPeerGate(address)
	if err := cmp.Or(e.isolation.Wait(ctx), e.oneWay.outgoing.Wait(ctx), peerGate.Wait(ctx)); err != nil {
		return nil, err
	}
	dialer := net.Dialer{Control: setSocketOptions}
	conn, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	e.resolvedAddresses.Store(address, conn.RemoteAddr().String())
	return e.config.Link.WrapConn(conn, &e.isolation, &e.oneWay.outgoing, peerGate), nil
}

// IsConnectionRefused reports whether a connection to address is refused. That suggests that its process has
// exited, but a firewall's REJECT rule has the same effect, so no safety property may depend on it.
func (e *Endpoint) IsConnectionRefused(ctx context.Context, address string) bool {
	return errors.Is(e.ProbeConnection(ctx, address), syscall.ECONNREFUSED)
}

// ProbeConnection opens a TCP connection to address, which may be a detour, and closes it. It uses the IP address of the
// last connection, so that a slow or failed resolver does not look like a failed node.
func (e *Endpoint) ProbeConnection(ctx context.Context, address string) error {
	target := cmp.Or(e.config.Aliases[address], address)
	if resolved, isKnown := e.resolvedAddresses.Load(address); isKnown {
		target = resolved.(string)
	}
	conn, err := e.dialTarget(ctx, address, target)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// SetIsolated starts or stops silently dropping all traffic with other nodes.
func (e *Endpoint) SetIsolated(isolated bool) { e.isolation.SetClosed(isolated) }

// SetIsolatedFrom is SetIsolated for the connections that this endpoint opens to address.
func (e *Endpoint) SetIsolatedFrom(address string, isolated bool) {
	e.getPeerGate(address).SetClosed(isolated)
}

func (e *Endpoint) getPeerGate(address string) *link.Gate {
	gate, _ := e.peerGates.LoadOrStore(address, new(link.Gate))
	return gate.(*link.Gate)
}
