package swarm

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// heapChunkBytes is the stored size of a typical chunk of an object heap.
const heapChunkBytes = 5000

func fillCache(ctx context.Context, host *testHost, deployed version) error {
	return host.Fill(ctx, deployed.id, deployed.Hashes, FillNow)
}

// BenchmarkFill reports the processor time of all nodes for each megabyte that a host receives.
func BenchmarkFill(b *testing.B) {
	const megabytes = 60
	cases := []struct {
		name                   string
		hostCount, readerCount int
		areOwnersFilled        bool
	}{
		{"from the stores", 1, 1, false},
		{"from owners", *benchmarkHostCount, 1, true},
		{"through owners", *benchmarkHostCount, 4, false},
	}
	for _, each := range cases {
		b.Run(each.name, func(b *testing.B) {
			f := startFleet(b, fleetConfig{hostCount: each.hostCount, linkBitsPerSecond: *benchmarkLinkMbit * 1e6})
			f.runReads(f.hosts, f.deploy(0, 1024, 100), fillCache) // opens the connections
			var elapsed, cpuTime time.Duration
			var messageCount int64
			for round := uint64(1); b.Loop(); round++ {
				deployed := f.deploy(round, megabytes*1e6/heapChunkBytes, heapChunkBytes)
				if each.areOwnersFilled {
					f.fillOwners(deployed)
					time.Sleep(time.Second) // lets the owners write their caches
				}
				messageCount -= f.getMetric(f.hosts[0], "burst_chunk_received_messages_total")
				startTime, startCPU := time.Now(), getCPUTime()
				f.runReads(f.hosts[:each.readerCount], deployed, fillCache)
				elapsed, cpuTime = elapsed+time.Since(startTime), cpuTime+getCPUTime()-startCPU
				messageCount += f.getMetric(f.hosts[0], "burst_chunk_received_messages_total")
			}
			b.ReportMetric(float64(b.N*megabytes)*1e3/float64(messageCount), "kB/message")
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(b.N*megabytes)/elapsed.Seconds(), "MB/s")
			b.ReportMetric(cpuTime.Seconds()*1e3/float64(b.N*megabytes*each.readerCount), "cpu-ms/MB")
		})
	}
}

// BenchmarkSerialFault alternates batches of faults on another host's chunks with exchanges of the same
// size over plain TCP. Both pause between requests, as a handler does. Run it with -benchtime 1x.
func BenchmarkSerialFault(b *testing.B) {
	const batchCount, batchSize = 10, 200
	f := startFleet(b, fleetConfig{hostCount: 2})
	deployed := f.deploy(1, 3*batchCount*batchSize, heapChunkBytes)
	f.runReads(f.hosts[1:], deployed, fillCache)
	require.NoError(b, f.hosts[0].Cache().Clear())
	time.Sleep(time.Second) // lets the owner write its cache
	nextIndex := 0
	operations := map[string]func(){"tcp": startTCPProbe(b), "fault": func() {
		for f.hosts[0].isOwner(deployed.Hashes[nextIndex]) {
			nextIndex++
		}
		_, err := f.hosts[0].Source(deployed.id).Get(b.Context(), deployed.Hashes[nextIndex])
		require.NoError(b, err)
		nextIndex++
	}, "idle": func() {}}
	microseconds, cpuTimes := map[string][]float64{}, map[string]time.Duration{}
	for range batchCount {
		for name, run := range operations {
			startCPU := getCPUTime()
			for range batchSize {
				time.Sleep(time.Millisecond)
				startTime := time.Now()
				run()
				microseconds[name] = append(microseconds[name], time.Since(startTime).Seconds()*1e6)
			}
			cpuTimes[name] += getCPUTime() - startCPU
		}
	}
	b.ReportMetric(0, "ns/op")
	for _, name := range []string{"fault", "tcp"} {
		b.ReportMetric(getQuantile(microseconds[name], 0.5), name+"-p50-us")
		b.ReportMetric((cpuTimes[name]-cpuTimes["idle"]).Seconds()*1e6/(batchCount*batchSize), name+"-cpu-us")
	}
}

