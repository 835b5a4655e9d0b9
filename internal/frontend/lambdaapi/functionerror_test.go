package lambdaapi

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestFunctionErrorTranslation(t *testing.T) {
	const exited = "RequestId: 1 Error: Runtime exited with error: "
	for saved, expected := range map[errorObject]any{
		{"ValueError", "sold out"}:                                            errorObject{"ValueError", "sold out"},
		{"Sandbox.Timeout", "Task timed out"}:                                 errorObject{"Sandbox.Timedout", "Task timed out"},
		{"Runtime.ExitError", exited + "out of memory: the limit is 128 MB"}:  errorObject{"Runtime.OutOfMemory", exited + "signal: killed"},
		{"Runtime.AfterRestoreError", "no database"}:                          kindSnapStart,
		{"Runtime.ExitError", "After-restore hooks did not finish: exited"}:   kindSnapStart,
		{"Sandbox.Timeout", "After-restore hooks timed out after 10 seconds"}: kindSnapStartTimeout,
	} {
		body, err := json.Marshal(saved)
		require.NoError(t, err)
		result := &wire.Result{Body: body, FunctionError: saved.Type}
		if err := translateFunctionError(result); err != nil {
			require.Equal(t, expected, classifyError(err).kind)
			continue
		}
		var actual errorObject
		require.NoError(t, json.Unmarshal(result.Body, &actual))
		require.Equal(t, expected, actual)
	}
}
