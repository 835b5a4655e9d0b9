package swarm

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	benchmarkHostCount = flag.Int("hosts", 24, "number of hosts in a benchmark")
	benchmarkCellSize  = flag.Int("cell-size", 64, "number of hosts in a benchmark's cell")
	benchmarkLinkMbit  = flag.Int64("link-mbit", 1000, "link rate of every node in a benchmark")
)

// typicalChunkBytes is the stored size of a chunk that compresses by 2.5x.
const typicalChunkBytes = chunk.Size * 2 / 5

// startBenchmarkFleet returns a fleet whose connections are open and whose caches are empty.
func startBenchmarkFleet(b *testing.B, shape tree.Shape, byteCount, chunkBytes int) (*fleet, version) {
	bitsPerSecond := *benchmarkLinkMbit * 1e6
	f := startFleet(b, fleetConfig{hostCount: *benchmarkHostCount, cellSize: *benchmarkCellSize, linkBitsPerSecond: bitsPerSecond, shape: shape})
	deployed := f.deploy(1, byteCount/chunkBytes, chunkBytes)
	f.origin.RestartWithLinkRate(bitsPerSecond)
	f.origin.WaitFullyReplicated()
	f.runReads(f.hosts, version{id: chunk.Hash{}, Set: chunktest.Set{Hashes: deployed.Hashes[:4], Stored: deployed.Stored[:4]}}, subscribeAll)
	for _, host := range f.hosts {
		host.connectNeighbors()
	}
	return f, deployed
}

