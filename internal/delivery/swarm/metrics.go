package swarm

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/delivery/exchange"
)

type metrics struct {
	servedBytes, peerBytes, originBytes, silentPeers, refusals prometheus.Counter
	forwardedFaults, replyMessages, avoidedPeers               prometheus.Counter
	faultSeconds                                               prometheus.Histogram
	// peerByteCount equals peerBytes, which cannot be read cheaply.
	peerByteCount atomic.Uint64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	receivedBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "burst_chunk_received_bytes_total", Help: "Verified chunk bytes that this host fetched, by source.",
	}, []string{"source"})
	return &metrics{
		peerBytes:   receivedBytes.WithLabelValues("peer"),
		originBytes: receivedBytes.WithLabelValues("origin"),
		servedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_served_bytes_total", Help: "Chunk bytes that this host sent to other hosts.",
		}),
		silentPeers: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_silent_peers_total", Help: "Times that a host or store missed a probe and was hedged past.",
		}),
		avoidedPeers: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_avoided_peers_total", Help: "Times that a late host lost to a hedge, and was passed over for a while.",
		}),
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_refused_requests_total", Help: "Requests of other hosts that this host refused because it reached no store.",
		}),
		replyMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_received_messages_total", Help: "Messages in which this host received replies to its chunk requests.",
		}),
		forwardedFaults: factory.NewCounter(prometheus.CounterOpts{
			Name: "burst_chunk_forwarded_faults_total", Help: "Faults of other hosts that this host passed on because it lacked the chunk.",
		}),
		faultSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "burst_chunk_fault_seconds", Help: "Time to fetch a faulted chunk that was not in the cache.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
}

func registerWindowGauge(registerer prometheus.Registerer, source string, client *exchange.Client) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_chunk_window_bytes", Help: "Bulk bytes that this host may have requested at once, by source.",
		ConstLabels: prometheus.Labels{"source": source},
	}, func() float64 { return float64(client.GetWindowBytes()) })
}

func (m *metrics) addReceivedBytes(isStore bool, byteCount int) {
	if isStore {
		m.originBytes.Add(float64(byteCount))
		return
	}
	m.peerBytes.Add(float64(byteCount))
	m.peerByteCount.Add(uint64(byteCount))
}

// GetPeerBytes returns the total of chunk bytes that this host has received from other hosts.
func (n *Node) GetPeerBytes() uint64 { return n.metrics.peerByteCount.Load() }
