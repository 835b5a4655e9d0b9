package swarm

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// simulatedFleet runs the production hosts and origin on a simulatedNetwork, in virtual time.
type simulatedFleet struct {
	t        *testing.T
	network  *simulatedNetwork
	hosts    []*simulatedHost
	stores   storeList
	versions []version
	random   *rand.Rand
	members  *membership.Watcher
	listed   []*wire.Member
	// originMetrics are those of the one origin.Service, and so the one read budget, behind all stores.
	originMetrics *prometheus.Registry
}

type simulatedHost struct {
	*Node
	*simulatedMachine
	index    int
	registry *prometheus.Registry
}

type simulationConfig struct {
	seed                uint64
	hostCount, cellSize int // One cell, which the planner divides, is the default.
	// chunkCounts has the size of each version.
	chunkCounts []int
	// areStoresRestarted makes the origin demand a search before each read.
	areStoresRestarted bool
	// isGrowing leaves nine in ten hosts out of the view until they call joinFleet.
	isGrowing bool
	// connectsOnDemand saves the time of all connections to neighbors. Hosts then keep their first view.
	connectsOnDemand bool
}

type storeList struct {
	origin.Router
	stores []*wire.Store
}

func (l storeList) Stores() []*wire.Store { return l.stores }

// simulateFleet calls run when the hosts have connected to their neighbors. Each can hold 48 MB, since the caches never write their queues.
func simulateFleet(t *testing.T, config simulationConfig, run func(f *simulatedFleet)) {
	f := &simulatedFleet{
		network: &simulatedNetwork{machines: map[string]*simulatedMachine{}, chunks: map[chunk.Hash][]byte{}},
		random:  rand.New(rand.NewPCG(config.seed, 0)), originMetrics: prometheus.NewRegistry(),
	}
	var all chunktest.Set
	for index, chunkCount := range config.chunkCounts {
		set := chunktest.GenerateSet(config.seed<<32+uint64(index), chunkCount, heapChunkBytes)
		f.versions = append(f.versions, version{Set: set, id: set.Hashes[0]})
		all.Hashes, all.Stored = append(all.Hashes, set.Hashes...), append(all.Stored, set.Stored...)
	}
	for index, hash := range all.Hashes {
		f.network.chunks[hash] = all.Stored[index]
	}
	uploaded := origintest.StartCluster(t, origintest.Config{})
	uploaded.Upload(all)
	uploaded.WaitFullyReplicated()
	for _, node := range uploaded.Nodes {
		node.Stop()
	}
	synctest.Test(t, func(t *testing.T) {
		f.t = t
		f.startStores(uploaded.Nodes[0].Directory, config.areStoresRestarted)
		f.startHosts(config)
		time.Sleep(3 * time.Second)
		f.network.messageCount.Store(0)
		defer stopHosts(f.hosts)
		run(f)
	})
}

func stopHosts(hosts []*simulatedHost) {
	for _, host := range hosts {
		host.fetcher.close()
	}
	time.Sleep(time.Minute) // Time stops with the bubble's first goroutine, and those of the connections must end before.
}

func (f *simulatedFleet) addMachine(address string, bytesPerSecond float64, processorCount int) *simulatedMachine {
	f.network.machines[address] = &simulatedMachine{
		bytesPerSecond: bytesPerSecond, processorCount: processorCount, slowdown: 1,
		random: rand.New(rand.NewPCG(f.random.Uint64(), 0)), dialedAddresses: map[string]bool{},
	}
	return f.network.machines[address]
}

func (f *simulatedFleet) startStores(directory string, areRestarted bool) {
	endpoint := transporttest.NewEndpoint(f.t, "store")
	endpoint.SetIsolated(true) // Time would stop during a call on a real socket.
	service, err := origin.New(origin.Config{
		Endpoint: endpoint, Router: storeList{stores: []*wire.Store{{Name: endpoint.Name()}}}, DataDirectory: directory, Metrics: f.originMetrics,
	})
	require.NoError(f.t, err)
	handle := func(requests []exchange.Request) {
		service.HandleRequests(slices.DeleteFunc(requests, func(request exchange.Request) bool {
			mustSearch := areRestarted && !request.Report.GetSearched()
			if mustSearch {
				request.Enqueue(func(context.Context, []byte) *wire.ChunkReply {
					return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_SEARCH}
				})
			}
			return mustSearch
		}))
	}
	for index := range 3 {
		name := fmt.Sprintf("store-%d", index)
		f.addMachine(name, 1e9/8, 4).server = &exchange.Server{Handle: handle}
		f.stores.stores = append(f.stores.stores, &wire.Store{Name: name, Address: name})
	}
}

