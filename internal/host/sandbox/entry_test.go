package sandbox

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// Each function delays its bootstrap between the reading of the event and the call of the handler.
func TestEntryTimeIsThatOfTheHandlerCall(t *testing.T) {
	t.Parallel()
	for event, fixture := range map[string]runtimeFixture{
		"return delayed_until_ms": python.withInit(pythonPrelude + `
bootstrap = sys.modules["__main__"]
def decode_slowly(body, decode=bootstrap.decode_json):
    global delayed_until_ms
    time.sleep(0.05)
    delayed_until_ms = time.time_ns() // 1000000
    return decode(body)
bootstrap.decode_json = decode_slowly`),
		"return delayedUntilMs": node.withInit(`
const { parse } = JSON;
JSON.parse = (text) => {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
  globalThis.delayedUntilMs = Date.now();
  return parse(text);
};`),
	} {
		s := restore(t, fixture.openImage(t))
		for range 2 {
			result, err := tryInvoke(t.Context(), s, event)
			require.NoError(t, err)
			delayedUntilMs, err := strconv.ParseInt(string(result.Body), 10, 64)
			require.NoError(t, err)
			require.WithinRange(t, result.EnteredAt, time.UnixMilli(delayedUntilMs), time.Now())
		}
	}
}

func TestEntryTimeOfTheGoClientIsThatOfTheHandlerCall(t *testing.T) {
	t.Parallel()
	for _, handler := range []string{"slow-decoder", "interface"} {
		function := golang
		function.spec.Env = map[string]string{"HANDLER": handler}
		s := restore(t, function.openImage(t))
		for range 2 {
			var readAt time.Time
			result, err := s.Invoke(t.Context(), runtimeapi.Invocation{
				ID: "id", Event: []byte(`""`), Timeout: testTimeout, OnDelivered: func(at time.Time) { readAt = at },
			})
			require.NoError(t, err)
			var bounds []time.Time
			require.NoError(t, json.Unmarshal(result.Body, &bounds), "%s", result.Body)
			require.WithinRange(t, result.EnteredAt, bounds[0], bounds[1])
			require.True(t, result.EnteredAt.After(result.DeliveredAt))
			require.NotEqual(t, readAt, result.EnteredAt)
		}
	}
}

func TestEntryTimeOfAnotherClientFollowsItsRead(t *testing.T) {
	t.Parallel()
	image := golang.openImage(t)
	image.process.RecordsEntryTime = false // as in the snapshots of earlier releases
	s := restore(t, image)
	invoke[any](t, s, "")
	s.supervisor.SetFrozen(tracee.Suspended, true)
	freezeAndWait(t, s)
	continuedAt := time.Now().Add(100 * time.Millisecond)
	time.AfterFunc(time.Until(continuedAt), func() { s.supervisor.SetFrozen(tracee.Suspended, false) })
	var deliveredAt time.Time
	result, err := s.Invoke(t.Context(), runtimeapi.Invocation{
		ID: "id", Event: []byte(`""`), Timeout: testTimeout, OnDelivered: func(at time.Time) { deliveredAt = at },
	})
	require.NoError(t, err)
	require.WithinRange(t, result.EnteredAt, continuedAt, time.Now())
	require.Equal(t, deliveredAt, result.EnteredAt)
}

func TestNodeHeapNeedsFewMappings(t *testing.T) {
	t.Parallel()
	image := node.withInit("globalThis.table = Array.from({length: 2e6}, (_, key) => ({key, name: 'seat' + key}))").openImage(t)
	require.Less(t, len(image.process.Mappings), 250) // the heap has 600 pages of V8
	require.Equal(t, "seat1999999", invoke[string](t, restore(t, image), "gc(); return table.at(-1).name"))
}
