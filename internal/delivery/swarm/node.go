// Package swarm delivers chunks to a host from its cache, from other hosts and from the origin.
//
// Every chunk is verified before it is returned, cached or forwarded. A host has one fetch in flight
// per chunk, on which its own readers and the hosts whose routes lead to it all wait. A fetch
// follows its route until a source works: it moves on at once from a source that has failed or missed
// a probe, and keeps the earlier request open in case that source was only slow. The last source is the
// origin, which either sends the chunk or names the hosts that it has sent it to.
package swarm

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	minHostProbeTimeout = 8 * time.Millisecond
	// minStoreProbeTimeout is longer, because a needless change of store repeats origin reads.
	minStoreProbeTimeout  = 100 * time.Millisecond
	maxFailedVersionCount = 1024
	maxArrivalTimeCount   = 1024
)

// CacheDirectoryName is the subdirectory of Config.DataDirectory that holds the chunks.
const CacheDirectoryName = "cache"

// Config configures a Node.
type Config struct {
	Endpoint      *transport.Endpoint
	Router        origin.StoreLister
	Members       *membership.Watcher
	DataDirectory string
	// CacheBytes limits the disk cache. See cache.Config for the default.
	CacheBytes int64
	// StoreAheadBitsPerSecond limits StoreAhead. The default is DefaultStoreAheadMbit, and no limit on an idle host.
	StoreAheadBitsPerSecond int64
	// MeasureUtilization returns the share of the processors' time that was recently in use, and HasRunningSandbox
	// whether any handler needs them. They are called for each message, and may both be nil.
	MeasureUtilization func() float64
	HasRunningSandbox  func() bool
	// Shape defaults to tree.DefaultShape.
	Shape   tree.Shape
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// dial replaces the network in a simulation.
	dial exchange.DialFunc
	// disableHedges lets a test count the requests along one route, however busy its machine is.
	disableHedges bool
}

// Node is one host's part in chunk delivery. It is safe for concurrent use.
type Node struct {
	config  Config
	cache   *cache.Cache
	fetcher *fetcher
	server  *server
	metrics *metrics
	fills   *fillSet
	// lastFailedChunks maps a version to the result of GetLastFailedChunk.
	lastFailedChunks *lru.Cache[chunk.Hash, chunk.Hash]
	// pendingReads is a set of *pendingRead.
	pendingReads sync.Map
	// subscriptionCount is the number of Subscribe calls so far.
	subscriptionCount atomic.Uint64
}

// New opens the cache and starts to serve other hosts from it.
func New(config Config) (*Node, error) {
	config.Shape = cmp.Or(config.Shape, tree.DefaultShape)
	hashFailures := exchange.RegisterHashFailures(config.Metrics)
	chunkCache, err := cache.Open(cache.Config{
		Directory:     filepath.Join(config.DataDirectory, CacheDirectoryName),
		CapacityBytes: config.CacheBytes,
		Logger:        cmp.Or(config.Logger, slog.Default()),
		Metrics:       config.Metrics,
		HashFailures:  hashFailures,
	})
	if err != nil {
		return nil, fmt.Errorf("open chunk cache: %w", err)
	}
	n := &Node{config: config, cache: chunkCache, metrics: newMetrics(config.Metrics), fills: newFillSet(config)}
	n.lastFailedChunks, _ = lru.New[chunk.Hash, chunk.Hash](maxFailedVersionCount) // fails only for a size below one
	n.fetcher = &fetcher{
		self: config.Endpoint.Address(), cache: chunkCache, listStores: config.Router.Stores, metrics: n.metrics,
		listRemovedStores: func() []*wire.Store { return origin.ListRemovedStores(config.Router) },
		peerLimits:        newPeerLimits(), searches: newSearchHistory(), lostCopyReport: &wire.ReaderReport{Searched: true, LostHolders: []string{config.Endpoint.Address()}},
	}
	n.fetcher.arrivalTimes, _ = lru.New[chunk.Hash, time.Time](maxArrivalTimeCount)
	n.fetcher.topology.Store(&topology{})
	clientConfig := exchange.ClientConfig{Endpoint: config.Endpoint, Dial: config.dial, Listener: n.fetcher, Congestion: &n.fetcher.congestion, HashFailures: hashFailures, IsIdle: n.fills.isIdle}
	clientConfig.Service, clientConfig.MinProbeTimeout = exchange.HostService, minHostProbeTimeout
	if !config.disableHedges {
		clientConfig.HandleLateness = n.fetcher.handleLateness
	}
	n.fetcher.hosts = exchange.NewClient(clientConfig)
	clientConfig.Service, clientConfig.MinProbeTimeout, clientConfig.HandleLateness = exchange.StoreService, minStoreProbeTimeout, nil
	n.fetcher.stores = exchange.NewClient(clientConfig)
	registerWindowGauge(config.Metrics, "peer", n.fetcher.hosts)
	registerWindowGauge(config.Metrics, "origin", n.fetcher.stores)
	n.updateTopology()

	n.server = &server{fetcher: n.fetcher, fills: n.fills}
	n.server.exchange = exchange.Server{Handle: n.server.handleRequests, HasFastLoads: true, MeasureUtilization: n.fills.measureUtilization, IsIdle: n.fills.isIdle}
	n.server.exchange.Register(config.Endpoint, exchange.HostService)
	wire.RegisterHostCacheServer(config.Endpoint, cacheServer{node: n})
	return n, nil
}

// Run follows the membership and writes the cache until ctx ends. Reads fail from then on.
func (n *Node) Run(ctx context.Context) error {
	cacheResult := make(chan error, 1)
	go func() { cacheResult <- n.cache.Run(ctx) }()
	n.followMembers(ctx)
	n.fetcher.close()
	return <-cacheResult
}

// HasChunk reports whether the cache holds a chunk. It does not touch the disk.
func (n *Node) HasChunk(hash chunk.Hash) bool {
	return n.cache.Has(hash)
}

// GetLastFailedChunk returns the last chunk of a version that a fault or a subscription has waited for in vain.
func (n *Node) GetLastFailedChunk(version chunk.Hash) (hash chunk.Hash, found bool) {
	return n.lastFailedChunks.Get(version)
}

// GetLastArrivalTime returns when the host last received a chunk for version, or the zero time.
func (n *Node) GetLastArrivalTime(version chunk.Hash) time.Time {
	arrivedAt, _ := n.fetcher.arrivalTimes.Peek(version)
	return arrivedAt
}

// Cache returns the host's disk cache.
func (n *Node) Cache() *cache.Cache { return n.cache }
