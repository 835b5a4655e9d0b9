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
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

var errOriginOutage = errors.New("the bucket answers 503")

// outageSelfTest is the host's self-test while no store can read a chunk of the version.
type outageSelfTest struct{ runs.SelfTest }

func (outageSelfTest) Test(context.Context, *wire.Version) error { return errOriginOutage }

// runDuringOutage returns the outcome of a run whose page fetch fails in its handler if hasStarted, and otherwise in its restore.
// isDelayed is set if the host reported it only after the outage.
func runDuringOutage(t *testing.T, hasStarted bool, attempt, retryCount uint32) (outcome *wire.CompleteRequest, isDelayed bool) {
	return runFixtureDuringOutage(t, &fixture{killCause: runtimeapi.ErrUnfetchablePage}, hasStarted, attempt, retryCount)
}

func runFixtureDuringOutage(t *testing.T, f *fixture, hasStarted bool, attempt, retryCount uint32) (outcome *wire.CompleteRequest, isDelayed bool) {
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
		outage, endOutage := context.WithCancel(t.Context())
		lease := membership.State{Epoch: epoch, Valid: true}
		f.Table = runs.New(runs.Config[*fakeSandbox]{
			Name: "host-1", Slots: f.pool, Logger: slog.New(slog.DiscardHandler), SelfTest: outageSelfTest{f},
			WaitForOrigin: func(context.Context, *wire.Version) bool {
				<-outage.Done()
				return true
			},
			GetLease:     func() membership.State { return lease },
			CanRun:       func(*wire.Version) bool { return true },
			NewCaller:    func(*wire.ReleaseRequest) calls.Caller { return nil },
			StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
		})
		defer f.Close()
		defer endOutage()
		f.setLease(lease)
		f.store = f.openStream(1, nil)
		request := newRequest("a")
		request.Attempt, request.RetryCount = attempt, retryCount
		require.Equal(t, running, f.release(request))
		exit() // A version with an unfetchable page kills its sandboxes.
		finishRuns()
		require.Zero(t, f.pool.GetCounts().Running)
		isDelayed = len(f.outcomes) == 0
		require.Zero(t, f.GetHandlerTime(&wire.HandlerTimeRequest{Function: "f", InvocationId: "a"}).DurationNs, "a lost attempt is not the callee's time")
		endOutage()
		finishRuns()
	})
	require.Equal(t, hasStarted, len(f.invocations) == 1)
	require.Len(t, f.outcomes, 1)
	require.NotEmpty(t, f.outcomes[0].PlatformError)
	return f.outcomes[0], isDelayed
}

func TestStartThatFailsDuringAnOutageUsesNoAttempt(t *testing.T) {
	outcome, isDelayed := runDuringOutage(t, false, 2, 0)
	require.True(t, outcome.IsHostFault)
	require.False(t, isDelayed)
}

// A failure that is reported without HasWaitedForOrigin counts against the limit of attempts.
func TestPageFetchThatFailsInAHandlerWaitsForTheEndOfAnOutage(t *testing.T) {
	for retryCount := range uint32(3) {
		for attempt := uint32(1); attempt < 6; attempt++ {
			outcome, isDelayed := runDuringOutage(t, true, retryCount+attempt, retryCount)
			require.False(t, outcome.IsHostFault, "the attempt number must count every run of the handler")
			require.Equal(t, attempt > 1, isDelayed, "attempt %d after %d retries", attempt, retryCount)
			require.Equal(t, isDelayed, outcome.HasWaitedForOrigin)
		}
	}
}

func TestFailureWithAnotherCauseCountsDuringAnOutage(t *testing.T) {
	outcome, isDelayed := runFixtureDuringOutage(t, &fixture{}, true, 2, 0)
	require.False(t, isDelayed)
	require.False(t, outcome.HasWaitedForOrigin)
}
