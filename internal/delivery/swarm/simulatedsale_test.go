package swarm

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

var (
	simulatedHostCount = flag.Int("simulated-hosts", 0, "run TestSimulatedSale with this many hosts")
	simulatedCellSize  = flag.Int("simulated-cell-size", 0, "the size of the cells of TestSimulatedSale, if the planner is not to choose it")
	simulationSeed     = flag.Uint64("simulation-seed", 1, "the seed of TestSimulatedSale")
)

const (
	// Each host reads one of saleVersionCount versions of 20 MB. The versions after those have 500 kB.
	saleVersionCount, saleChunkCount, smallChunkCount = 3, 4000, 100
	smallVersionsPerHost                              = 2
	avoidedPeersMetric                                = "burst_chunk_avoided_peers_total"
	chainFaultCount                                   = 200
)

// TestSimulatedSale prints the table of journal/slow-owners.md. It is no benchmark only because synctest needs a *testing.T.
func TestSimulatedSale(t *testing.T) {
	if *simulatedHostCount == 0 {
		t.Skip("needs -simulated-hosts")
	}
	loads := []struct {
		name              string
		smallVersionCount int
		run               func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration
	}{
		{"spare", 0, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration {
			return f.fillAll(healthy, FillSpare)
		}},
		{"awaited", 0, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration { return f.fillAll(healthy, FillNow) }},
		{"faults", 0, (*simulatedFleet).runFaultChains},
		{"faults-in-fill", 0, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration {
			var filling sync.WaitGroup
			defer filling.Wait()
			filling.Go(func() { f.fillAll(healthy, FillSpare) })
			return f.runFaultChains(healthy)
		}},
		{"ahead", smallVersionsPerHost * *simulatedHostCount, (*simulatedFleet).storeSmallVersions},
		{"restarted", smallVersionsPerHost * *simulatedHostCount, (*simulatedFleet).storeSmallVersions},
		{"growth", smallVersionsPerHost * *simulatedHostCount, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration {
			return f.measureReads(healthy, func(ctx context.Context, host *simulatedHost) error {
				f.joinFleet(host)
				shared := version{Set: chunktest.Set{Hashes: f.versions[0].Hashes[:saleChunkCount/4]}, id: f.versions[0].id}
				return host.storeVersions(ctx, append([]version{shared}, f.listSmallVersions(host)...))
			})
		}},
		{"spare-in-ahead", smallVersionsPerHost * *simulatedHostCount, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration {
			return f.measureWhileStoring(healthy, func(ctx context.Context, host *simulatedHost) error {
				return host.Fill(ctx, f.versions[0].id, f.versions[0].Hashes[:saleChunkCount/4], FillSpare)
			})
		}},
		{"start-in-ahead", smallVersionsPerHost * *simulatedHostCount, func(f *simulatedFleet, healthy []*simulatedHost) []time.Duration {
			return f.measureWhileStoring(healthy, func(ctx context.Context, host *simulatedHost) error {
				started := f.versions[saleVersionCount+host.index]
				return host.Subscribe(ctx, started.id, started.Hashes[:smallChunkCount/2], chunk.AccessPrivate, func(int, []byte) {})
			})
		}},
	}
	fleets := []struct {
		name      string
		hasJitter bool
		faults    []machineFault
	}{
		{"healthy", false, nil},
		{"pausing", false, []machineFault{startPauses}},
		{"slow", false, []machineFault{slowDownTenfold}},
		{"mixed", false, []machineFault{startPauses, slowDownTenfold, startPauses, dropPackets}},
		{"jitter", true, nil},
		{"all", true, []machineFault{startPauses, slowDownTenfold, startPauses, dropPackets}},
	}
	for _, load := range loads {
		for _, fleet := range fleets {
			t.Run(load.name+"/"+fleet.name, func(t *testing.T) {
				chunkCounts := slices.Concat(slices.Repeat([]int{saleChunkCount}, saleVersionCount), slices.Repeat([]int{smallChunkCount}, load.smallVersionCount))
				config := simulationConfig{
					seed: *simulationSeed, hostCount: *simulatedHostCount, cellSize: *simulatedCellSize, chunkCounts: chunkCounts,
					areStoresRestarted: load.name == "restarted" || load.name == "growth", isGrowing: load.name == "growth",
				}
				simulateFleet(t, config, func(f *simulatedFleet) {
					for _, machine := range f.network.machines {
						if fleet.hasJitter {
							machine.injectFault(startJitter)
						}
					}
					f.printRow(load.name+"/"+fleet.name, load.run(f, f.injectFaults(fleet.faults...)))
				})
			})
		}
	}
}

