package coordinator

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	simRetryDelay   = 400 * time.Millisecond // spans several changes of the leader
	simHandlerError = "MailError"
)

// retryHistory is the part of a history that retries change.
type retryHistory struct {
	retryCount    uint32
	earliestStart time.Duration
	isWaiting     bool
	// counted is the cap against which the invocation counts, unless it is waiting.
	counted cappedFunction
}

func TestSimulationOfRetries(t *testing.T) {
	metrics := NewMetrics(nil)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 2 + int(seed%7), maxAttempts: 3}, metrics)
		w.asyncShare = 0.7
		w.drawFaultRates()
		w.runLoadUntilQuiescent()
	}
	require.Positive(t, testutil.ToFloat64(metrics.reruns.WithLabelValues("async_retry")))
}

// checkMove follows a record after each move that has taken effect.
func (c *checker) checkMove(move *wire.LedgerCommand_Move, record *wire.LedgerRecord) {
	key := ledger.GetRecordKey(record)
	past, isPaused := c.getHistory(key), c.world.findShard(key).committed.ledger.IsPaused(key.Function)
	c.followMove(past, move, record)
	switch {
	case record.RetryCount > past.retryCount:
		failureTime := past.runs[len(past.runs)-1].failureTime
		if !record.IsAsync || failureTime == 0 || past.isWaiting || record.RetryCount > api.DefaultAsyncRetries {
			c.world.failf("%v must not be retried", record)
		}
		c.unfinishedCounts[past.counted]--
		past.retryHistory = retryHistory{retryCount: record.RetryCount, earliestStart: failureTime + simRetryDelay<<past.retryCount, isWaiting: true}
	case !past.isWaiting && record.Slot == nil && (len(move.AwaitedCalls) > 0 || isPaused):
		past.isWaiting = true
		c.unfinishedCounts[past.counted]--
	case past.isWaiting && record.Slot != nil:
		past.isWaiting = false
		capped := getCappedFunction(record)
		if record.Function == "changing" {
			capped.maxConcurrency = 0 // its permit is for whichever cap was current
		}
		c.countPermit(past, capped)
	}
}

func (c *checker) checkRetriesUsed(past *history, result *wire.Result) {
	if result.FunctionError == simHandlerError && past.record.IsAsync && past.retryCount != api.DefaultAsyncRetries {
		c.world.failf("%v saved a failure after %d retries", past.record, past.retryCount)
	}
}

func TestEventOfADeletedFunctionKeepsItsRetries(t *testing.T) {
	c := &Coordinator{config: Config{Ledger: new(ledger.Ledger)}, env: fixedTimeEnvironment{}}
	version := buildVersion(testFunction, 1, 0)
	version.Config.AsyncRetries = new(uint32(1))
	record := &wire.LedgerRecord{Function: testFunction, Version: version, IsAsync: true}
	report := &wire.CompleteRequest{Result: &wire.Result{FunctionError: simHandlerError}}
	require.NotNil(t, c.buildRetry(record, report))
	record.RetryCount = 1
	require.Nil(t, c.buildRetry(record, report))
}

func TestFinalFailureIsNotRetried(t *testing.T) {
	c := &Coordinator{config: Config{Ledger: new(ledger.Ledger)}, env: fixedTimeEnvironment{}}
	record := &wire.LedgerRecord{Function: testFunction, Version: buildVersion(testFunction, 1, 0), IsAsync: true}
	for _, isFinal := range []bool{false, true} {
		require.Equal(t, isFinal, c.buildRetry(record, &wire.CompleteRequest{Result: &wire.Result{FunctionError: simHandlerError}, IsFinal: isFinal}) == nil)
	}
}

type fixedTimeEnvironment struct{ Environment }

func (fixedTimeEnvironment) GetClusterTime() time.Time { return time.Unix(0, 0) }
func (fixedTimeEnvironment) HasClusterTime() bool      { return true }
