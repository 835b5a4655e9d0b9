package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// newWorldWithRejectedEvent returns an event whose host has rejected it, and that finds no other slot for a minute.
func newWorldWithRejectedEvent(t *testing.T) (*world, *history) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Millisecond)
	w.fillCap(time.Minute)
	w.queueShare, w.faults.stalePlacement = 1, 1
	event := w.checker.histories[w.submitRoot(testFunction).key]
	require.NotEmpty(t, w.checker.promotions)
	w.faults.stalePlacement = 0
	w.advanceTime(time.Second)
	return w, event
}

func TestRejectedEventIsTreatedAsQueued(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change             func(*wire.SetFunctionRequest)
		expectedError      string
		expectedGeneration uint64
	}{
		"cancel": {change: func(entry *wire.SetFunctionRequest) {
			entry.Routing.Cancellations = &wire.Cancellations{WaitingSequence: 1, WaitingChangeId: 1}
		}, expectedError: CancelledError},
		"delete": {change: func(entry *wire.SetFunctionRequest) {
			entry.Deleted, entry.Routing.Cancellations = true, &wire.Cancellations{DeletionSequence: 1}
		}, expectedError: CancelledError},
		"max queue age": {change: func(entry *wire.SetFunctionRequest) { entry.Version.Config.MaxQueueAgeMs = 10_000 }, expectedError: api.ErrorExpired},
		"deploy":        {change: func(*wire.SetFunctionRequest) {}, expectedGeneration: 2},
	} {
		t.Run(name, func(t *testing.T) {
			w, event := newWorldWithRejectedEvent(t)
			entry := &wire.SetFunctionRequest{Version: buildVersion(testFunction, 2, 0), Routing: &wire.FunctionRouting{Sequence: 1}}
			test.change(entry)
			w.setFunction(entry, func() {})
			w.advanceTime(2 * time.Minute)
			require.Equal(t, test.expectedError, event.result.State.Result.FunctionError)
			require.Equal(t, test.expectedGeneration, event.result.State.Generation)
			require.Equal(t, test.expectedError == "", len(event.runs) == 1)
		})
	}
}

func TestEventThatEveryHostRejectsBacksOffAndAnswersReads(t *testing.T) {
	t.Parallel()
	w, event := newWorldWithRejectedEvent(t)
	w.faults.stalePlacement = 1
	var reads []*simRequest
	for range 3000 {
		reads = append(reads, w.sendRequest(ledger.GetRecordKey(event.record), nil, false))
		w.advanceTime(time.Millisecond)
	}
	w.advanceTime(30 * time.Second)
	for _, read := range reads {
		require.Equal(t, statusAccepted, read.getLastReply().GetStatus())
	}
	require.Less(t, len(w.checker.promotions), 40)
}
