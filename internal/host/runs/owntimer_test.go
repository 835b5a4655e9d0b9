package runs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func TestWaitForACPURepeatsOnlyErrorsThatMentionATimeout(t *testing.T) {
	for body, isRepeated := range map[string]bool{
		`{"errorMessage":"<urlopen error timed out>"}`:                         true,
		`{"errorMessage":"context deadline exceeded"}`:                         true,
		`{"errorMessage":"This operation was aborted"}`:                        true,
		`connect ETIMEDOUT`:                                                    true,
		`{"errorMessage":"declined","stackTrace":["urlopen(url, timeout=5)"]}`: false,
	} {
		result := handlerResult{Result: runtimeapi.Result{FunctionError: "Error", Body: []byte(body)}}
		require.Equal(t, isRepeated, result.findTimerFault(0, time.Minute) != nil, body)
		require.NoError(t, result.findTimerFault(0, minLongPause-1), body)
	}
}
