package replication_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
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

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(share*float64(len(latencies)-1))].Seconds()*1e3, name)
	}
}

// applyInvocationStep makes the reads and writes of a ledger with two buckets of results.
func applyInvocationStep(state kv.ReadWriter, command []byte) {
	id, value := fmt.Appendf(nil, "function/%x", command[6:requestHeaderSize]), command[requestHeaderSize:]
	makeKey := func(prefix string) []byte { return append([]byte(prefix), id...) }
	const closedBucket, openBucket = "r\x00\x00\x00\x00\x00\x00\x00\x00", "r\x00\x00\x00\x00\x00\x00\x00\x01"
	if command[4] == operationAccept {
		state.Get(makeKey(openBucket))
		state.Get(makeKey(closedBucket))
		state.Set(makeKey("e"), value[:100])
		state.Set(makeKey("u"), value)
		return
	}
	state.Set(makeKey(openBucket), value)
	state.Set(fmt.Appendf(nil, "%s\x00\x00%x", openBucket, command[6:requestHeaderSize]), value[:40])
	state.Set([]byte("m"), id)
	state.Delete(makeKey("e"))
	state.Delete(makeKey("u"))
}

// proposeAtRate submits b.N commands of 300 bytes, open loop, and returns their latencies. Half of them accept
// an invocation, and the others complete one that was accepted 50 ms before.
func proposeAtRate(b *testing.B, groups []*replication.Group, rate int) []time.Duration {
	latencies := make([]time.Duration, b.N)
	command := make([]byte, requestHeaderSize+300)
	var unfinished sync.WaitGroup
	startTime := time.Now()
	for i := range b.N {
		time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		_, _ = rand.Read(command[requestHeaderSize:][:100])
		invocation := uint64(i / 2)
		if command[4] = operationAccept; i%2 == 1 {
			command[4], invocation = operationComplete, invocation-uint64(rate/40)
		}
		id := xxhash.Sum64(binary.BigEndian.AppendUint64(nil, invocation))
		binary.BigEndian.PutUint64(command[6:], id)
		submitTime := time.Now()
		unfinished.Add(1)
		require.NoError(b, groups[id%uint64(len(groups))].SubmitBatch([][]byte{command}, func(_ []any, err error) {
			latencies[i] = time.Since(submitTime)
			assert.NoError(b, err)
			unfinished.Done()
		}))
	}
	unfinished.Wait()
	return latencies
}

// BenchmarkCommit measures the time from Submit to the result, and the CPU time of all three stores.
// Give the number of commands with -benchtime, as in 600000x.
func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct {
		rate             int
		hasLargeCommands bool
	}{{rate: 500}, {rate: 4000}, {rate: 4000, hasLargeCommands: true}, {rate: 20000}, {rate: 50000}, {rate: 200000}} {
		b.Run(fmt.Sprintf("rate=%d/large=%t", load.rate, load.hasLargeCommands), func(b *testing.B) {
			c := startBenchmarkCluster(b)
			var groups []*replication.Group
			for shard := range uint32(benchmarkShardCount) {
				group, _ := c.waitForGroup(shard + 1)
				groups = append(groups, group)
			}
			if b.N > 1 {
				time.Sleep(3 * time.Second) // The leaderships settle.
			}
			if load.hasLargeCommands {
				defer transporttest.Start(b, c.writeLargeCommands)()
			}
			cpuTime := replication.GetCPUTime(b)
			b.ResetTimer()
			reportLatencies(b, proposeAtRate(b, groups, load.rate))
			b.ReportMetric(float64((replication.GetCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

// BenchmarkIdle measures the CPU time of three idle stores for each second. Give -benchtime 10x.
func BenchmarkIdle(b *testing.B) {
	startBenchmarkCluster(b)
	time.Sleep(4 * time.Second) // The leaderships settle.
	cpuTime := replication.GetCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64((replication.GetCPUTime(b)-cpuTime).Microseconds())/float64(b.N), "cpu-us/op")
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
