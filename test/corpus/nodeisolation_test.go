package corpus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func TestNodeOutputEndsInItsOwnInvocationsLog(t *testing.T) {
	t.Parallel()
	restored := node.newInlineFunction(t, ".js", `
const fs = require("node:fs");
exports.handler = async (step) => {
  const text = "x".repeat(1 << 20) + "\n";
  console.log(text, "console", step);
  if (fs.writeSync(1, text) !== text.length) throw new Error("a short write");
  process.stderr.write(text + "end " + step + "\n");
};`).takeSnapshot()()
	for step := range 3 {
		result := restored.invoke(fmt.Sprint(step))
		require.Empty(t, result.FunctionError, "%s", result.Body)
		require.True(t, strings.HasSuffix(string(result.LogTail), fmt.Sprintf("end %d\n", step)), "the log of step %d lacks its last line", step)
	}
}

func TestNodeInvocationStartsOutsideThePreviousAsyncContext(t *testing.T) {
	t.Parallel()
	for _, handler := range []string{
		`async (user) => { const inherited = storage.getStore(); storage.enterWith(user); await null; return inherited; }`,
		`(user, context, callback) => {
  const inherited = storage.getStore();
  context.callbackWaitsForEmptyEventLoop = false;
  storage.run(user, () => setTimeout(callback, 1, null, inherited));
}`,
	} {
		restored := node.newInlineFunction(t, ".js", `
const storage = new (require("node:async_hooks").AsyncLocalStorage)();
exports.handler = `+handler).takeSnapshot()()
		for user := range 3 {
			require.Equal(t, "null", restored.call(fmt.Sprint(user)))
		}
	}
}

func TestNodeReceivesAClientContextOfAnyLength(t *testing.T) {
	t.Parallel()
	restored := node.newInlineFunction(t, ".js", `exports.handler = async (event, context) => context.clientContext.text.length + event;`).takeSnapshot()()
	for _, length := range []int{100, 16 << 10, 100, 100_000, 100} {
		result, err := restored.Invoke(t.Context(), runtimeapi.Invocation{
			ID: "id-1", Event: []byte("1"), Timeout: waitTimeout, ClientContext: `{"text":"` + strings.Repeat("x", length) + `"}`,
		})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(length+1), string(result.Body))
	}
}
