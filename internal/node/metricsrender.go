package node

import (
	"bytes"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
)

// metricsRenderer encodes metrics for one request at a time, and waits for no client meanwhile.
type metricsRenderer struct {
	gatherer prometheus.Gatherer
	turn     *semaphore.Weighted
}

func newMetricsRenderer(gatherers ...prometheus.Gatherer) metricsRenderer {
	return metricsRenderer{prometheus.Gatherers(gatherers), semaphore.NewWeighted(1)}
}

type bufferedResponse struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (b *bufferedResponse) Write(data []byte) (int, error) { return b.body.Write(data) }

func (m metricsRenderer) serve(w http.ResponseWriter, r *http.Request) error {
	if err := m.turn.Acquire(r.Context(), 1); err != nil {
		return err
	}
	response := &bufferedResponse{ResponseWriter: w}
	promhttp.HandlerFor(m.gatherer, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(response, r)
	m.turn.Release(1)
	_, _ = w.Write(response.body.Bytes()) // fails only when the client has gone
	return nil
}
