// Package origintest runs the origin of several stores in the test's process, without Raft.
package origintest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// WaitTimeout bounds every wait of a test.
const WaitTimeout = 60 * time.Second

// Config configures a Cluster of three stores.
type Config struct {
	MeasureUtilization  func() float64
	URL                 string
	CollectionGrace     time.Duration
	BucketScrubInterval time.Duration
	GetReservedBytes    func(isRecovery bool) int64
	ListHosts           func() []*wire.Member
	// Roots is the first argument of SetRoots, before any store starts.
	Roots *wire.Roots
}

// Cluster implements origin.Router. Its catalog answers only ListRoots and ListStoredVersions.
type Cluster struct {
	// Client is an endpoint that belongs to no store.
	Client *transport.Endpoint
	Nodes  []*Node
	// ID is the cluster ID of the stores.
	ID uint64

	t                 testing.TB
	config            Config
	stores            atomic.Pointer[[]*wire.Store]
	catalog           catalog
	linkBitsPerSecond int64
}

// Node is one store.
type Node struct {
	Directory string
	Endpoint  *transport.Endpoint
	Metrics   *prometheus.Registry
	Service   *origin.Service
	// Stop ends the store and closes its connections.
	Stop func()
	// RejoinVersion is the value of wire.Store.RejoinVersion that Restart lists.
	RejoinVersion uint64
}

type catalog struct {
	wire.UnimplementedCatalogServer
	wire.UnimplementedVersionInventoryServer
	roots atomic.Pointer[wire.Roots]
}

func (c *catalog) ListRoots(context.Context, *wire.Empty) (*wire.Roots, error) {
	if roots := c.roots.Load(); roots != nil {
		return roots, nil
	}
	return nil, context.DeadlineExceeded
}

func (c *catalog) ListStoredVersions(context.Context, *wire.StoredVersions) (*wire.StoredVersions, error) {
	stored := &wire.StoredVersions{Versions: c.roots.Load().GetVersions()}
	stored.Digest = fmt.Append([]byte("digest"), stored.Versions)
	return stored, nil
}

// StartCluster starts three stores, which stop when the test ends.
func StartCluster(t testing.TB, config Config) *Cluster {
	c := &Cluster{t: t, config: config, ID: rand.Uint64() | 1, Client: transporttest.NewEndpoint(t, "client")}
	c.SetRoots(config.Roots)
	c.stores.Store(new([]*wire.Store))
	wire.RegisterCatalogServer(c.Client, &c.catalog)
	wire.RegisterVersionInventoryServer(c.Client, &c.catalog)
	transporttest.Start(t, c.Client.Serve)
	for range 3 {
		c.AddStore()
	}
	return c
}

// Stores implements origin.StoreLister.
func (c *Cluster) Stores() []*wire.Store { return *c.stores.Load() }

// Call implements origin.Router.
func (c *Cluster) Call(ctx context.Context, _ uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	return call(ctx, c.Client.Conn(c.Client.Address(), transport.ClassControl))
}

// SetRoots sets the catalog's answer. Until the first call, ListRoots fails.
func (c *Cluster) SetRoots(roots *wire.Roots) { c.catalog.roots.Store(roots) }

// AddStore starts and lists one more store.
func (c *Cluster) AddStore() {
	c.Nodes = append(c.Nodes, &Node{Directory: c.t.TempDir()})
	c.Restart(len(c.Nodes) - 1)
}

// RemoveStore stops a store and takes it off the list.
func (c *Cluster) RemoveStore(index int) {
	c.Nodes[index].Stop()
	stores := c.listOtherStores(c.Nodes[index].Endpoint.Name())
	c.stores.Store(&stores)
}

// SetListedAddress changes the address of Stores()[index].
func (c *Cluster) SetListedAddress(index int, address string) {
	stores := slices.Clone(c.Stores())
	stores[index] = &wire.Store{Name: stores[index].Name, Address: address, RejoinVersion: stores[index].RejoinVersion}
	c.stores.Store(&stores)
}

func (c *Cluster) listOtherStores(name string) []*wire.Store {
	return slices.DeleteFunc(slices.Clone(c.Stores()), func(store *wire.Store) bool { return store.Name == name })
}

// Restart starts a stopped store on its directory. It gets a new port, as another test may have taken
// the old one.
func (c *Cluster) Restart(index int) {
	c.RestartUnlisted(index)
	endpoint := c.Nodes[index].Endpoint
	stores := c.listOtherStores(endpoint.Name())
	stores = slices.Insert(stores, min(index, len(stores)), &wire.Store{Name: endpoint.Name(), Address: endpoint.Address(), RejoinVersion: c.Nodes[index].RejoinVersion})
	c.stores.Store(&stores)
}

