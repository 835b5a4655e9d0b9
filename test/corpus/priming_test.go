package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/sandbox"
)

// A copy must answer as a fresh process that has handled the same events.
func TestPrimedCopyContinuesAfterItsPrimeEvents(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]*function{
		"Python": python.newInlineFunction(t, ".py", "import random; random.seed(1)\ndef handler(event, context): return random.random() + event"),
		"Node.js": node.newInlineFunction(t, ".js", `let sum = 0;
exports.handler = async (event) => { sum = 2 * sum % 1009 + event; if (event === 2) throw new Error("expected"); return sum; };`),
		"Go": golang.newFunction(t, "derived_seed"),
	} {
		events := []string{"1", "2"}
		f.spec.Timeout, f.spec.PrimeEvents = waitTimeout, [][]byte{[]byte(events[0]), []byte(events[1])}
		selected, fresh := f.deployAs(barrier.Full), f.boot()
		require.Positive(t, selected.PrimeCount, "%s: %v", name, selected.causes)
		for index := range selected.PrimeCount {
			fresh.invoke(events[index%2])
		}
		require.Equal(t, fresh.call("3"), selected.restore().call("3"), name)
	}
}

func TestPrimingNeedsAFullSnapshot(t *testing.T) {
	t.Parallel()
	f := python.newInlineFunction(t, ".py", "import os; key, events = os.urandom(8), []\ndef handler(event, context): events.append(event); return events")
	f.spec.PrimeEvents = [][]byte{[]byte("1")}
	selected := f.deployAs(barrier.Early)
	require.Len(t, selected.causes, 1)
	require.Equal(t, "[2]", selected.restore().call("2"))
}

func TestUncaughtErrorOfAPrimeEventFailsTheSnapshotWithItsCause(t *testing.T) {
	t.Parallel()
	f := node.newInlineFunction(t, ".js", `exports.handler = () => new Promise(() => setTimeout(() => { throw new Error("uncaught"); }));`)
	f.spec.Timeout, f.spec.PrimeEvents = waitTimeout, [][]byte{[]byte("1")}
	_, err := manager.Snapshot(t.Context(), f.directory, f.spec)
	var failure *sandbox.InitError
	require.ErrorAs(t, err, &failure)
	require.Regexp(t, "exit status 129.*prime event", failure.Message)
	require.Contains(t, string(failure.LogTail), "uncaught")
}

// Two hundred rounds would leave each copy without memory or space.
func TestPrimingEndsBeforeItFillsTheSandbox(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"memory": `kept.append(b"a" * 4_000_000)`,
		"files":  `open("/tmp/" + context.aws_request_id, "wb").write(b"a" * 4_000_000)`,
	}, func(t *testing.T, statement string) {
		f := python.newInlineFunction(t, ".py", "kept = []\ndef handler(event, context): "+statement)
		f.spec.MemoryMB, f.spec.Timeout, f.spec.PrimeEvents = 128, waitTimeout, [][]byte{[]byte("1")}
		selected := f.deployAs(barrier.Full)
		require.InDelta(t, 10, selected.PrimeCount, 9)
		selected.restore().call("1")
	})
}
