package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	maxShardCount = 1024
	// minDefaultShardCount lets three stores grow to 4, 6 or 12 with equal shares of the leaders. More shards slow the functions that have a
	// small cap, whose permits move between them; see journal/slow-stores.md.
	minDefaultShardCount = 12
)

// getDefaultShardCount returns the least multiple of storeCount from minDefaultShardCount on.
func getDefaultShardCount(storeCount int) int {
	return min((minDefaultShardCount+storeCount-1)/storeCount*storeCount, maxShardCount)
}

// Node is one store.
type Node struct {
	config    Config
	metrics   *metrics
	announcer *announcer
	peers     *peerService
	bulk      bulkPacer
	// founderID is random, and is never saved.
	founderID uint64
	// directory is nil until the disk is read, and has version zero while that is empty.
	directory atomic.Pointer[wire.StoreDirectory]
	// callers holds, by name, the *wire.Store of each store that has called this one before it ran.
	callers sync.Map
	// engine is set while the groups run.
	engine atomic.Pointer[engine]
}

// New checks the configuration and registers the store's services on the endpoint.
func New(config Config) (*Node, error) {
	config, err := completeConfig(config)
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, metrics: newMetrics(config.Metrics), announcer: newAnnouncer(), founderID: drawID()}
	if listsOnlyItself(config) {
		config.Endpoint.MarkSoleStore()
	}
	wire.RegisterStoreRoutingServer(config.Endpoint, n.announcer)
	n.peers = &peerService{node: n, mismatchLog: rate.Sometimes{Interval: 10 * time.Second}}
	wire.RegisterStorePeerServer(config.Endpoint, n.peers)
	config.Endpoint.RegisterStream(peerStreamService, peerStreamOptions, func(stream *transport.Stream) { n.peers.serveStream(stream, false) })
	wire.RegisterShardExportServer(config.Endpoint, &exportService{node: n})
	wire.RegisterStorePayloadsServer(config.Endpoint, &payloadService{node: n})
	wire.RegisterStoreAdminServer(config.Endpoint, &adminService{node: n})
	return n, nil
}

// completeConfig fills in the defaults and validates the result.
func completeConfig(config Config) (Config, error) {
	config.ShardCount = cmp.Or(config.ShardCount, getDefaultShardCount(max(len(config.Stores), 1)))
	config.FailureTimeout = cmp.Or(config.FailureTimeout, 140*time.Millisecond)
	config.DeadStoreTimeout = cmp.Or(config.DeadStoreTimeout, 2*time.Minute)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, 64<<20)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, time.Hour)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	config.Bootstrap = cmp.Or(config.Bootstrap, BootstrapAuto)
	if config.ListFoundingCommands == nil {
		config.ListFoundingCommands = func(context.Context, uint32) ([][]byte, error) { return nil, nil }
	}
	switch {
	case config.Bootstrap != BootstrapAuto && config.Bootstrap != BootstrapNever && config.Bootstrap != BootstrapForce:
		return config, fmt.Errorf("configure store: --bootstrap is %q, expected auto, never or force", config.Bootstrap)
	case config.DataDirectory == "":
		return config, errors.New("configure store: DataDirectory is empty")
	case len(config.Stores) == 0:
		return config, errors.New("configure store: Stores is empty")
	case config.ShardCount < 1 || config.ShardCount > maxShardCount:
		return config, fmt.Errorf("configure store: ShardCount is %d, expected 1 to %d", config.ShardCount, maxShardCount)
	case config.FailureTimeout < 3*tickInterval:
		return config, fmt.Errorf("configure store: FailureTimeout is %v, expected at least %v", config.FailureTimeout, 3*tickInterval)
	}
	names := map[string]bool{}
	for _, store := range config.Stores {
		if store.Name == "" || store.Address == "" || names[store.Name] || !utf8.ValidString(store.Name+store.Address) {
			return config, fmt.Errorf("configure store: each of Stores needs a unique name and an address, got %q at %q", store.Name, store.Address)
		}
		names[store.Name] = true
	}
	return config, nil
}

// Run opens the database, bootstraps or joins the cluster if the disk is empty, and runs the groups until
// ctx ends or the store cannot continue.
func (n *Node) Run(ctx context.Context) (err error) {
	defer n.announcer.close()
	db, err := openOrReplaceDatabase(ctx, n.config)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.close()) }()

	if err := checkStoreName(db, n.config.Endpoint.Name(), n.config.DataDirectory); err != nil {
		return err
	}
	discovery := n.startDiscovery(db)
	if err := discovery.run(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	e := discovery.finish(ctx, db)
	saveClusterMarker(n.config, db, discovery.directory)
	n.engine.Store(e)
	defer n.engine.Store(nil)
	return e.run()
}

// callEngine runs function on the event loop and returns its error.
func (n *Node) callEngine(function func(*engine) error) error {
	e := n.engine.Load()
	if e == nil {
		return errStopped
	}
	return e.call(func() error { return function(e) })
}
