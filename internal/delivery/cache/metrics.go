package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	evictedChunks, droppedChunks, writeErrors prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, cache *Cache) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_chunk_cache_bytes", Help: "Size of the chunk cache's files.",
	}, func() float64 { return float64(cache.SizeBytes()) })
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "burst_chunk_cache_capacity_bytes", Help: "Size limit of the chunk cache.",
	}).Set(float64(cache.config.CapacityBytes))
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "burst_chunk_cache_evicted_owned_bytes_total", Help: "Bytes of chunks that this host owned and had to evict, or was to store and had no room for.",
	}, func() float64 { return float64(cache.GetEvictedOwnedBytes()) })
	return metrics{
		evictedChunks: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_cache_evictions_total", Help: "Chunks evicted from the cache.",
		}),
		droppedChunks: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_cache_dropped_total", Help: "Chunks not cached because the disk was too slow or full.",
		}),
		writeErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_cache_write_errors_total", Help: "Failed writes to the cache's disk.",
		}),
	}
}
