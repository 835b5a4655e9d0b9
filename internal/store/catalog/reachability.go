package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// A host renews its lease over connections that it opens, but gets its runs over those that the stores open. One that
// accepts none would keep its invocations for ever, so the leader probes every host and scheduler, and revokes the lease of one that
// renews between two failed probes.
const (
	// maxProbeRate, in probes a second, makes a large fleet take longer for a round.
	maxProbeRate = 200
	// probeIntervalDivisor gives the part of a lease between two rounds, and before a probe tries the detours.
	probeIntervalDivisor = 5
)

// probeMembers runs until the term ends.
func (l *leader) probeMembers() {
	var probes sync.WaitGroup
	defer probes.Wait()
	var probedEpochs sync.Map
	limiter := rate.NewLimiter(maxProbeRate, 1)
	for clock.Sleep(l.termCtx, l.config.LeaseDuration/probeIntervalDivisor) {
		view := membership.NewView(l.state.listMembers())
		for _, member := range slices.Concat(view.Schedulers(), view.Hosts()) {
			if member.Address == l.config.Endpoint.Address() {
				continue
			}
			if limiter.Wait(l.termCtx) != nil {
				return
			}
			if _, isProbed := probedEpochs.LoadOrStore(member.Epoch, nil); !isProbed {
				probes.Go(func() {
					defer probedEpochs.Delete(member.Epoch)
					l.probeMember(member, view.ListRelays(member.Cell, l.config.Endpoint.Address(), member.Address))
				})
			}
		}
	}
}

func (l *leader) probeMember(member *wire.Member, relays []*wire.Member) {
	startTime := time.Now()
	isReachable := l.canConnect(l.termCtx, member.Address, relays)
	if l.termCtx.Err() == nil && l.leases.recordProbe(member, isReachable, startTime) {
		l.unreachableAddresses.Store(member.Address, nil)
		l.config.Logger.Warn("revoked the lease of a member that accepts no connection", "member", member.Name, "role", member.Role, "address", member.Address)
	}
}

// canConnect tries address directly, and then through the relays too.
func (l *leader) canConnect(ctx context.Context, address string, relays []*wire.Member) bool {
	delay := l.config.LeaseDuration / probeIntervalDivisor
	ctx, cancel := context.WithTimeout(ctx, 3*delay)
	defer cancel()
	outcomes := make(chan bool, 1+len(relays))
	go func() { outcomes <- l.config.Endpoint.ProbeConnection(ctx, address) == nil }()
	for _, relay := range relays {
		go func() {
			outcomes <- clock.Sleep(ctx, delay) && l.config.Endpoint.ProbeConnection(ctx, transport.FormatDetour(relay.Address, address)) == nil
		}()
	}
	for range cap(outcomes) {
		if <-outcomes {
			return true
		}
	}
	return false
}

// checkReachable keeps a member whose lease was revoked from getting new work before it accepts connections again.
func (l *leader) checkReachable(ctx context.Context, member *wire.Member) error {
	if _, isUnreachable := l.unreachableAddresses.Load(member.Address); !isUnreachable || member.Role == wire.Role_ROLE_GATEWAY {
		return nil
	}
	if !l.canConnect(ctx, member.Address, nil) {
		return status.Errorf(codes.FailedPrecondition, "store %s cannot connect to node %s at %s; check the firewalls and --advertise", l.config.Endpoint.Name(), member.Name, member.Address)
	}
	l.unreachableAddresses.Delete(member.Address)
	return nil
}