func (f *simulatedFleet) fillAll(measured []*simulatedHost, priority Priority) []time.Duration {
	return f.measureReads(measured, func(ctx context.Context, host *simulatedHost) error {
		filled := f.versions[host.index%min(len(f.versions), saleVersionCount)]
		return host.Fill(ctx, filled.id, filled.Hashes, priority)
	})
}

func (f *simulatedFleet) runFaultChains(measured []*simulatedHost) []time.Duration {
	return f.measureReads(measured, func(ctx context.Context, host *simulatedHost) error {
		return host.faultInSeries(ctx, f.versions[host.index%min(len(f.versions), saleVersionCount)], chainFaultCount)
	})
}

// storeSmallVersions stores each on one host.
func (f *simulatedFleet) storeSmallVersions(measured []*simulatedHost) []time.Duration {
	return f.measureReads(measured, func(ctx context.Context, host *simulatedHost) error {
		return host.storeVersions(ctx, f.listSmallVersions(host))
	})
}

// measureWhileStoring runs read on every tenth host, while all store their small versions.
func (f *simulatedFleet) measureWhileStoring(measured []*simulatedHost, read func(ctx context.Context, host *simulatedHost) error) []time.Duration {
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { f.storeSmallVersions(measured) })
	time.Sleep(50 * time.Millisecond)
	return f.measureReads(measured, func(ctx context.Context, host *simulatedHost) error {
		if host.index%10 != 1 {
			return nil
		}
		return read(ctx, host)
	})
}

func (f *simulatedFleet) listSmallVersions(host *simulatedHost) (versions []version) {
	for index := saleVersionCount + host.index; index < len(f.versions); index += len(f.hosts) {
		versions = append(versions, f.versions[index])
	}
	return versions
}

func (h *simulatedHost) storeVersions(ctx context.Context, versions []version) error {
	for _, stored := range versions {
		if err := h.Fill(ctx, stored.id, stored.Hashes, fillAhead); err != nil {
			return err
		}
	}
	return nil
}

// printRow leaves out the hosts that read nothing.
func (f *simulatedFleet) printRow(name string, durations []time.Duration) {
	durations = slices.DeleteFunc(durations, func(duration time.Duration) bool { return duration == 0 })
	var silentCount, avoidedCount, receivedBytes int64
	var peerCounts []int
	for _, host := range f.hosts {
		silentCount += origintest.SumMetric(f.t, host.registry, silentPeersMetric)
		avoidedCount += origintest.SumMetric(f.t, host.registry, avoidedPeersMetric)
		receivedBytes += origintest.SumMetric(f.t, host.registry, "burst_chunk_received_bytes_total")
		peerCounts = append(peerCounts, host.countDialedAddresses())
	}
	slices.Sort(peerCounts)
	hostCount := int64(len(f.hosts))
	fmt.Printf("%-24s half %5d ms, 90%% %5d, last %5d; origin %.2fx; sent %.2fx of received; a host: %5d messages, %2d silences, %2d avoided, %d peers, at most %d\n",
		name, durations[len(durations)/2].Milliseconds(), durations[len(durations)*9/10].Milliseconds(), durations[len(durations)-1].Milliseconds(),
		f.getOriginRatio(), float64(f.network.byteCount.Load())/float64(receivedBytes), f.network.messageCount.Load()/hostCount, silentCount/hostCount, avoidedCount/hostCount, peerCounts[hostCount/2], peerCounts[hostCount-1])
}
