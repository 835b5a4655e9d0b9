package swarm

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	servedBytesMetric  = "burst_chunk_served_bytes_total"
	silentPeersMetric  = "burst_chunk_silent_peers_total"
	hashFailuresMetric = "burst_chunk_hash_failures_total"
)

type fleetConfig struct {
	origin                  origintest.Config
	hostCount               int
	cellSize                int // defaults to hostCount
	cacheBytes              int64
	linkBitsPerSecond       int64
	shape                   tree.Shape
	storeAheadBitsPerSecond int64
	measureUtilization      func() float64
	disableHedges           bool
}

// fleet is a set of hosts and stores in the test's process, on loopback.
type fleet struct {
	t      testing.TB
	config fleetConfig
	origin *origintest.Cluster
	hosts  []*testHost
}

type testHost struct {
	*Node
	member    *wire.Member
	members   *membership.Watcher
	stores    origin.StoreLister
	endpoint  *transport.Endpoint
	registry  *prometheus.Registry
	directory string
	stop      func()
}

// version is a set of chunks in the origin.
type version struct {
	chunktest.Set
	id chunk.Hash
}

func startFleet(t testing.TB, config fleetConfig) *fleet {
	if config.cellSize == 0 {
		config.cellSize = config.hostCount
	}
	f := &fleet{t: t, config: config, origin: origintest.StartCluster(t, config.origin)}
	for index := range config.hostCount {
		host := &testHost{directory: t.TempDir(), stores: f.origin, members: membership.NewStaticWatcher(nil), member: &wire.Member{
			Name: fmt.Sprintf("host-%d", index), Role: wire.Role_ROLE_HOST, Cell: fmt.Sprintf("cell-%d", index/config.cellSize), Epoch: uint64(index + 1),
		}}
		f.hosts = append(f.hosts, host)
		f.startHost(host)
	}
	f.publishView(f.hosts, f.hosts)
	return f
}

// startHost starts a host, or restarts a stopped one at a new address.
func (f *fleet) startHost(host *testHost) {
	host.endpoint = transporttest.NewEndpoint(f.t, host.member.Name, transporttest.WithLinkRate(f.config.linkBitsPerSecond))
	host.member = &wire.Member{Name: host.member.Name, Role: host.member.Role, Cell: host.member.Cell, Epoch: host.member.Epoch, Address: host.endpoint.Address()}
	host.registry = prometheus.NewRegistry()
	var err error
	host.Node, err = New(Config{
		Endpoint: host.endpoint, Router: host.stores, Members: host.members, DataDirectory: host.directory, CacheBytes: f.config.cacheBytes,
		StoreAheadBitsPerSecond: f.config.storeAheadBitsPerSecond, MeasureUtilization: f.config.measureUtilization,
		HasRunningSandbox: func() bool { return true },
		Shape:             f.config.shape, Logger: slog.New(slog.DiscardHandler), Metrics: host.registry, disableHedges: f.config.disableHedges,
	})
	require.NoError(f.t, err)
	host.stop = transporttest.Start(f.t, host.endpoint.Serve, host.Run)
}

// publishView gives viewers a view of members and waits until they have planned for it.
func (f *fleet) publishView(viewers, members []*testHost) {
	var listed []*wire.Member
	for _, host := range members {
		listed = append(listed, host.member)
	}
	view := membership.NewView(listed)
	for _, host := range viewers {
		host.members.SetView(view)
	}
	f.waitUntil(func() bool {
		return !slices.ContainsFunc(viewers, func(host *testHost) bool {
			current := host.fetcher.getTopology()
			return len(current.members) != len(listed) || slices.ContainsFunc(listed, func(member *wire.Member) bool { return !current.isMember(member.Address) })
		})
	})
}

func (f *fleet) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, origintest.WaitTimeout, 2*time.Millisecond)
}

func (f *fleet) deploy(seed uint64, chunkCount, chunkBytes int) version {
	deployed := version{Set: chunktest.GenerateSet(seed, chunkCount, chunkBytes)}
	deployed.id = deployed.Hashes[0]
	f.origin.Upload(deployed.Set)
	f.origin.WaitFullyReplicated()
	return deployed
}

// reader reads a version on one host and checks every byte.
type reader func(ctx context.Context, host *testHost, deployed version) error

func subscribeAll(ctx context.Context, host *testHost, deployed version) error {
	return checkSubscription(ctx, host, chunk.AccessPrivate, deployed)
}

