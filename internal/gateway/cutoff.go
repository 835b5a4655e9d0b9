package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/peerhealth"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	cutOffTickInterval = 50 * time.Millisecond
	// minCutOffTimeout outlasts an election. The timeout grows up to maxCutOffTimeout on a cluster that is often slow.
	minCutOffTimeout, maxCutOffTimeout = 250 * time.Millisecond, 2500 * time.Millisecond
)

var errCutOff = errors.New("no leader of a shard answers this gateway")

// cutOffDetector finds that the gateway can serve no invocation, long before its lease lapses. One answer of any shard's leader
// refutes that, and an overloaded cluster sends many, so an overload takes no gateway out of its load balancer. Time is counted in
// ticks, so the gateway's own pauses are no silence.
type cutOffDetector struct {
	// listLeaders returns the addresses of the stores that claim a shard. Those in a minority give theirs up after their failure timeout.
	listLeaders func() []string
	// hasReplied reports whether a store has replied to an invocation since the last call for its address.
	hasReplied func(address string) bool
	ping       func(ctx context.Context, address string) error
	isCutOff   atomic.Bool
}

func pingStore(endpoint *transport.Endpoint) func(context.Context, string) error {
	return func(ctx context.Context, address string) error {
		_, err := wire.NewStoreRoutingClient(endpoint.Conn(address, transport.ClassControl)).Ping(ctx, &wire.Empty{})
		return err
	}
}

// run pings the leaders in each tick that has had no answer, each with one ping at a time.
func (d *cutOffDetector) run(ctx context.Context) {
	var pings sync.WaitGroup
	defer pings.Wait()
	var pingedAddresses sync.Map
	var hasPingAnswer atomic.Bool
	detector := peerhealth.Detector{MinTimeout: minCutOffTimeout, MaxTimeout: maxCutOffTimeout}
	ticker := time.NewTicker(cutOffTickInterval)
	defer ticker.Stop()
	for tickTime := time.Now(); ; tickTime = tickTime.Add(cutOffTickInterval) {
		leaders, hasAnswer := d.listLeaders(), hasPingAnswer.Swap(false)
		for _, address := range leaders {
			hasAnswer = d.hasReplied(address) || hasAnswer
		}
		if hasAnswer {
			detector.ObserveMessage(tickTime)
			leaders = nil
		}
		detector.ExpectMessage(tickTime)
		d.isCutOff.Store(detector.IsSuspected(tickTime))
		for _, address := range leaders {
			if _, isPinged := pingedAddresses.LoadOrStore(address, true); !isPinged {
				pings.Go(func() {
					defer pingedAddresses.Delete(address)
					ctx, cancel := context.WithTimeout(ctx, maxCutOffTimeout)
					defer cancel()
					if d.ping(ctx, address) == nil {
						hasPingAnswer.Store(true)
					}
				})
			}
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (d *cutOffDetector) checkReady() error {
	if d.isCutOff.Load() {
		return errCutOff
	}
	return nil
}
