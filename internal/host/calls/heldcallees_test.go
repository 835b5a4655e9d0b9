package calls

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestOnlyACalleeThatItsHostHoldsDelaysTheRerun(t *testing.T) {
	const outageTime = 10 * time.Minute
	for name, configure := range map[string]func(*fakeCluster){
		"held":        func(*fakeCluster) {},
		"unreachable": func(f *fakeCluster) { f.isHostPaused = true },
		"refused":     func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_UNSPECIFIED) },
		"running":     func(f *fakeCluster) { f.startDelay = maxStall - calleeTime/2 },
	} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.startDelay = outageTime
			configure(f)
			run, startedAt := f.startRun(t, 0, nil), time.Now()
			go invoke(t.Context(), run)
			time.Sleep(maxStall)
			waitForRelease := run.FindHeldCallee(t.Context())
			run.Close()
			require.Equal(t, name == "held", waitForRelease != nil, name)
			if waitForRelease != nil {
				waitForRelease()
				require.WithinRange(t, time.Now(), startedAt.Add(outageTime), startedAt.Add(outageTime+2*heldCalleePollInterval))
			}
		})
	}
}

func TestCalleeOfAnAbandonedCallDelaysTheRerun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.startDelay = 10 * time.Minute
		run := f.startRun(t, 0, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		invoke(ctx, run)
		require.True(t, run.MeasureStall(t.Context()).HasAbandonedCall)
		require.NotNil(t, run.FindHeldCallee(t.Context()))
	})
}

// The invocation that fills the cap is held, so each rerun of this caller uses an attempt on the same wait.
func TestCallAtAStalledCapDelaysTheRerun(t *testing.T) {
	isRerunDelayed := false
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_STALLED_CAP)
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		time.Sleep(maxStall + time.Second)
		require.True(t, run.MeasureStall(t.Context()).IsAtLimit)
		isRerunDelayed = run.FindHeldCallee(t.Context()) != nil
	})
	knownfailure.Expect(t, "one outage of the origin uses all attempts of a caller that waits at a cap", func(t require.TestingT) {
		require.True(t, isRerunDelayed)
	})
}

// A callee that cannot start during an outage returns to its queue, so no host holds it.
func TestCalleeThatCannotStartDelaysTheRerun(t *testing.T) {
	isRerunDelayed := false
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		f.startDelay, f.isUnassigned = 10*time.Minute, true
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		time.Sleep(maxStall + time.Second)
		require.True(t, run.MeasureStall(t.Context()).IsAtLimit)
		isRerunDelayed = run.FindHeldCallee(t.Context()) != nil
	})
	knownfailure.Expect(t, "one outage of the origin uses all attempts of a caller whose callee cannot start", func(t require.TestingT) {
		require.True(t, isRerunDelayed)
	})
}