func (f *simulatedFleet) startHosts(config simulationConfig) {
	f.members = membership.NewStaticWatcher(nil)
	directory := f.t.TempDir()
	stoppedCtx, stop := context.WithCancel(f.t.Context())
	stop()
	for index := range config.hostCount {
		endpoint := transporttest.NewEndpoint(f.t, fmt.Sprintf("host-%d", index))
		host := &simulatedHost{index: index, simulatedMachine: f.addMachine(endpoint.Address(), hostBytesPerSecond, 1), registry: prometheus.NewRegistry()}
		var err error
		host.Node, err = New(Config{
			Endpoint: endpoint, Router: f.stores, Members: f.members, DataDirectory: directory, CacheBytes: 1 << 30, HasRunningSandbox: func() bool { return true },
			Logger: slog.New(slog.DiscardHandler), Metrics: host.registry, dial: f.network.newDialFunc(host.simulatedMachine),
		})
		require.NoError(f.t, err)
		require.NoError(f.t, host.cache.Run(stoppedCtx))
		host.simulatedMachine.server = &host.Node.server.exchange
		f.hosts = append(f.hosts, host)
		f.listed = append(f.listed, &wire.Member{Name: endpoint.Name(), Address: endpoint.Address(), Role: wire.Role_ROLE_HOST, Epoch: uint64(index + 1)})
		if config.cellSize > 0 {
			f.listed[index].Cell = fmt.Sprintf("cell-%d", index%(config.hostCount/config.cellSize))
		}
	}
	if f.members.SetView(membership.NewView(f.listed)); config.isGrowing {
		f.members.SetView(membership.NewView(f.listed[:config.hostCount/10]))
	}
	for _, host := range f.hosts {
		if host.updateTopology(); !config.connectsOnDemand {
			go host.followMembers(f.t.Context())
		}
	}
}

// joinFleet returns when host is in the view, to which the hosts are added in order within growthDuration.
func (f *simulatedFleet) joinFleet(host *simulatedHost) {
	const growthDuration = 10 * time.Second
	if host.index >= len(f.hosts)/10 {
		time.Sleep(growthDuration * time.Duration(host.index) / time.Duration(len(f.hosts)))
		f.members.SetView(membership.NewView(f.listed[:host.index+1]))
		time.Sleep(2 * replanDelay)
	}
}

// A machineFault is applied with the machine's mutex held.
type machineFault func(machine *simulatedMachine)

func startPauses(machine *simulatedMachine) {
	machine.meanPauseDuration, machine.meanRunDuration = 80*time.Millisecond, 60*time.Millisecond
}

// startJitter gives round trips a 90th percentile of about 12 ms, and a 99th of 32.
func startJitter(machine *simulatedMachine) {
	machine.meanPauseDuration, machine.meanRunDuration = 8*time.Millisecond, 32*time.Millisecond
}

func slowDownTenfold(machine *simulatedMachine) { machine.slowdown = 10 }
func dropPackets(machine *simulatedMachine)     { machine.isUnreachable = true }

// injectFaults gives every seventh host one of faults in turn, and returns the other hosts.
func (f *simulatedFleet) injectFaults(faults ...machineFault) (healthy []*simulatedHost) {
	for index, host := range f.hosts {
		if index%7 > 0 || len(faults) == 0 {
			healthy = append(healthy, host)
			continue
		}
		host.injectFault(faults[index/7%len(faults)])
	}
	return healthy
}

func (m *simulatedMachine) injectFault(fault machineFault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fault(m)
}

// measureReads runs read on every host, and returns its sorted durations on those of measured. It then cancels the others.
func (f *simulatedFleet) measureReads(measured []*simulatedHost, read func(ctx context.Context, host *simulatedHost) error) []time.Duration {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	var measuring, others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	durations, startTime := make([]time.Duration, len(measured)), time.Now()
	for _, host := range f.hosts {
		if index := slices.Index(measured, host); index < 0 {
			others.Go(func() { _ = read(ctx, host) })
		} else {
			measuring.Go(func() {
				assert.NoError(f.t, read(ctx, host))
				durations[index] = time.Since(startTime)
			})
		}
	}
	measuring.Wait()
	slices.Sort(durations)
	return durations
}

// faultInSeries reads count chunks of a version, which depend on the host, one after another.
func (h *simulatedHost) faultInSeries(ctx context.Context, deployed version, count int) error {
	for _, index := range rand.New(rand.NewPCG(uint64(h.index), 0)).Perm(len(deployed.Hashes))[:count] {
		stored, err := h.Source(deployed.id).Get(ctx, deployed.Hashes[index])
		if err != nil {
			return err
		}
		if !bytes.Equal(stored, deployed.Stored[index]) {
			return fmt.Errorf("chunk %d has wrong bytes", index)
		}
	}
	return nil
}

// getOriginRatio returns the bytes that the origin sent as a multiple of those of the chunks that any host has.
func (f *simulatedFleet) getOriginRatio() float64 {
	byteCount := 0
	for hash, stored := range f.network.chunks {
		if slices.ContainsFunc(f.hosts, func(host *simulatedHost) bool { return host.HasChunk(hash) }) {
			byteCount += len(stored)
		}
	}
	return float64(origintest.SumMetric(f.t, f.originMetrics, "burst_origin_read_bytes_total")) / float64(byteCount)
}

func (h *simulatedHost) countDialedAddresses() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.dialedAddresses)
}
