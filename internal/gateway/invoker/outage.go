package invoker

import (
	"context"
	"time"
)

// During a shard's outage every submit ends in a refusal, and the later that is sent, the more
// likely a delay in the network takes it past the promised 50 ms. So once a submit has timed out,
// the gateway probes the shard with a read, and refuses early for as long as that read is unanswered.
// The submits are still sent, so the first one that a new leader receives is accepted.
const (
	outageDecisionTimeout = 15 * time.Millisecond
	// probeTimeout bounds a probe. The next submit that times out starts another.
	probeTimeout = 10 * time.Second
)

// startProbe reads the request's invocation in the background, unless the shard has a probe already.
func (i *Invoker) startProbe(shard uint32, request Request) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	if _, isRunning := i.probes.LoadOrStore(shard, ctx); isRunning {
		cancel()
		return
	}
	go func() {
		defer i.probes.Delete(shard)
		defer cancel()
		_, _ = i.readState(ctx, request.Function, request.ID, time.Now()) // any end of the read ends the probe
	}()
}

// refuseEarlyInOutage calls refuse after timeout if the shard's probe is unanswered both now and then.
func (i *Invoker) refuseEarlyInOutage(shard uint32, timeout time.Duration, refuse func()) (stop func() bool) {
	probe, isRunning := i.probes.Load(shard)
	if !isRunning {
		return func() bool { return false }
	}
	return time.AfterFunc(timeout, func() {
		if probe.(context.Context).Err() == nil {
			refuse()
		}
	}).Stop
}
