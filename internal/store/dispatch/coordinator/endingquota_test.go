package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

type quotaEnvironment struct {
	Environment
	hasQuota bool
}

func (e *quotaEnvironment) HasQuotaForEnding(int) bool { return e.hasQuota }

// newWorldWithoutQuota has one queued event, for which no slot is free and which expires after a second.
func newWorldWithoutQuota(t *testing.T) (*world, *quotaEnvironment, *history) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 1, time.Millisecond)
	c := w.shards[0].getCurrentLeader().coordinator
	environment := &quotaEnvironment{Environment: c.env}
	c.env, w.keptSlotCount, w.queueShare = environment, 1, 1
	version := buildVersion(testFunction, 2, 1)
	version.Config.MaxQueueAgeMs = 1000
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
	past := w.checker.getHistory(w.submitEvents(1, smallEvent)[0].key)
	w.advanceTime(decisionLimit)
	return w, environment, past
}

func TestCancelledEventWaitsForQuotaAndHoldsUpNoLaterOne(t *testing.T) {
	w, environment, past := newWorldWithoutQuota(t)
	w.shards[0].getCurrentLeader().coordinator.Cancel(&wire.CancelRequest{Function: testFunction, ChangeId: 7}, func(*wire.CancelResponse) {})
	w.advanceTime(decisionLimit)
	w.keptSlotCount = 0
	later := w.submitEvents(1, smallEvent)
	w.advanceTime(10 * time.Second)
	require.Nil(t, past.result)
	require.Equal(t, map[string]int{"": 1}, w.countErrors(later))

	environment.hasQuota = true
	w.advanceTime(time.Second)
	require.Equal(t, api.ErrorCancelled, past.result.GetState().GetResult().GetFunctionError())
}

func TestExpiredEventHoldsUpNoLaterOneAndNeverRunsAfterIt(t *testing.T) {
	w, _, past := newWorldWithoutQuota(t)
	w.advanceTime(10 * time.Second)
	w.keptSlotCount = 0
	later := w.submitEvents(1, smallEvent)
	w.advanceTime(time.Second)
	require.Equal(t, map[string]int{"": 1}, w.countErrors(later))
	w.deployVersion(buildVersion(testFunction, 3, 1))
	w.advanceTime(time.Second)
	require.Empty(t, past.runs)
}

func TestErrorOfAnExpiredEventTakesNoQuotaThatIsMissing(t *testing.T) {
	w, _, past := newWorldWithoutQuota(t)
	w.advanceTime(10 * time.Second)
	knownfailure.Expect(t, "the errors of expired events can overrun the quota of results", func(t require.TestingT) { require.Nil(t, past.result) })
}