// resetCaches empties the caches and lets the congestion estimates of the previous run decay.
func (f *fleet) resetCaches() {
	for _, host := range f.hosts {
		require.NoError(f.t, host.Cache().Clear())
	}
	time.Sleep(time.Second)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func discardAll(ctx context.Context, host *testHost, deployed version) error {
	return host.Subscribe(ctx, deployed.id, deployed.Hashes, chunk.AccessShared, func(int, []byte) {})
}

// runBroadcast reports the median and the worst time until the last host has the last chunk. The lower
// bound for k chunks and n hosts is k + ceil(log2(n+1)) - 1 chunk times.
func runBroadcast(b *testing.B, shape tree.Shape, megabytes, chunkBytes int, getReader func(*fleet) reader) {
	f, deployed := startBenchmarkFleet(b, shape, megabytes*1e6, chunkBytes)
	var milliseconds []float64
	var cpuTime time.Duration
	for b.Loop() {
		f.resetCaches()
		startTime, startCPU := time.Now(), getCPUTime()
		f.runReads(f.hosts, deployed, getReader(f))
		milliseconds = append(milliseconds, time.Since(startTime).Seconds()*1e3)
		cpuTime += getCPUTime() - startCPU
	}
	stepCount := float64(len(deployed.Hashes)) + math.Ceil(math.Log2(float64(len(f.hosts)+1))) - 1
	bound := stepCount * float64(chunkBytes) * 8 / float64(*benchmarkLinkMbit*1e3)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(getQuantile(milliseconds, 0.5), "median-ms")
	b.ReportMetric(getQuantile(milliseconds, 1), "worst-ms")
	b.ReportMetric(getQuantile(milliseconds, 0.5)/bound, "x-bound")
	b.ReportMetric(float64(f.origin.GetReadBytes(deployed.id))/float64(deployed.StoredBytes)/float64(b.N), "x-origin")
	var busiestBytes, servedBytes, missedProbeCount int64
	for _, host := range f.hosts {
		busiestBytes = max(busiestBytes, f.getMetric(host, servedBytesMetric))
		servedBytes += f.getMetric(host, servedBytesMetric)
		missedProbeCount += f.getMetric(host, silentPeersMetric)
	}
	b.ReportMetric(float64(busiestBytes)/float64(deployed.StoredBytes)/float64(b.N), "x-busiest")
	b.ReportMetric(float64(servedBytes)/float64(deployed.StoredBytes)/float64(b.N), "x-served")
	b.ReportMetric(float64(missedProbeCount)/float64(b.N), "missed-probes")
	b.ReportMetric(cpuTime.Seconds()*1e3/float64(b.N*len(f.hosts)*megabytes), "cpu-ms/MB")
}

func getQuantile(values []float64, quantile float64) float64 {
	slices.Sort(values)
	return values[min(int(quantile*float64(len(values))), len(values)-1)]
}

func useTrees(*fleet) reader { return discardAll }

// useOriginOnly makes every host read every chunk from a store, outside the budget.
func useOriginOnly(f *fleet) reader {
	return func(ctx context.Context, host *testHost, deployed version) error {
		var group errgroup.Group
		group.SetLimit(16)
		for _, hash := range deployed.Hashes {
			group.Go(func() error {
				conn := host.endpoint.Conn(tree.RankStores(f.origin.Stores(), hash)[0].Address, transport.ClassFault)
				_, err := wire.NewOriginClient(conn).ReadReplica(ctx, &wire.HashList{Hashes: hash[:]})
				return err
			})
		}
		return group.Wait()
	}
}

func BenchmarkBroadcastSize(b *testing.B) {
	for _, megabytes := range []int{3, 24, 100} {
		b.Run(fmt.Sprintf("%dMB", megabytes), func(b *testing.B) { runBroadcast(b, tree.DefaultShape, megabytes, typicalChunkBytes, useTrees) })
	}
}

// BenchmarkBroadcastReaders has every host, or every third one, read a version.
func BenchmarkBroadcastReaders(b *testing.B) {
	for _, readerInterval := range []uint64{1, 3} {
		b.Run(fmt.Sprintf("readerInterval=%d", readerInterval), func(b *testing.B) {
			runBroadcast(b, tree.DefaultShape, 24, typicalChunkBytes, func(*fleet) reader {
				return func(ctx context.Context, host *testHost, deployed version) error {
					if host.member.Epoch%readerInterval != 0 {
						return nil
					}
					return discardAll(ctx, host, deployed)
				}
			})
		})
	}
}

func BenchmarkBroadcastShape(b *testing.B) {
	b.Run("origin-only", func(b *testing.B) { runBroadcast(b, tree.DefaultShape, 24, typicalChunkBytes, useOriginOnly) })
	for _, pair := range [][2]int{{16, 4}, {256, 4}, {1024, 4}} {
		b.Run(fmt.Sprintf("stripes=%d,fanout=%d", pair[0], pair[1]), func(b *testing.B) {
			runBroadcast(b, tree.Shape{StripeCount: pair[0], Fanout: pair[1]}, 24, typicalChunkBytes, useTrees)
		})
	}
}

func BenchmarkBroadcastChunkSize(b *testing.B) {
	for _, rawKibibytes := range []int{16, 64, 256, 1024} {
		b.Run(fmt.Sprintf("%dKiB", rawKibibytes), func(b *testing.B) { runBroadcast(b, tree.DefaultShape, 24, rawKibibytes<<10*2/5, useTrees) })
	}
}

// BenchmarkFault has 16 readers on each host fault one chunk every 40 ms from filled roots. In the
// failure cases the root of a stripe fails after a third of the run. Run it with -benchtime 1x.
func BenchmarkFault(b *testing.B) {
	failures := map[string]func(*testHost){
		"healthy": func(*testHost) {},
		"killed":  func(host *testHost) { host.endpoint.Close() },
		"silent":  func(host *testHost) { host.endpoint.SetIsolated(true) },
	}
	for _, name := range []string{"healthy", "killed", "silent"} {
		b.Run(name, func(b *testing.B) { runFaults(b, typicalChunkBytes, failures[name]) })
	}
}

// BenchmarkFaultChunkSize is the healthy case of BenchmarkFault at other chunk sizes.
func BenchmarkFaultChunkSize(b *testing.B) {
	for _, rawKibibytes := range []int{16, 64, 256} {
		b.Run(fmt.Sprintf("%dKiB", rawKibibytes), func(b *testing.B) { runFaults(b, rawKibibytes<<10*2/5, func(*testHost) {}) })
	}
}

// BenchmarkLoneSubscriber has one host of an idle fleet fetch a working set, as for a rarely invoked
// version, on either side of the limit for the direct route.
func BenchmarkLoneSubscriber(b *testing.B) {
	for _, chunkCount := range []int{maxDirectCount, maxDirectCount + 1} {
		b.Run(fmt.Sprintf("chunks=%d", chunkCount), func(b *testing.B) {
			f, deployed := startBenchmarkFleet(b, tree.DefaultShape, chunkCount*typicalChunkBytes, typicalChunkBytes)
			var milliseconds []float64
			for b.Loop() {
				f.resetCaches()
				startTime := time.Now()
				f.runReads(f.hosts[len(milliseconds)%len(f.hosts):][:1], deployed, discardAll)
				milliseconds = append(milliseconds, time.Since(startTime).Seconds()*1e3)
			}
			var servedBytes int64
			for _, host := range f.hosts {
				servedBytes += f.getMetric(host, servedBytesMetric)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(getQuantile(milliseconds, 0.5), "median-ms")
			b.ReportMetric(float64(servedBytes)/float64(deployed.StoredBytes)/float64(b.N), "x-served")
		})
	}
}

func runFaults(b *testing.B, chunkBytes int, fail func(*testHost)) {
	const readerCount, faultCount, faultInterval = 16, 50, 40 * time.Millisecond
	f, deployed := startBenchmarkFleet(b, tree.DefaultShape, 2300*chunkBytes, chunkBytes)
	f.fillOwners(deployed)
	time.Sleep(4 * time.Second) // lets the congestion estimates decay
	failedHost := f.findTopRoot(deployed.id)
	failedPlan := failedHost.fetcher.getTopology().plan
	var resultsMu sync.Mutex
	var all, affected []float64
	startCPU, failTime := getCPUTime(), time.Now().Add(faultCount*faultInterval/3)
	defer time.AfterFunc(time.Until(failTime), func() { fail(failedHost) }).Stop()
	var running sync.WaitGroup
	for _, host := range f.listHostsExcept(failedHost) {
		order := slices.DeleteFunc(rand.Perm(len(deployed.Hashes)), func(index int) bool { return host.HasChunk(deployed.Hashes[index]) })
		for indexes := range slices.Chunk(order[:readerCount*faultCount], faultCount) {
			running.Go(func() {
				for _, index := range indexes {
					time.Sleep(rand.N(2 * faultInterval))
					hash, startTime := deployed.Hashes[index], time.Now()
					if _, err := host.Source(deployed.id).Get(b.Context(), hash); err != nil {
						b.Error(err)
					}
					resultsMu.Lock()
					all = append(all, time.Since(startTime).Seconds()*1e3)
					if time.Now().After(failTime) && failedPlan.GetStripe(hash).Owner == failedHost.endpoint.Address() {
						affected = append(affected, all[len(all)-1])
					}
					resultsMu.Unlock()
				}
			})
		}
	}
	running.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((getCPUTime()-startCPU).Microseconds())/float64(len(all)), "cpu-us/fault")
	b.ReportMetric(getQuantile(all, 0.5), "p50-ms")
	b.ReportMetric(getQuantile(all, 0.99), "p99-ms")
	b.ReportMetric(getQuantile(affected, 0.99), "failed-stripe-p99-ms")
	b.ReportMetric(getQuantile(affected, 1), "failed-stripe-max-ms")
	b.ReportMetric(float64(f.origin.GetReadBytes(deployed.id))/float64(deployed.StoredBytes), "x-origin")
}
