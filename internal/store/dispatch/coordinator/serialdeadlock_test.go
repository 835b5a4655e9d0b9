package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// countSerialTimeouts queues the events "first" and "second" of each serial function. The first awaits the second of the function's
// callee, if it has one.
func countSerialTimeouts(t *testing.T, functions []string, callees map[string]string) (timeoutCount int) {
	w := newQuietWorld(t, worldConfig{shardCount: 4, hostCount: 1, slotCount: 4}, 1, 500*time.Millisecond)
	handlers := map[string]*simHandler{}
	for _, function := range functions {
		steps := [][]simCall{{{function: callees[function], name: "second"}}}
		if callees[function] == "" {
			steps = nil
		}
		handlers[function] = buildCaller(1, steps...)
		handlers[function].listSteps = func(release *wire.ReleaseRequest) [][]simCall {
			return map[string][][]simCall{"first": steps}[release.Run.InvocationId]
		}
	}
	w.deployHandlers(handlers)
	w.queueShare = 1
	var events []*history
	for _, id := range []string{"first", "second"} {
		for _, function := range functions {
			events = append(events, w.checker.histories[w.sendRequest(ledger.Key{Function: function, InvocationID: id}, smallEvent, false).key])
		}
		w.advanceTime(decisionLimit)
	}
	w.advanceTime(10 * simBlockLimit)
	for _, event := range events {
		require.True(t, event.isAcknowledged)
		require.NotNil(t, event.result)
		if event.result.State.Result.FunctionError == timeoutError {
			timeoutCount++
		}
	}
	return timeoutCount
}

func TestSerialQueuesThatAwaitEachOthersLaterEventsFinish(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		callees              map[string]string
		expectedTimeoutCount int
	}{
		"two queues":             {map[string]string{"left": "right", "right": "left"}, 1},
		"three queues":           {map[string]string{"left": "middle", "middle": "right", "right": "left"}, 1},
		"a queue behind a cycle": {map[string]string{"left": "middle", "middle": "left", "right": "left"}, 1},
		"no cycle":               {map[string]string{"left": "middle", "middle": "right"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expectedTimeoutCount, countSerialTimeouts(t, []string{"left", "middle", "right"}, test.callees))
		})
	}
}
