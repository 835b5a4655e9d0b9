// Package replicationtest runs in-process stores on loopback, with disks in memory that lose their
// unsynced writes when a store is killed.
package replicationtest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// DataDirectory is each store's directory on its own disk.
	DataDirectory = "/data"

	waitTimeout = time.Minute
)

// Config configures a Cluster.
type Config struct {
	// StoreCount is 3 and ShardCount is 2 by default.
	StoreCount, ShardCount int
	// NewStore is called at every start of a store, before its endpoint serves. It returns the
	// constructor of the store's state machines.
	NewStore func(store *Store) func(groupID uint32) replication.StateMachine
	// UnsyncedDataPercent is the share of unsynced blocks that survive a Kill, as in a torn write.
	UnsyncedDataPercent int
	// EndpointOptions apply to the stores' endpoints.
	EndpointOptions []transporttest.Option
}

// Store is one run of a store.
type Store struct {
	Name     string
	Index    int
	Endpoint *transport.Endpoint
	// Router runs with the store.
	Router *router.Router
	// Config may be changed by NewStore. Its FailureTimeout is long, so that a busy machine causes no
	// elections.
	Config replication.Config
	// Node is set after NewStore returns.
	Node *replication.Node

	functions []func(context.Context) error
	stop      func()
	// exitErrors holds the error with which the store has stopped by itself.
	exitErrors chan error
}

// Go adds a function that runs until the store is killed. Call it from NewStore.
func (s *Store) Go(run func(context.Context) error) { s.functions = append(s.functions, run) }

// Cluster is a set of stores. Use its methods from one goroutine.
type Cluster struct {
	t             testing.TB
	config        Config
	initialStores []*wire.Store
	stores        []*Store
	disks         []*vfs.MemFS
	endpoint      *transport.Endpoint
	router        *router.Router
}

// StartCluster starts the stores and waits until every group has a leader. They stop with the test.
func StartCluster(t testing.TB, config Config) *Cluster {
	t.Helper()
	c := &Cluster{t: t, config: config}
	for range cmp.Or(config.StoreCount, 3) {
		store := c.allocateStore()
		c.initialStores = append(c.initialStores, &wire.Store{Name: store.Name, Address: store.Endpoint.Address()})
	}
	for _, store := range c.stores {
		c.start(store)
	}
	c.endpoint, c.router = c.NewClient("test")
	c.WaitForStatus("every group has a leader", func(status *wire.StoreClusterStatus) bool {
		hasLeaders := !slices.ContainsFunc(status.Groups, func(group *wire.GroupStatus) bool { return group.Leader == "" })
		return hasLeaders && (status.FullyReplicated || len(c.stores) < 3)
	})
	return c
}

func (c *Cluster) allocateStore() *Store {
	name := fmt.Sprintf("store-%d", len(c.stores))
	// With a loopback address of its own, a killed store's port cannot go to another test's store.
	address := transporttest.DrawLoopbackIP() + ":0"
	store := c.listen(name, len(c.stores), address)
	c.stores, c.disks = append(c.stores, store), append(c.disks, vfs.NewCrashableMem())
	return store
}

func (c *Cluster) listen(name string, index int, address string) *Store {
	options := append([]transporttest.Option{transporttest.WithAddress(address)}, c.config.EndpointOptions...)
	return &Store{Name: name, Index: index, Endpoint: transporttest.NewEndpoint(c.t, name, options...)}
}

func (c *Cluster) start(store *Store) {
	store.Router = c.newRouter(store.Endpoint, true)
	store.Router.ServeDetours()
	store.Config = replication.Config{
		// The test's router outlives the stores, and would keep emptied ones from founding a second cluster.
		Bootstrap:      replication.BootstrapForce,
		Endpoint:       store.Endpoint,
		DataDirectory:  DataDirectory,
		Stores:         c.initialStores,
		ShardCount:     cmp.Or(c.config.ShardCount, 2),
		FailureTimeout: time.Second,
		FileSystem:     c.disks[store.Index],
		Logger:         slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("store", store.Name),
	}
	newStateMachine := c.config.NewStore(store)
	store.Config.NewStateMachine = newStateMachine
	node, err := replication.New(store.Config)
	require.NoError(c.t, err)
	store.Node, store.exitErrors = node, make(chan error, 1)
	runNode := func(ctx context.Context) error {
		if err := node.Run(ctx); err != nil && ctx.Err() == nil {
			store.exitErrors <- err
		}
		return nil
	}
	c.t.Cleanup(func() {
		if len(store.exitErrors) > 0 {
			c.t.Errorf("%s has failed: %v", store.Name, <-store.exitErrors)
		}
	})
	store.stop = transporttest.Start(c.t, append(store.functions, store.Endpoint.Serve, store.Router.Run, runNode)...)
}

func (c *Cluster) newRouter(endpoint *transport.Endpoint, hasOwnStore bool) *router.Router {
	routes, err := router.New(router.Config{Endpoint: endpoint, Seeds: c.Addresses(), HasOwnStore: hasOwnStore})
	require.NoError(c.t, err)
	return routes
}

