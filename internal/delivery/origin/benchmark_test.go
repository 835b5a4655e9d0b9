package origin_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// BenchmarkParallelUploads uploads versions of the size of a small Python function, 320 at a time from 32
// hosts, to three stores in this process. Use -benchtime 640x.
func BenchmarkParallelUploads(b *testing.B) {
	const hostCount, parallelCount, sharedChunkCount, newChunkCount, chunkSize = 32, 320, 4400, 500, 12 << 10
	for _, linkMbit := range []int64{0, 1000} {
		b.Run(fmt.Sprintf("link_mbit=%d", linkMbit), func(b *testing.B) {
			cluster := origintest.StartCluster(b, origintest.Config{})
			cluster.RestartWithLinkRate(linkMbit * 1e6)
			shared := chunktest.GenerateSet(0, sharedChunkCount, chunkSize)
			cluster.Upload(shared)
			hosts := make([]*transport.Endpoint, hostCount)
			for index := range hosts {
				hosts[index] = transporttest.NewEndpoint(b, fmt.Sprintf("host-%d", index), transporttest.WithLinkRate(linkMbit*1e6))
			}
			versions := make([]chunktest.Set, b.N)
			for index := range versions {
				versions[index] = chunktest.GenerateSet(uint64(index+1), newChunkCount, chunkSize)
			}
			runtime.GC()
			stopSampling := reportPeakUsage(b)
			b.ResetTimer()
			var uploads errgroup.Group
			uploads.SetLimit(parallelCount)
			for index, version := range versions {
				uploads.Go(func() error {
					_, err := origintest.UploadSets(b.Context(), origin.NewUploader(hosts[index%hostCount], cluster), shared, version)
					return err
				})
			}
			require.NoError(b, uploads.Wait())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "versions/s")
			stopSampling()
		})
	}
}

// reportPeakUsage samples the goroutine count and the growth of the live heap until stop is called.
func reportPeakUsage(b *testing.B) (stop func()) {
	var isStopped atomic.Bool
	var sampler errgroup.Group
	sampler.Go(func() error {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		initialBytes := samples[0].Value.Uint64()
		peakBytes, goroutineCount := initialBytes, 0
		for ; !isStopped.Load(); time.Sleep(100 * time.Millisecond) {
			metrics.Read(samples)
			peakBytes, goroutineCount = max(peakBytes, samples[0].Value.Uint64()), max(goroutineCount, runtime.NumGoroutine())
		}
		b.ReportMetric(float64(goroutineCount), "peak-goroutines")
		b.ReportMetric(float64(peakBytes-initialBytes)/1e6, "peak-heap-MB")
		return nil
	})
	return func() {
		isStopped.Store(true)
		require.NoError(b, sampler.Wait())
	}
}
