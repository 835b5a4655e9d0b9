package gateway

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/membership"
)

// statusExportInterval is well below the minute for which the alerts wait.
const statusExportInterval = 15 * time.Second

// exportStatus collects the status apart from scrapes, so that a silent node cannot delay one.
func (g *Gateway) exportStatus(ctx context.Context, gauges *health.Gauges) {
	for membership.SleepWithJitter(ctx, statusExportInterval) {
		queryCtx, cancel := context.WithTimeout(ctx, inspectTimeout)
		collector := g.newStatusCollector()
		if status, err := collector.collectStatus(queryCtx); err == nil {
			gauges.SetStatus(status, collector.observation)
		} else {
			gauges.SetUnreachable()
		}
		cancel()
	}
}
