package gateway

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A gateway pings one shard leader in each probeInterval. A probe is late if its answer follows its due time by more than lateProbeDelay.
	probeInterval  = 100 * time.Millisecond
	lateProbeDelay = 25 * time.Millisecond
	// A gateway is slow if minLateProbeCount of its last probeWindow probes were late, and most others have 1/slowGatewayFactor as many at most.
	probeWindow, minLateProbeCount = 150, 15
	slowGatewayFactor              = 8
	// Late probes are forgotten after a run of timely ones that their recent share gives a chance below recoveryChance, and that has
	// minLateProbeCount at least. Fewer than minSampleCount tell no share, and only leave the window.
	recoveryChance, minSampleCount = 5e-5, 10
	comparisonInterval             = time.Second

	metricLateProbes = "burst_gateway_late_probes"
	metricSlow       = "burst_gateway_slow"
)

var errSlowGateway = errors.New("this gateway reaches the stores much later than the other gateways do, because it lacks CPU time or loses packets")

// latenessDetector finds that the gateway would miss decision deadlines which its peers meet. It measures probes and not requests, so
// it still knows when to return once its load balancer has left it. Slow stores delay the probes of all gateways alike, and at
// least half of the gateways always pass. See journal/slow-gateways.md.
type latenessDetector struct {
	// cutOff supplies the leaders and the ping. Its verdict is no lateness.
	cutOff *cutOffDetector
	// readPeerCounts returns the late probes of each other gateway, or probeWindow for one that does not answer.
	readPeerCounts func(context.Context) []int
	// lateCount decides on this gateway, and a recovery resets it. Its peers read windowLateCount, which no recovery resets, because
	// the gateways do not all recover from one slow store at the same time.
	lateCount, windowLateCount atomic.Int64
	isOutranked                atomic.Bool
}

// lateProbes has the indexes of the late probes that still count, in order.
type lateProbes []int

func (l lateProbes) advanceWindow(index int, isLate bool) lateProbes {
	if isLate {
		l = append(l, index)
	}
	if len(l) > 0 && l[0] <= index-probeWindow {
		l = l[1:]
	}
	return l
}

func (l lateProbes) recordProbe(index int, isLate bool) lateProbes {
	l = l.advanceWindow(index, isLate)
	if recent := l[max(0, len(l)-minLateProbeCount):]; len(recent) >= minSampleCount {
		newest := recent[len(recent)-1]
		lateShare, timelyCount := float64(len(recent)-1)/float64(newest-recent[0]), index-newest
		if timelyCount >= minLateProbeCount && math.Pow(1-lateShare, float64(timelyCount)) < recoveryChance {
			return nil
		}
	}
	return l
}

func (d *latenessDetector) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricLateProbes, Help: "Round trips to a store, of the last 150, that took over 25 ms."},
		func() float64 { return float64(d.windowLateCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricSlow, Help: "1 while the gateway fails its health check for being much later than the others."},
		func() float64 {
			if d.checkReady() != nil {
				return 1
			}
			return 0
		})
}

func (d *latenessDetector) isLate() bool { return d.lateCount.Load() >= minLateProbeCount }

func (d *latenessDetector) checkReady() error {
	if d.isOutranked.Load() && d.isLate() {
		return errSlowGateway
	}
	return nil
}

func (d *latenessDetector) run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { d.sendProbes(ctx) })
	for clock.Sleep(ctx, comparisonInterval) {
		d.isOutranked.Store(d.isLate() && d.hasTimelyMajority(ctx))
	}
}

// sendProbes counts one pause as one late probe, however long it is.
func (d *latenessDetector) sendProbes(ctx context.Context) {
	var history, window lateProbes
	for index, dueTime := 0, time.Now(); clock.Sleep(ctx, time.Until(dueTime)); index++ {
		if leaders := d.cutOff.listLeaders(); len(leaders) > 0 && d.cutOff.checkReady() == nil {
			pingCtx, cancel := context.WithDeadline(ctx, dueTime.Add(probeInterval))
			_ = d.cutOff.ping(pingCtx, leaders[index%len(leaders)]) // Only its duration counts.
			cancel()
			isLate := time.Since(dueTime) > lateProbeDelay
			history, window = history.recordProbe(index, isLate), window.advanceWindow(index, isLate)
		} else {
			history, window = nil, nil
		}
		d.windowLateCount.Store(int64(len(window)))
		d.lateCount.Store(int64(len(history)))
		if dueTime = dueTime.Add(probeInterval); time.Since(dueTime) > 0 {
			dueTime = time.Now()
		}
	}
}

func (d *latenessDetector) hasTimelyMajority(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, comparisonInterval)
	defer cancel()
	peerCounts, timelyCount := d.readPeerCounts(ctx), 0
	for _, lateCount := range peerCounts {
		if slowGatewayFactor*lateCount <= int(d.lateCount.Load()) {
			timelyCount++
		}
	}
	return 2*timelyCount > len(peerCounts)
}

// readLateProbeCounts leaves out the gateways that drain, which cannot take over any load.
func (g *Gateway) readLateProbeCounts(ctx context.Context) (counts []int) {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, member := range g.Members.View().Gateways() {
		if member.Name == g.Endpoint.Name() || member.Draining {
			continue
		}
		queries.Go(func() {
			lateCount, request := probeWindow, &wire.MetricsRequest{Names: []string{metricLateProbes}}
			if response, err := wire.NewNodeClient(g.Endpoint.Conn(member.Address, transport.ClassControl)).GetMetrics(ctx, request); err == nil && len(response.Samples) == 1 {
				lateCount = int(response.Samples[0].Total)
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts = append(counts, lateCount)
		})
	}
	queries.Wait()
	return counts
}