func subscribeShared(ctx context.Context, host *testHost, deployed version) error {
	return checkSubscription(ctx, host, chunk.AccessShared, deployed)
}

func subscribeBlocking(ctx context.Context, host *testHost, deployed version) error {
	return checkSubscription(ctx, host, chunk.AccessBlocking, deployed)
}

func checkSubscription(ctx context.Context, host *testHost, access chunk.Access, deployed version) error {
	received := make([][]byte, len(deployed.Hashes))
	deliveryCount := 0
	err := host.Subscribe(ctx, deployed.id, deployed.Hashes, access, func(index int, stored []byte) {
		received[index] = stored
		deliveryCount++
	})
	if err == nil && (deliveryCount != len(received) || !slices.EqualFunc(received, deployed.Stored, bytes.Equal)) {
		return fmt.Errorf("%d deliveries do not match the %d chunks", deliveryCount, len(received))
	}
	return err
}

// faultAll faults every chunk, in an order that depends on the host, from 16 concurrent readers.
func faultAll(ctx context.Context, host *testHost, deployed version) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, index := range rand.New(rand.NewPCG(host.member.Epoch, 0)).Perm(len(deployed.Hashes)) {
		group.Go(func() error {
			stored, err := host.Source(deployed.id).Get(ctx, deployed.Hashes[index])
			if err == nil && !bytes.Equal(stored, deployed.Stored[index]) {
				return fmt.Errorf("chunk %d has wrong bytes", index)
			}
			return err
		})
	}
	return group.Wait()
}

func subscribeAndFault(ctx context.Context, host *testHost, deployed version) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return subscribeAll(ctx, host, deployed) })
	group.Go(func() error { return faultAll(ctx, host, deployed) })
	return group.Wait()
}

var readers = map[string]reader{"subscription": subscribeAll, "shared": subscribeShared, "blocking": subscribeBlocking, "faults": faultAll, "both": subscribeAndFault}

// startReads starts read on every one of hosts. The returned function waits for all to succeed.
func (f *fleet) startReads(hosts []*testHost, deployed version, read reader) (wait func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), origintest.WaitTimeout)
	var group errgroup.Group
	for _, host := range hosts {
		group.Go(func() error {
			if err := read(ctx, host, deployed); err != nil {
				return fmt.Errorf("%s: %w", host.member.Name, err)
			}
			return nil
		})
	}
	return func() {
		f.t.Helper()
		defer cancel()
		require.NoError(f.t, group.Wait())
	}
}

func (f *fleet) runReads(hosts []*testHost, deployed version, read reader) {
	f.t.Helper()
	f.startReads(hosts, deployed, read)()
}

func (f *fleet) getMetric(host *testHost, name string) int64 {
	return origintest.SumMetric(f.t, host.registry, name)
}

// getOriginRatio returns the bytes that the origin sent as a multiple of the version's size.
func (f *fleet) getOriginRatio(deployed version) float64 {
	ratio := float64(f.origin.GetReadBytes(deployed.id)) / float64(deployed.StoredBytes)
	var silentCount, refusalCount, servedBytes int64
	for _, host := range f.hosts {
		silentCount += f.getMetric(host, silentPeersMetric)
		refusalCount += f.getMetric(host, refusalsMetric)
		servedBytes += f.getMetric(host, servedBytesMetric)
	}
	f.t.Logf("origin reads %.3fx, verdicts %v, missed probes %d, refusals %d, served per host %.2fx", ratio, f.origin.CountVerdicts(), silentCount, refusalCount,
		float64(servedBytes)/float64(deployed.StoredBytes)/float64(len(f.hosts)))
	return ratio
}

// findTopRoot returns the host that reads a chunk from the origin.
func (f *fleet) findTopRoot(hash chunk.Hash) *testHost {
	return f.hosts[slices.IndexFunc(f.hosts, func(host *testHost) bool {
		return len(host.fetcher.getTopology().plan.GetStripe(hash).DirectRoute) == 0
	})]
}

func (h *testHost) isOwner(hash chunk.Hash) bool {
	return h.fetcher.getTopology().plan.GetStripe(hash).Owner == h.endpoint.Address()
}

func (f *fleet) listHostsExcept(excluded *testHost) []*testHost {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(host *testHost) bool { return host == excluded })
}
