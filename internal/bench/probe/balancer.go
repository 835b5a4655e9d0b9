package probe

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const healthCheckInterval, healthCheckTimeout = 50 * time.Millisecond, 250 * time.Millisecond

// failedGatewayTimeout ends a request to a gateway that has failed already, which may be the one that never answers.
const failedGatewayTimeout = time.Second

// gatewayHealth is shared by the connections to one gateway.
type gatewayHealth struct {
	// period is nil until the first health check, and ends with one that fails.
	period atomic.Pointer[context.Context]
}

func (h *gatewayHealth) hasFailed() bool {
	period := h.period.Load()
	return period != nil && (*period).Err() != nil
}

// BalanceByHealth makes the pool act as a load balancer until ctx ends, which also ends the open requests. A gateway that fails one check of /healthz loses its open
// requests, which end as after a transport error, and gets no new ones until it passes one. While all fail, all are used, for failedGatewayTimeout each.
func (p *Pool) BalanceByHealth(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, connection := range p.connections[:p.gatewayCount] {
		checks.Go(func() {
			defer connection.health.period.Store(nil)
			connection.transport = connection.transport.Clone() // A check must not wait for a free stream.
			defer connection.transport.CloseIdleConnections()
			for ctx.Err() == nil {
				period, end := context.WithCancel(ctx)
				connection.health.period.Store(&period)
				for connection.isHealthy(ctx) && Sleep(ctx, healthCheckInterval) {
				}
				for end(); Sleep(ctx, healthCheckInterval) && !connection.isHealthy(ctx); {
				}
			}
		})
	}
}

func (c connection) isHealthy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	response, err := c.getHealth(ctx)
	return err == nil && response.StatusCode == http.StatusOK
}

// selectConnection divides the routes of a failed gateway evenly among the others. The returned context also ends when the selected
// gateway fails.
func (p *Pool) selectConnection(ctx context.Context, route int) (connection, context.Context, func()) {
	selected := p.connections[route%len(p.connections)]
	if selected.health.hasFailed() {
		if healthy := p.listHealthyConnections(route); len(healthy) > 0 {
			selected = healthy[route/p.gatewayCount%len(healthy)]
		}
	}
	period := selected.health.period.Load()
	if period == nil {
		return selected, ctx, func() {}
	}
	if (*period).Err() != nil {
		ctx, cancel := context.WithTimeout(ctx, failedGatewayTimeout)
		return selected, ctx, cancel
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(*period, cancel)
	return selected, ctx, func() { stopWatching(); cancel() }
}

// listHealthyConnections returns one connection for each gateway that has not failed, from those that follow route.
func (p *Pool) listHealthyConnections(route int) (healthy []connection) {
	for offset := range p.gatewayCount {
		if connection := p.connections[(route+offset)%len(p.connections)]; !connection.health.hasFailed() {
			healthy = append(healthy, connection)
		}
	}
	return healthy
}

// ListHealthyGateways returns the gateways that get requests.
func (p *Pool) ListHealthyGateways() (gateways []string) {
	connections := p.listHealthyConnections(0)
	if len(connections) == 0 {
		connections = p.connections[:p.gatewayCount]
	}
	for _, connection := range connections {
		gateways = append(gateways, connection.gateway)
	}
	return gateways
}
