package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestSerialQueuesThatAwaitEachOthersLaterEventsFinish(t *testing.T) {
	t.Parallel()
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, 1, 500*time.Millisecond)
	handlers := map[string]*simHandler{}
	for function, callee := range map[string]string{"left": "right", "right": "left"} {
		steps := [][]simCall{{{function: callee, name: "second"}}}
		handlers[function] = buildCaller(1, steps...)
		handlers[function].listSteps = func(release *wire.ReleaseRequest) [][]simCall {
			return map[string][][]simCall{"first": steps}[release.Run.InvocationId]
		}
	}
	w.deployHandlers(handlers)
	t.Cleanup(func() { w.cancelQueue(&wire.CancelRequest{Function: "left"}) }) // The world requires a result of every event.
	w.queueShare = 1
	var events []*history
	for _, id := range []string{"first", "second"} {
		for _, function := range []string{"left", "right"} {
			events = append(events, w.checker.histories[w.sendRequest(ledger.Key{Function: function, InvocationID: id}, smallEvent, false).key])
		}
		w.advanceTime(decisionLimit)
	}
	w.advanceTime(10 * simBlockLimit)
	for _, event := range events {
		require.True(t, event.isAcknowledged)
	}
	knownfailure.Expect(t, "two serial queues that await each other's later events are in a deadlock", func(t require.TestingT) {
		for _, event := range events {
			require.NotNil(t, event.result)
		}
	})
}