// BenchmarkLinkQueue fills a capped link with bulk chunks for about two seconds, and times a control call
// across it. The exchange does not know the link's rate. Run it with -benchtime 1x.
func BenchmarkLinkQueue(b *testing.B) {
	bytesPerSecond := int(*benchmarkLinkMbit * 1e6 / 8)
	b.Run("many senders", func(b *testing.B) {
		f := startFleet(b, fleetConfig{hostCount: *benchmarkHostCount})
		reader := f.hosts[0]
		f.config.linkBitsPerSecond = *benchmarkLinkMbit * 1e6
		f.restartWithStores(reader, f.origin)
		f.runReads(f.hosts, f.deploy(0, 1024, 100), fillCache)
		deployed := f.deploy(1, 2*bytesPerSecond/heapChunkBytes, heapChunkBytes)
		f.fillOwners(deployed)
		// Hosts do not serve this call, but their refusal crosses the link too.
		client := wire.NewOriginClient(f.origin.Client.Conn(reader.endpoint.Address(), transport.ClassControl))
		measureLinkQueue(b, deployed.StoredBytes*int64(len(f.hosts)-1)/int64(len(f.hosts)), func() error {
			if _, err := client.GetReplicationStatus(b.Context(), &wire.Empty{}); status.Code(err) != codes.Unimplemented {
				return err
			}
			return nil
		}, func() { f.runReads(f.hosts[:1], deployed, fillCache) })
	})
	b.Run("many readers", func(b *testing.B) {
		f := startFleet(b, fleetConfig{hostCount: *benchmarkHostCount})
		deployed := f.deploy(1, len(f.origin.Nodes)*2*bytesPerSecond/heapChunkBytes, heapChunkBytes)
		f.origin.RestartWithLinkRate(*benchmarkLinkMbit * 1e6)
		f.runReads(f.hosts, f.deploy(0, 1024, 100), fillCache)
		client := wire.NewOriginClient(f.origin.Client.Conn(f.origin.Stores()[0].Address, transport.ClassControl))
		measureLinkQueue(b, deployed.StoredBytes/int64(len(f.origin.Nodes)), func() error {
			_, err := client.GetReplicationStatus(b.Context(), &wire.Empty{})
			return err
		}, func() { f.fillOwners(deployed) })
	})
}

func measureLinkQueue(b *testing.B, byteCount int64, call func() error, transfer func()) {
	require.NoError(b, call())
	ctx, cancel := context.WithCancel(b.Context())
	var milliseconds []float64
	var probing errgroup.Group
	probing.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			startTime := time.Now()
			if err := call(); err != nil {
				return err
			}
			milliseconds = append(milliseconds, time.Since(startTime).Seconds()*1e3)
		}
		return nil
	})
	startTime := time.Now()
	transfer()
	b.ReportMetric(float64(byteCount)*8/time.Since(startTime).Seconds()/1e6, "Mbit/s")
	cancel()
	require.NoError(b, probing.Wait())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(getQuantile(milliseconds, 0.5), "call-p50-ms")
	b.ReportMetric(getQuantile(milliseconds, 0.99), "call-p99-ms")
}

// BenchmarkReadsDuringFill times one host's faults and working sets while it fills its cache with another
// version. Run it with -benchtime 1x, and with -cpu 2 to saturate the processors.
func BenchmarkReadsDuringFill(b *testing.B) {
	const workingSetCount = 200
	f := startFleet(b, fleetConfig{hostCount: *benchmarkHostCount, linkBitsPerSecond: *benchmarkLinkMbit * 1e6})
	f.runReads(f.hosts, f.deploy(0, 1024, 100), fillCache)
	filled, read, host := f.deploy(1, 40_000, heapChunkBytes), f.deploy(2, 20_000, heapChunkBytes), f.hosts[0]
	for _, deployed := range []version{filled, read} {
		f.fillOwners(deployed)
	}
	time.Sleep(time.Second) // lets the owners write their caches
	var faultTimes, workingSetTimes []float64
	measure := func(milliseconds *[]float64, run func() error) {
		startTime := time.Now()
		require.NoError(b, run())
		*milliseconds = append(*milliseconds, time.Since(startTime).Seconds()*1e3)
	}
	fillResult, startTime := make(chan error, 1), time.Now()
	go func() { fillResult <- host.Fill(b.Context(), filled.id, filled.Hashes, FillNow) }()
	for hashes := range slices.Chunk(slices.DeleteFunc(read.Hashes, host.HasChunk), workingSetCount+20) {
		if len(fillResult) > 0 || len(hashes) < workingSetCount {
			break
		}
		measure(&workingSetTimes, func() error {
			return host.Subscribe(b.Context(), read.id, hashes[:workingSetCount], chunk.AccessBlocking, func(int, []byte) {})
		})
		for _, hash := range hashes[workingSetCount:] {
			time.Sleep(time.Millisecond)
			measure(&faultTimes, func() error { _, err := host.Source(read.id).Get(b.Context(), hash); return err })
		}
	}
	require.NoError(b, <-fillResult)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(filled.StoredBytes)/1e6/time.Since(startTime).Seconds(), "fill-MB/s")
	b.ReportMetric(getQuantile(faultTimes, 0.5), "fault-p50-ms")
	b.ReportMetric(getQuantile(faultTimes, 0.99), "fault-p99-ms")
	b.ReportMetric(getQuantile(workingSetTimes, 0.5), "1MB-p50-ms")
}

// startTCPProbe returns a function that sends a small request and reads a reply of the size of a chunk.
func startTCPProbe(b *testing.B) func() {
	const requestBytes = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
	server, err := listener.Accept()
	require.NoError(b, err)
	go func() {
		defer server.Close()
		for buffer := make([]byte, heapChunkBytes); ; {
			if _, err := io.ReadFull(server, buffer[:requestBytes]); err != nil {
				return
			}
			_, _ = server.Write(buffer) // The next read fails too.
		}
	}()
	buffer := make([]byte, heapChunkBytes)
	return func() {
		_, err := client.Write(buffer[:requestBytes])
		require.NoError(b, err)
		_, err = io.ReadFull(client, buffer)
		require.NoError(b, err)
	}
}
