package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway"
	"github.com/burst-runtime/burst/internal/gateway/httpserver"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

const (
	readHeaderTimeout = 10 * time.Second
	// transferTimeout bounds the arrival of a request, and each step of a response. A deploy's upload
	// has its own limit.
	transferTimeout = 30 * time.Second
	// maxUnsentBytes bounds what the kernel buffers for a client that does not read. The default is 4 MiB.
	maxUnsentBytes = 128 << 10
	idleTimeout    = 10 * time.Minute
	maxHeaderBytes = 64 << 10
	// A request that waits for its result holds a stream for the whole run.
	maxConcurrentStreams = 100_000
)

func (n *node) addHTTPServer() error {
	address, err := n.config.getAdvertisedAddress(n.config.HTTPListenAddress)
	if err != nil {
		return err
	}
	server := &http.Server{
		ReadTimeout:       transferTimeout,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: transferTimeout},
	}
	serve := server.Serve
	n.handler, n.httpAddress, n.httpURL = n.mux, address, "http://"+address
	if n.config.HTTPCertificatePath != "" {
		pair, err := pki.LoadKeyPair(n.config.HTTPCertificatePath, n.config.HTTPKeyPath)
		if err != nil {
			return err
		}
		n.addKeyPair("http", pair)
		server.TLSConfig = &tls.Config{GetCertificate: pair.GetCertificate}
		serve = func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
		n.httpURL = "https://" + address
	}

	limits, err := computeHTTPLimits()
	if err != nil {
		return err
	}
	n.limiter = httplimit.New(limits)
	n.addRoutes()
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		server.Handler = gateway.LimitWriteTime(n.handler, transferTimeout)
		shutDown := httpserver.Configure(ctx, server, n.shedder, n.limiter)
		go n.limiter.Run(ctx)
		// The port opens only after every role is set up. Until then a client is refused at once,
		// and can use another gateway, where an open port would make it wait.
		listenConfig := net.ListenConfig{Control: limitUnsentBytes}
		listenConfig.SetMultipathTCP(false)
		listener, err := listenConfig.Listen(ctx, "tcp", n.config.HTTPListenAddress)
		if err != nil {
			return fmt.Errorf("listen for HTTP: %w", err)
		}
		defer context.AfterFunc(ctx, func() { server.Close() })()
		listener = n.limiter.WrapListener(n.link.WrapListener(listener, nil))
		n.shutDownHTTP.Store(new(func(ctx context.Context) {
			_ = listener.Close() // fails only if it is closed already
			shutDown(ctx)
		}))
		if err := serve(listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
			return err
		}
		<-ctx.Done()
		return nil
	})
	return nil
}

func computeHTTPLimits() (httplimit.Limits, error) {
	var machine unix.Sysinfo_t
	var descriptors unix.Rlimit
	if err := errors.Join(unix.Sysinfo(&machine), unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors)); err != nil {
		return httplimit.Limits{}, fmt.Errorf("read the limits of memory and file descriptors: %w", err)
	}
	return httplimit.ComputeLimits(min(int64(machine.Totalram)*int64(machine.Unit), cgroup.FindHeadroom().GetAvailableBytes()), descriptors.Cur), nil
}

func limitUnsentBytes(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return errors.Join(controlErr, err)
}

func (n *node) addRoutes() {
	n.mux.Handle("GET /metrics", n.newMetricsHandler())
	n.mux.Handle("GET /healthz", problem.HandlerFunc(n.checkHealth))
	n.mux.Handle("/", problem.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) error {
		return problem.New(http.StatusNotFound, "no route matches %s %.200q", r.Method, r.URL.Path)
	}))
	for name, handle := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		n.mux.Handle("GET /debug/pprof/"+name, n.config.Tokens.Require(auth.Administer, func(w http.ResponseWriter, r *http.Request) error {
			handle(w, r)
			return nil
		}))
	}
	for name, isolate := range map[string]func(bool){"isolate": n.endpoint.SetIsolated, "isolate-outgoing": n.endpoint.SetOutgoingIsolated} {
		n.addFault(name, func(context.Context) error {
			isolate(true)
			return nil
		})
	}
	n.addFault("isolate-incoming", func(context.Context) error { return n.endpoint.SetIncomingIsolated(true) })
	n.addFault("heal", func(context.Context) error {
		n.endpoint.SetIsolated(false)
		n.endpoint.SetOutgoingIsolated(false)
		return n.endpoint.SetIncomingIsolated(false)
	})
	n.addFault("crash", func(context.Context) error { return syscall.Kill(os.Getpid(), syscall.SIGKILL) })
}

// newMetricsHandler needs a token for the series that name functions if the port also serves public function URLs.
func (n *node) newMetricsHandler() problem.HandlerFunc {
	public, complete := newMetricsRenderer(n.metrics), newMetricsRenderer(n.metrics, n.functionMetrics)
	return func(w http.ResponseWriter, r *http.Request) error {
		switch {
		case !n.config.HasRole(api.RoleGateway) || n.config.Tokens.CanReadMetrics(r):
			return complete.serve(w, r)
		case r.Header.Get("Authorization") != "":
			return problem.New(http.StatusUnauthorized, "the bearer token is neither BURST_METRICS_TOKEN nor BURST_TOKEN")
		}
		return public.serve(w, r)
	}
}

// addFault serves POST /faults/name on a node that allows fault injection.
func (n *node) addFault(name string, inject func(context.Context) error) {
	if !n.config.AllowFaultInjection {
		return
	}
	n.mux.Handle("POST /faults/"+name, n.config.Tokens.Require(auth.Administer, func(w http.ResponseWriter, r *http.Request) error {
		n.logger.Warn("injecting fault", "fault", name)
		err := inject(r.Context())
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	}))
}

func (n *node) checkHealth(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set(api.HeaderTimeNs, strconv.FormatInt(n.clock.Now().UnixNano(), 10))
	for _, check := range n.readinessChecks {
		if err := check(); err != nil {
			return err
		}
	}
	fmt.Fprintln(w, "ok")
	return nil
}
