// Package node assembles one process from its roles.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/gateway"
	"github.com/burst-runtime/burst/internal/host/parallelism"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/link"
	"github.com/burst-runtime/burst/internal/transport/pki"
	"github.com/burst-runtime/burst/internal/wire"
)

// heapBallastBytes is allocated and never touched. Nodes keep little on the heap but allocate for every
// request and chunk, so without it they would collect many times a second at the start of a burst.
// A host's is smaller, since its memory belongs to sandboxes, and covers the opening of a few versions.
const heapBallastBytes, hostBallastBytes = 128 << 20, 32 << 20

// node holds what all roles of a process share.
type node struct {
	config  Config
	logger  *slog.Logger
	metrics *prometheus.Registry
	// functionMetrics holds every series that names a function. Those are not public, and GetMetrics gathers all
	// of metrics for each poll of the dashboard.
	functionMetrics *prometheus.Registry
	clock           *clock.Clock
	link            *link.Link
	stores          []*wire.Store
	endpoint        *transport.Endpoint
	router          *router.Router
	members         *membership.Watcher
	mux             *http.ServeMux
	// handler is mux, unless the gateway role has wrapped it.
	handler http.Handler
	limiter *httplimit.Limiter
	// openDrainID is that of the node's member.
	openDrainID atomic.Uint64
	// shutDownHTTP is nil until the port is open, drainStart unless the node drains, and the next two unless it is a host.
	shutDownHTTP         atomic.Pointer[func(context.Context)]
	drainStart           atomic.Pointer[time.Time]
	describeHostWork     func() string
	leaveAsHost          func(context.Context)
	shedder              gateway.Shedder
	httpAddress, httpURL string

	// Roles append to these while they are added.
	keyPairs        []*pki.KeyPair
	leases          []*membership.Lease
	tasks           []func(context.Context) error
	readinessChecks []func() error
}

// Run runs a node until ctx ends or one of its parts fails.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := joinIfNeeded(ctx, config, logger); err != nil {
		return err
	}
	config.InstanceID = cmp.Or(config.InstanceID, rand.Text())
	parallelism.SlowMonitorThread(config.getMonitorSlack())
	if nice := config.getNice(); nice != 0 {
		if err := setNice(nice); err != nil {
			logger.Warn("the node keeps its CPU priority; raising it needs CAP_SYS_NICE", "error", err)
		}
	}
	if config.HasRole(api.RoleHost) {
		if err := raiseHostThreads(); err != nil {
			logger.Warn("functions' timers will be less exact; raising the host above them needs CAP_SYS_NICE", "error", err)
		}
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	for _, path := range config.listExclusiveDirectories() {
		unlock, err := LockDirectory(ctx, path)
		if err != nil {
			return err
		}
		defer unlock()
	}
	ballastBytes := heapBallastBytes
	if config.HasRole(api.RoleHost) {
		ballastBytes = hostBallastBytes
	}
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	n := &node{config: config, logger: logger, metrics: prometheus.NewRegistry(), functionMetrics: prometheus.NewRegistry(), clock: clock.NewUnconfirmed(), mux: http.NewServeMux()}
	n.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, add := range []func() error{n.addTransport, n.addClusterView, n.addHTTPServer, n.addRoles} {
		if err := add(); err != nil {
			return err
		}
	}
	if !config.HasRole(api.RoleHost) {
		n.tasks = append(n.tasks, parallelism.RunForControlRoles)
	}
	logger.Info("started", "roles", config.Roles, "address", n.endpoint.Address(), "url", n.httpURL)

	runCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, groupCtx := errgroup.WithContext(runCtx)
	defer context.AfterFunc(ctx, func() {
		n.finishRuns(groupCtx)
		n.finishRequests(groupCtx)
		stop()
	})()
	for _, task := range n.tasks {
		group.Go(func() error { return task(groupCtx) })
	}
	if err := group.Wait(); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (n *node) addTransport() error {
	credentials, err := pki.LoadCredentials(n.config.CertificateDirectory)
	if err != nil {
		return err
	}
	n.addKeyPair("node", credentials.KeyPair)
	address, err := n.config.getAdvertisedAddress(n.config.ListenAddress)
	if err != nil {
		return err
	}
	bitsPerSecond := n.config.getLinkBitsPerSecond()
	if n.config.ShapeLink {
		n.link = link.New(bitsPerSecond, n.metrics)
	} else {
		n.link = link.New(0, n.metrics)
	}
	n.endpoint, err = transport.Listen(transport.Config{
		Name: n.config.Name, ListenAddress: n.config.ListenAddress, AdvertiseAddress: address,
		Credentials: credentials, Link: n.link, PaceBitsPerSecond: bitsPerSecond, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_node_cluster_version", Help: "The cluster version at which the node runs. It is below the label until the upgrade is finalized.",
		ConstLabels: prometheus.Labels{"supported": fmt.Sprint(n.endpoint.GetSupportedVersion())},
	}, func() float64 { return float64(n.endpoint.GetClusterVersion()) })
	wire.RegisterNodeServer(n.endpoint, infoServer{node: n})
	n.tasks = append(n.tasks, n.endpoint.Serve, n.reloadCertificatesOnHangup)
	return nil
}

func (n *node) addClusterView() (err error) {
	if n.stores, err = n.config.ParseStores(); err != nil {
		return err
	}
	seeds := listAddresses(n.stores)
	if n.config.HasRole(api.RoleStore) { // It finds its cluster even when none of the listed stores is left.
		seeds = append(seeds, n.endpoint.Address())
	}
	isHostOnly := len(n.config.Roles) == 1 && n.config.HasRole(api.RoleHost)
	formerClusterID, err := n.readClusterID()
	if err != nil {
		return err
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error { return n.saveClusterID(ctx, formerClusterID) })
	if n.router, err = router.New(router.Config{
		FormerClusterID: formerClusterID,
		Endpoint:        n.endpoint, Seeds: seeds, ListsSeveralStores: len(n.stores) > 1, HasOwnStore: n.config.HasRole(api.RoleStore), IsDeferrable: isHostOnly, Logger: n.logger,
	}); err != nil {
		return err
	}
	n.members = membership.NewWatcher(membership.Config{Endpoint: n.endpoint, Router: n.router, Logger: n.logger})
	n.tasks = append(n.tasks, n.router.Run, n.members.Run, n.followDrain, n.synchronizeClock)
	n.readinessChecks = append(n.readinessChecks, func() error {
		if n.router.HasRefusedCluster() {
			return router.ErrReplacedCluster
		}
		if n.router.ShardCount() == 0 {
			return errors.New("no store has answered")
		}
		return nil
	})
	return nil
}

func listAddresses(stores []*wire.Store) []string {
	addresses := make([]string, len(stores))
	for index, store := range stores {
		addresses[index] = store.Address
	}
	return addresses
}

func (n *node) addKeyPair(listener string, pair *pki.KeyPair) {
	n.keyPairs = append(n.keyPairs, pair)
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_certificate_expiry_timestamp_seconds", Help: "End of the validity of a listener's certificate.",
		ConstLabels: prometheus.Labels{"listener": listener},
	}, func() float64 { return float64(pair.Expiry().Unix()) })
}

func (n *node) reloadCertificatesOnHangup(ctx context.Context) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
		}
		for _, pair := range n.keyPairs {
			if err := pair.Reload(); err != nil {
				n.logger.Error("the previous certificate stays in use", "error", err)
			} else {
				n.logger.Info("reloaded certificate", "expiry", pair.Expiry())
			}
		}
	}
}
