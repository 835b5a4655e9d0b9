package replication_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const benchmarkShardCount = 12

// startBenchmarkCluster starts three stores with the default settings, real disks and 1 Gbit/s links.
func startBenchmarkCluster(b *testing.B) *testCluster {
	directory := b.TempDir()
	config := replicationtest.Config{ShardCount: benchmarkShardCount, EndpointOptions: []transporttest.Option{transporttest.WithLinkRate(1e9)}}
	return startCluster(b, config, func(store *replicationtest.Store) {
		store.Config.FileSystem, store.Config.DataDirectory = vfs.Default, filepath.Join(directory, store.Name)
		store.Config.FailureTimeout, store.Config.DropFrame = 0, nil
		if !testing.Verbose() {
			store.Config.Logger = slog.New(slog.DiscardHandler)
		}
	})
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(share*float64(len(latencies)-1))].Seconds()*1e3, name)
	}
}

// proposeAtRate submits b.N commands of 300 bytes, open loop, and returns their latencies. Each command
// looks up a new key and writes two.
func proposeAtRate(b *testing.B, groups []*replication.Group, rate int) []time.Duration {
	latencies := make([]time.Duration, b.N)
	value := make([]byte, 300)
	type submission struct {
		index    int
		time     time.Time
		proposal *replication.Proposal
	}
	// A group answers in order, so one goroutine can wait for all of its commands.
	var waiters sync.WaitGroup
	queues := make([]chan submission, len(groups))
	for i := range queues {
		queues[i] = make(chan submission, b.N/len(groups)+1)
		waiters.Go(func() {
			for next := range queues[i] {
				if _, err := next.proposal.Wait(b.Context()); !assert.NoError(b, err) {
					return
				}
				latencies[next.index] = time.Since(next.time)
			}
		})
	}
	startTime := time.Now()
	for i := range b.N {
		time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		queues[i%len(groups)] <- submission{i, time.Now(), groups[i%len(groups)].Submit(makeRequest(0, operationWrite, byte(i), value))}
	}
	for _, queue := range queues {
		close(queue)
	}
	waiters.Wait()
	return latencies
}

// BenchmarkCommit measures the time from Submit to the result, and the CPU time of all three stores.
// Give the number of commands with -benchtime, as in 600000x.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		rate             int
		hasLargeCommands bool
	}{{rate: 500}, {rate: 4000}, {rate: 4000, hasLargeCommands: true}, {rate: 60000}, {rate: 200000}} {
		b.Run(fmt.Sprintf("rate=%d/large=%t", load.rate, load.hasLargeCommands), func(b *testing.B) {
			c := startBenchmarkCluster(b)
			var groups []*replication.Group
			for shard := range uint32(benchmarkShardCount) {
				group, _ := c.waitForGroup(shard + 1)
				groups = append(groups, group)
			}
			if b.N > 1 {
				time.Sleep(3 * time.Second) // The spare log files are being written.
			}
			if load.hasLargeCommands {
				defer transporttest.Start(b, c.writeLargeCommands)()
			}
			cpuTime := getProcessCPUTime(b)
			b.ResetTimer()
			reportLatencies(b, proposeAtRate(b, groups, load.rate))
			b.ReportMetric(float64((getProcessCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

// writeLargeCommands keeps one 6 MB command in flight in the catalog group.
func (c *testCluster) writeLargeCommands(ctx context.Context) error {
	group, _ := c.waitForGroup(0)
	value := make([]byte, 6<<20)
	_, _ = rand.Read(value)
	for key := byte(0); ; key++ {
		if _, err := group.Propose(ctx, makeRequest(0, operationWrite, key, value)); err != nil {
			return err
		}
	}
}

// BenchmarkFailover measures the time from a store's failure until a client has written to every group.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"exit", "silence"} {
		b.Run(fault, func(b *testing.B) {
			c := startBenchmarkCluster(b)
			var latencies []time.Duration
			for index := 0; b.Loop(); index = (index + 1) % 3 {
				c.WaitForStatus("the leaders are balanced", func(status *wire.StoreClusterStatus) bool {
					return status.FullyReplicated && status.Stores[index].LeaderCount >= benchmarkShardCount/3
				})
				startTime := time.Now()
				if fault == "exit" {
					c.Store(index).Endpoint.Close()
				} else {
					c.SetIsolated(index, true)
				}
				var writers sync.WaitGroup
				for groupID := range uint32(benchmarkShardCount + 1) {
					writers.Go(func() {
						_, err := c.execute(testTimeout, groupID, operationWrite, 0, savedValue)
						assert.NoError(b, err)
					})
				}
				writers.Wait()
				latencies = append(latencies, time.Since(startTime))
				c.Kill(index)
				c.Restart(index)
			}
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkCommitBesideWatchers commits 2,000 commands a second while as many hosts watch the leaders.
// Give at least -benchtime 24000x, which covers two repetitions of each store's announcement.
func BenchmarkCommitBesideWatchers(b *testing.B) {
	const watcherCount, rate = 2000, 2000
	if b.N == 1 {
		return
	}
	c := startBenchmarkCluster(b)
	for index := range watcherCount {
		routes, err := router.New(router.Config{Endpoint: transporttest.NewEndpoint(b, fmt.Sprint("host-", index)), Seeds: c.Addresses(), IsDeferrable: true})
		require.NoError(b, err)
		transporttest.Start(b, routes.Run)
		require.NoError(b, routes.WaitReady(b.Context()))
	}
	// A restart changes every store's announcement, which aligns the streams.
	c.Kill(0)
	c.Restart(0)
	time.Sleep(12 * time.Second)
	var groups []*replication.Group
	for shard := range uint32(benchmarkShardCount) {
		group, _ := c.waitForGroup(shard + 1)
		groups = append(groups, group)
	}
	b.ResetTimer()
	latencies := proposeAtRate(b, groups, rate)
	reportLatencies(b, latencies)
	lateIndex, _ := slices.BinarySearch(latencies, 40*time.Millisecond)
	b.ReportMetric(100*float64(len(latencies)-lateIndex)/float64(len(latencies)), "%over-40-ms")
}