// SetURL sets Config.URL for the stores that start from now on.
func (c *Cluster) SetURL(url string) { c.config.URL = url }

// SetCollectionGrace sets Config.CollectionGrace for the stores that start from now on.
func (c *Cluster) SetCollectionGrace(grace time.Duration) { c.config.CollectionGrace = grace }

// SetReservedBytes sets Config.GetReservedBytes, except for recovery, for the stores that start from now on.
func (c *Cluster) SetReservedBytes(byteCount int64) {
	c.config.GetReservedBytes = func(isRecovery bool) int64 {
		if isRecovery {
			return 0
		}
		return byteCount
	}
}

// RestartUnlisted starts a removed store, as one runs after its drain.
func (c *Cluster) RestartUnlisted(index int) {
	node := c.Nodes[index]
	node.Endpoint = transporttest.NewEndpoint(c.t, fmt.Sprintf("store-%d", index), transporttest.WithLinkRate(c.linkBitsPerSecond))
	node.Endpoint.SetClusterID(c.ID)
	node.Metrics = prometheus.NewRegistry()
	service, err := origin.New(origin.Config{
		Endpoint: node.Endpoint, Router: c, DataDirectory: node.Directory, URL: c.config.URL, CollectionGrace: c.config.CollectionGrace, MeasureUtilization: c.config.MeasureUtilization,
		Logger: slog.New(slog.DiscardHandler), Metrics: node.Metrics, GetReservedBytes: c.config.GetReservedBytes, BucketScrubInterval: c.config.BucketScrubInterval,
		ListHosts: c.config.ListHosts,
	})
	require.NoError(c.t, err)
	node.Service, node.Stop = service, transporttest.Start(c.t, node.Endpoint.Serve, service.Run)
}

// RestartWithLinkRate restarts every store with a capped link.
func (c *Cluster) RestartWithLinkRate(bitsPerSecond int64) {
	c.linkBitsPerSecond = bitsPerSecond
	for index, node := range c.Nodes {
		node.Stop()
		c.Restart(index)
	}
}

// Wipe empties a stopped store's directory.
func (c *Cluster) Wipe(index int) {
	require.NoError(c.t, os.RemoveAll(c.Nodes[index].Directory))
}

// Upload stores chunks and returns the new bytes.
func (c *Cluster) Upload(chunks chunktest.Set) int64 {
	newBytes, err := UploadSets(c.t.Context(), origin.NewUploader(c.Client, c), chunks)
	require.NoError(c.t, err)
	return newBytes
}

// UploadSets puts every chunk of sets into uploader and flushes it.
func UploadSets(ctx context.Context, uploader *origin.Uploader, sets ...chunktest.Set) (newBytes int64, err error) {
	for _, set := range sets {
		for index, hash := range set.Hashes {
			if err := uploader.Put(ctx, hash, set.Stored[index]); err != nil {
				return 0, err
			}
		}
	}
	return uploader.Flush(ctx)
}

// GetReplication calls origin.GetReplication.
func (c *Cluster) GetReplication() origin.Replication {
	return origin.GetReplication(c.t.Context(), c.Client, c)
}

// IsFullyReplicated reports whether every chunk is on all of its replicas.
func (c *Cluster) IsFullyReplicated() bool { return c.GetReplication().IsReplicated }

// WaitFullyReplicated waits until every chunk is on all of its replicas.
func (c *Cluster) WaitFullyReplicated() {
	require.Eventually(c.t, c.IsFullyReplicated, WaitTimeout, 20*time.Millisecond)
}

// GetReadBytes returns the origin's count for a version.
func (c *Cluster) GetReadBytes(version chunk.Hash) (byteCount int64) {
	require.Eventually(c.t, func() bool {
		total, err := origin.GetReadBytes(c.t.Context(), c.Client, c, version)
		byteCount = int64(total)
		return err == nil
	}, WaitTimeout, 20*time.Millisecond)
	return byteCount
}

// CountVerdicts returns the number of each of the read budget's verdicts, over all stores.
func (c *Cluster) CountVerdicts() map[string]int {
	counts := map[string]int{}
	for _, node := range c.Nodes {
		for _, metric := range findMetrics(c.t, node.Metrics, "burst_origin_requests_total") {
			counts[metric.Label[0].GetValue()] += int(metric.Counter.GetValue())
		}
	}
	return counts
}

// SumMetric returns the sum of all series of a counter or gauge.
func SumMetric(t testing.TB, registry prometheus.Gatherer, name string) (sum int64) {
	for _, metric := range findMetrics(t, registry, name) {
		sum += int64(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
	}
	return sum
}

func findMetrics(t testing.TB, registry prometheus.Gatherer, name string) []*dto.Metric {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric
		}
	}
	return nil
}
