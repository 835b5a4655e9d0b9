package runs_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/calls"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

var errOriginOutage = errors.New("the bucket answers 503")

// outageSelfTest is the host's self-test while no store can read a chunk of the version.
type outageSelfTest struct{ runs.SelfTest }

func (outageSelfTest) Test(context.Context, *wire.Version) error { return errOriginOutage }

// runDuringOutage returns the outcome of a run whose page fetch fails in its handler if hasStarted, and otherwise in its restore.
func runDuringOutage(t *testing.T, hasStarted bool) *wire.CompleteRequest {
	f := &fixture{}
	synctest.Test(t, func(t *testing.T) {
		exited, exit := context.WithCancel(t.Context())
		defer exit()
		f.pool = slots.New(slots.Config[*fakeSandbox]{
			Capacity: 1, OnChange: func(chunk.Hash) {},
			Restore: func(_ context.Context, version *wire.Version) (*fakeSandbox, error) {
				if !hasStarted {
					return nil, errOriginOutage
				}
				return &fakeSandbox{fixture: f, version: version, exited: exited, exit: exit}, nil
			},
		})
		defer f.pool.Close()
		lease := membership.State{Epoch: epoch, Valid: true}
		f.Table = runs.New(runs.Config[*fakeSandbox]{
			Name: "host-1", Slots: f.pool, Logger: slog.New(slog.DiscardHandler), SelfTest: outageSelfTest{f},
			GetLease:     func() membership.State { return lease },
			CanRun:       func(*wire.Version) bool { return true },
			NewCaller:    func(*wire.ReleaseRequest) calls.Caller { return nil },
			StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
		})
		defer f.Close()
		f.setLease(lease)
		f.store = f.openStream(1, nil)
		require.Equal(t, running, f.release(newRequest("a")))
		exit() // A version with an unfetchable page kills its sandboxes.
		finishRuns()
	})
	require.Equal(t, hasStarted, len(f.invocations) == 1)
	require.Len(t, f.outcomes, 1)
	require.NotEmpty(t, f.outcomes[0].PlatformError)
	return f.outcomes[0]
}

// A platform error without IsHostFault uses an attempt, and the last attempt saves Platform.AttemptsExhausted.
func TestPageFetchThatFailsInAHandlerDuringAnOutageUsesNoAttempt(t *testing.T) {
	require.True(t, runDuringOutage(t, false).IsHostFault)
	outcome := runDuringOutage(t, true)
	knownfailure.Expect(t, "A handler whose page fetch fails during an outage of the origin uses an attempt", func(t require.TestingT) {
		require.True(t, outcome.IsHostFault, outcome.PlatformError)
	})
}
