package runs_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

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

func TestDrainEndsTheDelayOfAnEarlierRunWithoutUsingAnAttempt(t *testing.T) {
	for _, isReleasedInDrain := range []bool{false, true} {
		runWithTable(t, func(t *testing.T, f *fixture) {
			go f.Run(t.Context())
			f.isOriginDown, f.functionError, f.isDraining = true, "TimeoutError", isReleasedInDrain
			request := newRequest("a")
			request.Attempt = 2
			f.release(request)
			f.update(func() { f.pageStall = time.Second })
			finishRuns()
			time.Sleep(10 * time.Second)
			f.update(func() {
				require.Empty(t, f.outcomes)
				f.isDraining = true
			})
			time.Sleep(10 * time.Second)
			finishRuns()
			if isReleasedInDrain {
				require.Empty(t, f.outcomes)
				return
			}
			require.Len(t, f.outcomes, 1)
			require.True(t, f.outcomes[0].HasWaitedForOrigin)
		})
	}
}

func TestTimeoutOnPagesUsesNoAttemptWhileChunksArrive(t *testing.T) {
	fetchTimeout := errors.Join(runtimeapi.ErrUnfetchablePage, context.DeadlineExceeded)
	for name, test := range map[string]struct {
		startErr, killCause error
		pageStall           time.Duration
		exemptAttemptCount  uint32
		hasNoArrival        bool
		isExempt            bool
	}{
		"fetch timeout":        {killCause: fetchTimeout, isExempt: true},
		"restore timeout":      {startErr: context.DeadlineExceeded, isExempt: true},
		"stall limit":          {pageStall: time.Minute, isExempt: true},
		"last exempt run":      {killCause: fetchTimeout, exemptAttemptCount: 31, isExempt: true},
		"limit of exempt runs": {killCause: fetchTimeout, exemptAttemptCount: 32},
		"no arrival":           {killCause: fetchTimeout, hasNoArrival: true},
		"lost chunk":           {killCause: errors.Join(runtimeapi.ErrUnfetchablePage, chunk.ErrNotFound)},
		"signal":               {killCause: errors.New("signal from outside"), pageStall: time.Minute},
		"failed restore":       {startErr: errors.New("sandbox failed")},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{startErr: test.startErr, killCause: test.killCause, functionError: runtimeapi.ErrorTypeTimeout}
			arrivalTime := time.Now().Add(time.Second)
			if test.hasNoArrival {
				arrivalTime = time.Now().Add(-time.Second)
			}
			exited, exit := context.WithCancel(t.Context())
			defer exit()
			f.pool = slots.New(slots.Config[*fakeSandbox]{
				Capacity: 1, OnChange: func(chunk.Hash) {},
				Restore: func(_ context.Context, version *wire.Version) (*fakeSandbox, error) {
					return &fakeSandbox{fixture: f, version: version, exited: exited, exit: exit}, nil
				},
			})
			defer f.pool.Close()
			lease := membership.State{Epoch: epoch, Valid: true}
			f.Table = runs.New(runs.Config[*fakeSandbox]{
				Name: "host-1", Slots: f.pool, Logger: slog.New(slog.DiscardHandler), SelfTest: f,
				GetLastArrivalTime: func(chunk.Hash) time.Time { return arrivalTime },
				GetLease:           func() membership.State { return lease },
				CanRun:             func(*wire.Version) bool { return true },
				NewCaller:          func(*wire.ReleaseRequest) calls.Caller { return nil },
				StageSeconds:       prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
			})
			defer f.Close()
			f.setLease(lease)
			f.store = f.openStream(1, nil)
			request := newRequest("a")
			request.Attempt, request.ExemptAttemptCount = 2+test.exemptAttemptCount, test.exemptAttemptCount
			f.release(request)
			f.update(func() { f.pageStall = test.pageStall })
			if test.killCause != nil {
				exit()
			}
			finishRuns()
			require.NotEmpty(t, f.outcomes[0].PlatformError, name)
			require.Equal(t, test.isExempt, f.outcomes[0].HasWaitedForOrigin, name)
		})
	}
}
