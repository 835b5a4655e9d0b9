package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// wallClockError is how far the stores' wall clocks are ahead of the cluster time.
const wallClockError = 7 * time.Hour

func (f *fixture) setClockOffset(offset time.Duration) {
	now := time.Now()
	f.clock.Observe(now, clock.Sample{Sent: now, Reference: now.Add(offset), Received: now})
}

func TestPrewarmIsScheduledByClusterTime(t *testing.T) {
	f := startFixtureWithClock(t, &clock.Clock{}, longLease)
	f.setClockOffset(-wallClockError)
	f.deploy(1)
	request := &wire.PrewarmRequest{Function: functionName, Concurrency: 10, AtUnixMs: f.clock.Now().Add(prewarmNotice / 2).UnixMilli()}
	require.True(t, mustCall(f, wire.CatalogClient.Prewarm, request).Scheduled)
	require.NoError(t, f.router.Call(t.Context(), router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		report, err := wire.NewRosterClient(conn).GetRoster(ctx, &wire.RosterRequest{})
		require.EqualValues(t, 10, report.GetPrewarmSlots()[functionName])
		return err
	}))
}

func TestIntentAgesByConfirmedClusterTime(t *testing.T) {
	f := startFixtureWithClock(t, &clock.Clock{}, longLease)
	f.setClockOffset(-wallClockError)
	f.deploy(1)
	mustCall(f, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: functionName})
	f.setClockOffset(intentLifetime/2 - wallClockError)
	ageMs := mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{}).OldestIntentAgeMs
	require.InEpsilon(t, (intentLifetime / 2).Milliseconds(), ageMs, 0.5)
	require.Positive(t, mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{}).OldestIntentAgeMs, "the first listing must not have ended the intent")

	unconfirmed := &leader{Service: &Service{config: Config{Clock: clock.NewUnconfirmed()}}}
	ageMs, err := unconfirmed.expireIntents(t.Context(), map[uint64]*wire.CatalogIntent{1: {Function: functionName, CreatedUnixMs: time.Now().Add(wallClockError).UnixMilli()}, 2: {}})
	require.NoError(t, err)
	require.GreaterOrEqual(t, ageMs, intentLifetime.Milliseconds())
}
