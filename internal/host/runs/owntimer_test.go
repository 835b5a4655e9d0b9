package runs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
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
		require.Equal(t, isRepeated, result.findTimerFault(0, time.Minute, false) != nil, body)
		require.NoError(t, result.findTimerFault(0, minLongPause-1, false), body)
	}
}

func TestOnlyAPauseRepeatsARunThatMayHaveUndoneACall(t *testing.T) {
	result := handlerResult{Result: runtimeapi.Result{FunctionError: "TimeoutError"}, pageStall: time.Second}
	require.NoError(t, result.findTimerFault(0, time.Minute, true))
	require.Error(t, result.findTimerFault(minLongPause, 0, true))
}

func TestWaitForACPUExplainsOnlyAnErrorNearTheDeadline(t *testing.T) {
	const timeout, cpuWait = 3 * time.Second, 1500 * time.Millisecond
	require.False(t, isDeadlineFault(time.Second, timeout, 0, cpuWait))
	require.True(t, isDeadlineFault(timeout/10, timeout, 0, cpuWait))
	require.True(t, isDeadlineFault(-time.Second, timeout, 0, cpuWait))
	require.False(t, isDeadlineFault(0, timeout, 0, timeout/10-1))
}

func TestWaitForACPURepeatsARunOnlyOnce(t *testing.T) {
	getCPUWait := func() time.Duration { return time.Minute }
	for request, expected := range map[*wire.ReleaseRequest]time.Duration{
		{Attempt: 1}: time.Minute,
		{Attempt: 2}: 0,
		{Attempt: 3, RetryCount: 1, ExemptAttemptCount: 1}: time.Minute,
		{Attempt: 4, RetryCount: 1, ExemptAttemptCount: 1}: 0,
	} {
		require.Equal(t, expected, getDoubtedCPUWait(request, "Error", getCPUWait), request)
	}
}
