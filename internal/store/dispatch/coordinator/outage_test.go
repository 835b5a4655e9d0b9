package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

// The leader changes during the outages, so the count must be in the record. Other failures keep their limit.
func TestRepeatedOriginOutagesDoNotExhaustTheAttempts(t *testing.T) {
	const outageCount, maxAttempts = 20, 2
	for platformErrorShare, expected := range map[float64]struct {
		functionError string
		attempt       uint32
	}{0: {"", outageCount + 1}, 1: {api.ErrorAttemptsExhausted, outageCount + maxAttempts}} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1, maxAttempts: maxAttempts}, 0, time.Second)
		w.hosts[0].outageCount, w.faults.platformError = outageCount, platformErrorShare
		key := w.submitEvents(1, smallEvent)[0].key
		w.advanceTime(10 * time.Second)
		w.shards[0].replaceLeader(0)
		w.advanceTime(10 * time.Minute)
		read := w.sendRequest(key, nil, false)
		w.advanceTime(decisionLimit)
		require.Equal(t, expected.attempt, read.getLastReply().GetResult().GetAttempt())
		require.Equal(t, expected.functionError, read.getLastReply().Result.FunctionError)
	}
}

func TestProvisionalFailuresAreBoundedAndLeaveEveryAttemptToThePlatformsFaults(t *testing.T) {
	const provisionalCount, maxAttempts = simFinalAttempt - 1, simFinalAttempt + 1
	for platformErrorShare, expected := range map[float64]struct {
		functionError string
		attempt       uint32
	}{0: {"", provisionalCount + 1}, 1: {api.ErrorAttemptsExhausted, provisionalCount + maxAttempts}} {
		w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1, maxAttempts: maxAttempts}, 0, time.Second)
		w.hosts[0].losesTime, w.faults.platformError = true, platformErrorShare
		key := w.submitEvents(1, smallEvent)[0].key
		w.advanceTime(10 * time.Minute)
		read := w.sendRequest(key, nil, false)
		w.advanceTime(decisionLimit)
		require.Equal(t, expected.attempt, read.getLastReply().GetResult().GetAttempt())
		require.Equal(t, expected.functionError, read.getLastReply().Result.FunctionError)
	}
}

func TestBoundOfProvisionalFailuresSurvivesChangesOfTheLeader(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1, maxAttempts: simFinalAttempt + 1}, 0, time.Second)
	w.hosts[0].losesTime = true
	key := w.submitEvents(1, smallEvent)[0].key
	for range 100 {
		w.advanceTime(700 * time.Millisecond)
		w.findShard(key).replaceLeader(0)
	}
	w.advanceTime(10 * time.Minute)
	read := w.sendRequest(key, nil, false)
	w.advanceTime(decisionLimit)
	require.EqualValues(t, simFinalAttempt, read.getLastReply().GetResult().GetAttempt())
}
