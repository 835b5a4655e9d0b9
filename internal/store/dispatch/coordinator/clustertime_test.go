package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// clockError exceeds api.DefaultMaxQueueAge.
const clockError = 7 * time.Hour

// wrongClockEnvironment is a store whose wall clock is ahead by clockError. So is its cluster time, until isConfirmed.
type wrongClockEnvironment struct {
	Environment
	isConfirmed bool
}

func (e *wrongClockEnvironment) Now() time.Time       { return e.Environment.Now().Add(clockError) }
func (e *wrongClockEnvironment) HasClusterTime() bool { return e.isConfirmed }

func (e *wrongClockEnvironment) GetClusterTime() time.Time {
	if e.isConfirmed {
		return e.Environment.GetClusterTime()
	}
	return e.Now()
}

func newWorldWithWrongClock(t *testing.T) (*world, *Coordinator, *wrongClockEnvironment) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
	c := w.shards[0].getCurrentLeader().coordinator
	environment := &wrongClockEnvironment{Environment: c.env}
	c.env = environment
	return w, c, environment
}

// submitDelayedEvent queues an event for a minute later. An arrivalError other than zero is that of a gateway without cluster time.
func (w *world) submitDelayedEvent(c *Coordinator, arrivalError time.Duration) (*history, wire.InvocationStatus) {
	request := w.newRequest(ledger.Key{Function: testFunction, InvocationID: "delayed"}, smallEvent)
	c.Submit(&wire.SubmitRequest{
		Function: testFunction, InvocationId: request.key.InvocationID, Event: smallEvent, ClientContext: request.name,
		IsQueued: true, DelayNs: int64(time.Minute), ArrivalUnixNs: int64(w.now + arrivalError), LacksClusterTime: arrivalError != 0,
	}, &Caller{Key: request.key, EventHash: smallEvent, Reply: func(state *wire.InvocationState) { w.checker.checkReply(request, state) }})
	w.advanceTime(decisionLimit)
	return w.checker.getHistory(request.key), request.getLastReply().GetStatus()
}

func (w *world) requireRunAfterTheDelay(t *testing.T, past *history, confirmClock func()) {
	t.Helper()
	w.advanceTime(30 * time.Second)
	confirmClock()
	w.advanceTime(29 * time.Second)
	require.Nil(t, past.result)
	require.Empty(t, past.runs)
	w.advanceTime(2 * time.Second)
	require.Len(t, past.runs, 1)
}

func TestUnconfirmedClockNeitherExpiresNorStartsAnEvent(t *testing.T) {
	w, c, environment := newWorldWithWrongClock(t)
	past, status := w.submitDelayedEvent(c, 0)
	require.Equal(t, statusAccepted, status)
	require.EqualValues(t, 1, c.MeasureWatermark(&wire.Watermark{Function: "other", Class: backlogEvent, UnixNs: 1}).UnixNs)
	w.requireRunAfterTheDelay(t, past, func() { environment.isConfirmed = true })
}

func TestArrivalByAnUnconfirmedClockIsNoDueTime(t *testing.T) {
	for _, arrivalError := range []time.Duration{-clockError, clockError} {
		w, c, environment := newWorldWithWrongClock(t)
		_, status := w.submitDelayedEvent(c, arrivalError)
		require.Equal(t, statusRefused, status)

		environment.isConfirmed = true
		past, status := w.submitDelayedEvent(c, arrivalError)
		require.Equal(t, statusAccepted, status)
		w.requireRunAfterTheDelay(t, past, func() {})
	}
}

func TestUnconfirmedClockEnqueuesNoDueTime(t *testing.T) {
	w, _, environment := newWorldWithWrongClock(t)
	version := buildVersion(testFunction, 2, 0)
	version.Config.Schedule, environment.isConfirmed = "* * * * *", true
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
	environment.isConfirmed = false
	w.advanceTime(150 * time.Second)
	require.Empty(t, w.checker.histories)

	environment.isConfirmed = true
	w.advanceTime(time.Second)
	require.Len(t, w.checker.histories, 2)
}

func TestNewScheduleBeginsByAConfirmedClock(t *testing.T) {
	w, c, environment := newWorldWithWrongClock(t)
	version := buildVersion(testFunction, 2, 0)
	version.Config.Schedule = "* * * * *"
	c.SetFunction(&wire.SetFunctionRequest{Version: version, ReceivedUnixNs: environment.GetClusterTime().UnixNano()}, func() {})
	w.advanceTime(time.Second)
	environment.isConfirmed = true
	w.advanceTime(150 * time.Second)
	require.Len(t, w.checker.histories, 2)
}

func TestRetryIsDueByClusterTime(t *testing.T) {
	w, c, environment := newWorldWithWrongClock(t)
	environment.isConfirmed = true
	record := &wire.LedgerRecord{Function: "deleted", InvocationId: "failed", Version: buildVersion(testFunction, 2, 0), IsAsync: true}
	record.Version.Config.AsyncRetryDelayMs = 60_000
	record.RetryUnixNs = c.buildRetry(record, &wire.CompleteRequest{Result: &wire.Result{FunctionError: simHandlerError}}).GetMove().RetryUnixNs
	require.Equal(t, w.now+time.Minute, time.Duration(record.RetryUnixNs))

	timers := &timerRecorder{Environment: environment}
	c.env, environment.isConfirmed = timers, false
	inv := &invocation{key: ledger.GetRecordKey(record), record: record}
	c.enqueueWhenDue(inv)
	w.advanceTime(20 * time.Second)
	timers.expire()
	environment.isConfirmed = true
	timers.expire()
	require.Equal(t, stateDelayed, inv.state)
	require.Equal(t, 40*time.Second, timers.delay)
	c.env = environment
}

// timerRecorder keeps the last timer instead of starting it.
type timerRecorder struct {
	Environment
	delay  time.Duration
	expire func()
}

func (r *timerRecorder) StartTimer(delay time.Duration, expire func()) func() bool {
	r.delay, r.expire = delay, expire
	return func() bool { return false }
}

func TestRetryOfAFailureUnderAnUnconfirmedClockKeepsItsDelay(t *testing.T) {
	const retryDelay = 10 * time.Second
	for _, replacesLeader := range []bool{false, true} {
		w, _, environment := newWorldWithWrongClock(t)
		w.updateFunction(func(config *wire.FunctionConfig) { config.AsyncRetryDelayMs = uint32(retryDelay.Milliseconds()) })
		w.asyncShare, w.failingFunction = 1, testFunction
		past := w.checker.getHistory(w.submitEvents(1, smallEvent)[0].key)
		w.advanceTime(time.Second)
		if environment.isConfirmed = true; replacesLeader {
			w.shards[0].replaceLeader(0)
		}
		w.advanceTime(retryDelay - 2*time.Second)
		require.Len(t, past.runs, 1)
		w.advanceTime(3 * time.Second)
		require.Len(t, past.runs, 2)
	}
}
