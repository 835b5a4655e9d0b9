package corpus

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

// restoreAnHourLater returns a copy that sees an hour since its checkpoint.
func (f *function) restoreAnHourLater() process { return f.takeAgedSnapshot(time.Hour)() }

// takeAgedSnapshot returns a function that restores a copy which sees age since its checkpoint.
func (f *function) takeAgedSnapshot(age time.Duration) (restore func() process) {
	_, err := manager.Snapshot(f.t.Context(), f.directory, f.spec)
	require.NoError(f.t, err)
	return f.openAgedSnapshot(age)
}

func (f *function) openAgedSnapshot(age time.Duration) (restore func() process) {
	description, err := checkpoint.Load(os.DirFS(f.directory))
	require.NoError(f.t, err)
	description.CapturedAt = description.CapturedAt.Add(-age)
	encoded, err := json.Marshal(description)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, checkpoint.DescriptionFile), encoded, 0o644))
	return f.openSnapshot()
}

// Each of these has a heap of 150 MB or more, a token and a periodic timer of 10 minutes. It returns
// whether the token has expired, how often the timer has fired, and /proc/self/statm.
const (
	idleNodeSource = `
const seats = Array.from({ length: 2e6 }, (_, index) => ({ index, name: "seat" + index }));
const expiresAt = performance.now() + 600_000;
let tickCount = 0;
setInterval(() => tickCount++, 600_000);
exports.handler = async () => {
  await require("node:timers/promises").setTimeout(1000);
  return [performance.now() > expiresAt && seats.length > 0, tickCount, require("node:fs").readFileSync("/proc/self/statm", "utf8")];
};`
	idlePythonSource = `
import threading, time
seats = [{"index": index, "tags": [index]} for index in range(600_000)]
expires_at, ticks = time.monotonic() + 600, []
def tick():
    while True:
        time.sleep(600)
        ticks.append(1)
threading.Thread(target=tick, daemon=True).start()
def handler(event, context):
    garbage = [[] for _ in range(100_000)]  # enough for a full collection
    time.sleep(1)
    return [time.monotonic() > expires_at, len(ticks), open("/proc/self/statm").read()]`
)

func TestTimeHasPassedInACopyAndNoCollectorReadsItsHeap(t *testing.T) {
	t.Parallel()
	newGoFunction := func(t *testing.T, name, value string) *function {
		f := golang.newFunction(t, "idle_heap")
		f.spec.Env[name] = value
		return f
	}
	for name, newFunction := range map[string]func(*testing.T) *function{
		"go":            func(t *testing.T) *function { return golang.newFunction(t, "idle_heap") },
		"go collecting": func(t *testing.T) *function { return newGoFunction(t, "COLLECTING", "1") },
		"go GOGC=off":   func(t *testing.T) *function { return newGoFunction(t, "GOGC", "off") },
		"nodejs":        func(t *testing.T) *function { return node.newInlineFunction(t, ".js", idleNodeSource) },
		"python":        func(t *testing.T) *function { return python.newInlineFunction(t, ".py", idlePythonSource) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := decodeJSON[[3]any](t, newFunction(t).restoreAnHourLater().call("0"))
			require.Equal(t, []any{true, 1.0}, result[:2])
			var mappedPages, residentPages int
			_, err := fmt.Sscan(result[2].(string), &mappedPages, &residentPages)
			require.NoError(t, err)
			t.Logf("%d MB are resident", residentPages>>8)
			require.Less(t, residentPages>>8, 100)
		})
	}
}
