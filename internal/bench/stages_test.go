package bench

import (
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
)

func TestSummarizeStagesCoversOnlyTheRun(t *testing.T) {
	var nodes []api.Node
	var restores []prometheus.Observer
	for _, name := range []string{"fast", "slow"} {
		registry := prometheus.NewRegistry()
		stages := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: "burst_start_stage_seconds", Buckets: []float64{0.25, 1, 4}}, []string{"stage"})
		stages.WithLabelValues("manifest").Observe(1)
		stages.WithLabelValues("restore").Observe(100)
		server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		t.Cleanup(server.Close)
		nodes, restores = append(nodes, api.Node{Name: name, URL: server.URL}), append(restores, stages.WithLabelValues("restore"))
	}
	scraper := newScraper(nodes)
	scraper.httpClient.Timeout = 0
	scraper.scrapeAll(t.Context(), stagesQuery)
	for range 3 {
		restores[0].Observe(0.125)
	}
	scraper.scrapeAll(t.Context(), metricsQuery)
	restores[1].Observe(2)
	scraper.scrapeAll(t.Context(), stagesQuery)

	require.Equal(t, []report.Stage{{
		Name: "host restore", Count: 4, MeanMs: 593.75, P50BoundMs: 250, P99BoundMs: 4000, SlowestNode: "slow", SlowestNodeMeanMs: 2000,
	}}, scraper.summarizeStages())
}
