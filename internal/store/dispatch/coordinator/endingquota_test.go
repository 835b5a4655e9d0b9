package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

type quotaEnvironment struct {
	Environment
	hasQuota bool
}

func (e *quotaEnvironment) HasQuotaForEnding(int) bool { return e.hasQuota }

func TestExpiredEventWaitsForQuota(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Millisecond)
	c := w.shards[0].getCurrentLeader().coordinator
	environment := &quotaEnvironment{Environment: c.env}
	c.env, w.keptSlotCount, w.queueShare = environment, 1, 1
	version := buildVersion(testFunction, 2, 0)
	version.Config.MaxQueueAgeMs = 1000
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
	past := w.checker.getHistory(w.submitEvents(1, smallEvent)[0].key)
	w.advanceTime(10 * time.Second)
	require.Nil(t, past.result)

	environment.hasQuota = true
	w.advanceTime(time.Second)
	require.Equal(t, api.ErrorExpired, past.result.GetState().GetResult().GetFunctionError())
}