// NewClient returns an endpoint that does not serve yet, and a router on it that is ready.
func (c *Cluster) NewClient(name string, options ...transporttest.Option) (*transport.Endpoint, *router.Router) {
	endpoint := transporttest.NewEndpoint(c.t, name, options...)
	routes := c.newRouter(endpoint, false)
	transporttest.Start(c.t, routes.Run)
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	require.NoError(c.t, routes.WaitReady(ctx))
	return endpoint, routes
}

// Reconnect replaces the cluster's own client, which follows only the first cluster that it has seen.
func (c *Cluster) Reconnect() { c.endpoint, c.router = c.NewClient("test") }

// Addresses returns the addresses of all stores, by index.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, store := range c.stores {
		addresses = append(addresses, store.Endpoint.Address())
	}
	return addresses
}

// Store returns the latest run of a store.
func (c *Cluster) Store(index int) *Store { return c.stores[index] }

// AddStore starts a store that joins the cluster, and returns its index.
func (c *Cluster) AddStore() int {
	store := c.allocateStore()
	c.start(store)
	return store.Index
}

// ListAllStores makes every later start list all stores, instead of the initial ones.
func (c *Cluster) ListAllStores() {
	c.initialStores = nil
	for _, store := range c.stores {
		c.initialStores = append(c.initialStores, &wire.Store{Name: store.Name, Address: store.Endpoint.Address()})
	}
}

// Kill stops a store as a power loss does: only its synced writes remain.
func (c *Cluster) Kill(index int) {
	// Nothing may be acknowledged after the copy of the disk is taken.
	c.stores[index].Endpoint.Close()
	disk := c.disks[index].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.config.UnsyncedDataPercent, RNG: rand.New(rand.NewPCG(1, uint64(index)))})
	c.stores[index].stop()
	c.disks[index] = disk
}

// Stop shuts a store down in order, as SIGTERM does.
func (c *Cluster) Stop(index int) { c.stores[index].stop() }

// Disk returns a store's disk, with its unsynced writes.
func (c *Cluster) Disk(index int) *vfs.MemFS { return c.disks[index] }

// WaitForExit waits until a store fails, kills what remains of it, and returns its error.
func (c *Cluster) WaitForExit(index int) (err error) {
	c.t.Helper()
	select {
	case err = <-c.stores[index].exitErrors:
	case <-time.After(waitTimeout):
		require.FailNow(c.t, "timeout", "expected within %v that %s fails", waitTimeout, c.stores[index].Name)
	}
	c.Kill(index)
	return err
}

// Restart starts a killed store at its old address.
func (c *Cluster) Restart(index int) {
	previous := c.stores[index]
	c.stores[index] = c.listen(previous.Name, index, previous.Endpoint.Address())
	c.start(c.stores[index])
}

// CopyDisk returns the synced contents of a store's disk.
func (c *Cluster) CopyDisk(index int) *vfs.MemFS {
	return c.disks[index].CrashClone(vfs.CrashCloneCfg{})
}

// SetDisk replaces the disk of a killed store.
func (c *Cluster) SetDisk(index int, disk *vfs.MemFS) { c.disks[index] = disk }

// Wipe empties the disk of a killed store.
func (c *Cluster) Wipe(index int) { c.SetDisk(index, vfs.NewCrashableMem()) }

// SetIsolated starts or stops silently dropping a store's traffic.
func (c *Cluster) SetIsolated(index int, isIsolated bool) {
	c.stores[index].Endpoint.SetIsolated(isIsolated)
}

// SetLinkFailed starts or stops silently dropping the traffic between two stores.
func (c *Cluster) SetLinkFailed(first, second int, isFailed bool) {
	c.stores[first].Endpoint.SetIsolatedFrom(c.stores[second].Endpoint.Address(), isFailed)
	c.stores[second].Endpoint.SetIsolatedFrom(c.stores[first].Endpoint.Address(), isFailed)
}

// Leader waits until a group has a leader, and returns that store's index.
func (c *Cluster) Leader(groupID uint32) int {
	c.t.Helper()
	index := -1
	c.WaitForStatus(fmt.Sprintf("group %d has a leader", groupID), func(status *wire.StoreClusterStatus) bool {
		for _, group := range status.Groups {
			if group.Group == groupID {
				index = slices.IndexFunc(c.stores, func(store *Store) bool { return store.Name == group.Leader })
			}
		}
		return index >= 0
	})
	return index
}

// WaitFullyReplicated waits until any one store can be lost.
func (c *Cluster) WaitFullyReplicated() {
	c.t.Helper()
	c.WaitForStatus("the cluster is fully replicated", (*wire.StoreClusterStatus).GetFullyReplicated)
}

// WaitForStatus waits until the cluster's status satisfies a condition, which description names.
func (c *Cluster) WaitForStatus(description string, isSatisfied func(*wire.StoreClusterStatus) bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	var last *wire.StoreClusterStatus
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if status, err := c.GetStatus(ctx); err == nil {
			if last = status; isSatisfied(status) {
				return
			}
		}
	}
	require.FailNow(c.t, "timeout", "expected within %v that %s; last status: %v", waitTimeout, description, last)
}
