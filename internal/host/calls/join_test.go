package calls

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// joinCallee returns a run whose call has joined a callee with initialTime of handler time, and has been open for 1 ms.
func (f *fakeCluster) joinCallee(t *testing.T, initialTime, resultDelay time.Duration) Caller {
	f.acceptedAt[f.getIDPrefix()+"0-0"], f.resultDelay = time.Now().Add(-initialTime), resultDelay
	run := f.startRun(t, 0, nil)
	go invoke(t.Context(), run)
	time.Sleep(time.Millisecond)
	return run
}

func TestCalleeTimeBeforeAJoinDoesNotReduceTheStall(t *testing.T) {
	for resultDelay, expected := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second - callOverhead} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			run := f.joinCallee(t, calleeTime*9/10, resultDelay)
			time.Sleep(calleeTime + resultDelay)
			require.False(t, run.HasOpenCall())
			require.Equal(t, expected, run.GetStall().Duration)
		})
	}
}

func TestOpenCallSubtractsTheBaselineOnlyFromTheJoinedAttempt(t *testing.T) {
	const initialTime, waitTime = 600 * time.Millisecond, 300 * time.Millisecond
	for attempt, expected := range map[uint32]time.Duration{0: waitTime - callOverhead, 1: 0} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			run := f.joinCallee(t, initialTime, 0)
			time.Sleep(waitTime - time.Millisecond)
			f.update(func() { f.startDelay, f.attempt = waitTime, attempt }) // The handler time is still initialTime.
			require.Equal(t, expected, run.MeasureStall(t.Context()).Duration)
		})
	}
}

func TestWaitForTheDecisionOnAFinishedCalleeIsAStall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_UNSPECIFIED)
		run := f.startRun(t, 0, nil)
		time.AfterFunc(calleeTime/2, func() {
			f.update(func() { f.acceptedAt[f.getIDPrefix()+"0-0"] = time.Now().Add(-calleeTime) })
		})
		invoke(t.Context(), run)
		require.GreaterOrEqual(t, run.GetStall().Duration, calleeTime/2-callOverhead)
	})
}

func TestJoinIsAStallUntilTheCalleesHostAnswers(t *testing.T) {
	const initialTime = calleeTime / 2
	for _, outageDuration := range []time.Duration{200 * time.Millisecond, time.Hour} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			outageEnd := time.Now().Add(outageDuration)
			f.server.getHandlerTime = func(ctx context.Context, address string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
				if time.Now().Before(outageEnd) {
					return nil, errors.New("connection reset")
				}
				return f.getHandlerTime(ctx, address, request)
			}
			run := f.joinCallee(t, initialTime, 0)
			time.Sleep(calleeTime)
			require.Equal(t, min(outageDuration, calleeTime-initialTime)-callOverhead, run.GetStall().Duration)
		})
	}
}
