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

func TestEventsPassThoseWhoseErrorsWaitForQuota(t *testing.T) {
	t.Parallel()
	const oldCount, newCount = 60, 20
	for seed := range uint64(12) {
		maxConcurrency, ending := uint32(seed%2), []string{api.ErrorExpired, api.ErrorCancelled, ""}[seed%3]
		w := newQuietWorld(t, worldConfig{seed: seed, shardCount: 3, hostCount: 1, slotCount: 4, headLength: 4}, maxConcurrency, time.Millisecond)
		var environments []*quotaEnvironment
		for _, shard := range w.shards {
			c := shard.getCurrentLeader().coordinator
			environments = append(environments, &quotaEnvironment{Environment: c.env})
			c.env = environments[len(environments)-1]
		}
		catalog := &simCatalog{world: w}
		setMaxAge := func(maxAge time.Duration, isPaused bool) {
			catalog.version = buildVersion(testFunction, catalog.sequence+2, maxConcurrency)
			catalog.version.Config.MaxQueueAgeMs = uint32(maxAge.Milliseconds())
			catalog.setPaused(isPaused)
		}
		setMaxAge(5*time.Second, true)
		w.queueShare = 1
		oldRequests := w.submitEvents(oldCount, smallEvent)
		w.advanceTime(10 * time.Second)
		newRequests := w.submitEvents(newCount, smallEvent)
		setMaxAge(5*time.Second, false)
		w.advanceTime(time.Minute)
		require.Equal(t, map[string]int{"": newCount}, w.countErrors(newRequests), "seed %d", seed)
		for _, request := range oldRequests {
			require.Nil(t, w.checker.histories[request.key].result, "seed %d", seed)
		}

		switch ending {
		case "":
			setMaxAge(time.Hour, false)
		case api.ErrorCancelled:
			catalog.cancelWithNextChange(false)
			setMaxAge(5*time.Second, false)
		}
		w.advanceTime(time.Second)
		for _, environment := range environments {
			environment.hasQuota = ending != ""
		}
		w.advanceTime(time.Minute)
		require.Equal(t, map[string]int{ending: oldCount}, w.countErrors(oldRequests), "seed %d", seed)
	}
}
