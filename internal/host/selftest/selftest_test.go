package selftest

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestOnlyAHostThatRestoresNothingIsFaulty(t *testing.T) {
	failed, started, drawn := &wire.Version{Function: "failed"}, &wire.Version{Function: "started"}, &wire.Version{Function: "drawn"}
	errUnreachable := errors.New("no store is reachable")
	for name, test := range map[string]struct {
		restorable []*wire.Version
		storesErr  error
		isFaulty   bool
	}{
		"transient failure":                {restorable: []*wire.Version{failed}},
		"transient failure without stores": {restorable: []*wire.Version{failed}, storesErr: errUnreachable},
		"one unrestorable version":         {restorable: []*wire.Version{started}},
		"two unrestorable versions":        {restorable: []*wire.Version{drawn}},
		"only cached versions":             {restorable: []*wire.Version{started}, storesErr: errUnreachable, isFaulty: true},
		"no version":                       {isFaulty: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isRepaired atomic.Bool
				var changeCount atomic.Int32
				tester := New(Config{
					Restore: func(ctx context.Context, version *wire.Version) error {
						if isRepaired.Load() || slices.Contains(test.restorable, version) {
							return nil
						}
						<-ctx.Done()
						return ctx.Err()
					},
					DrawVersion: func(context.Context, *wire.Version) *wire.Version { return drawn },
					EvictIdle:   func() {},
					CheckStores: func(context.Context) error { return test.storesErr },
					OnChange:    func() { changeCount.Add(1) },
					Logger:      slog.New(slog.DiscardHandler),
				})
				go tester.Run(t.Context())
				tester.RecordStart(started)
				require.Equal(t, test.isFaulty, tester.Test(t.Context(), failed) != nil)
				time.Sleep(time.Hour)
				require.Equal(t, test.isFaulty, tester.GetFault() != nil)

				isRepaired.Store(true)
				time.Sleep(time.Hour)
				require.NoError(t, tester.GetFault())
				require.Equal(t, test.isFaulty, changeCount.Load() == 2)
			})
		})
	}
}

func TestHostRecoversWhenItsIdleSandboxesHoldWhatARestoreNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isEvicted atomic.Bool
		tester := New(Config{
			Restore: func(context.Context, *wire.Version) error {
				if isEvicted.Load() {
					return nil
				}
				return errors.New("too many open files")
			},
			DrawVersion: func(context.Context, *wire.Version) *wire.Version { return nil },
			CheckStores: func(context.Context) error { return nil },
			EvictIdle:   func() { isEvicted.Store(true) },
			OnChange:    func() {},
			Logger:      slog.New(slog.DiscardHandler),
		})
		go tester.Run(t.Context())
		require.Error(t, tester.Test(t.Context(), &wire.Version{}))
		time.Sleep(2 * retestInterval)
		require.NoError(t, tester.GetFault())
	})
}
