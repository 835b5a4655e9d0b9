package runs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func isSavedAfterPageStall(t *testing.T, functionError string, pageStall time.Duration, attempt uint32) (isSaved bool) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.functionError = functionError
		request := newRequest("a")
		request.Attempt, request.Version.Config.TimeoutMs = attempt, uint32(2*handlerTime.Milliseconds())
		f.release(request)
		f.update(func() { f.pageStall = pageStall })
		go f.Run(t.Context())
		finishRuns()
		isSaved = f.outcomes[0].Result != nil
	})
	return isSaved
}

func TestErrorAfterAWaitForPagesIsNotSaved(t *testing.T) {
	for _, test := range []struct {
		functionError string
		pageStall     time.Duration
		attempt       uint32
		isSaved       bool
	}{
		{"TimeoutError", 250 * time.Millisecond, 1, false},
		{"TimeoutError", 200 * time.Millisecond, 1, true},
		{"TimeoutError", 2 * time.Second, 4, false},
		{"TimeoutError", 2 * time.Second, 5, true},
		{"CardDeclined", 900 * time.Millisecond, 1, true},
		{"PaymentFailed", time.Second, 1, false},
		{runtimeapi.ErrorTypeTimeout, 2 * time.Second, 1, true},
		{"", 2 * time.Second, 1, true},
	} {
		require.Equal(t, test.isSaved, isSavedAfterPageStall(t, test.functionError, test.pageStall, test.attempt), "%+v", test)
	}
}

// The handler's timer of 500 ms expires during the wait, and it raises an error of its own.
func TestRenamedTimeoutAfterAShortWaitForPagesIsNotSaved(t *testing.T) {
	isSaved := isSavedAfterPageStall(t, "PaymentFailed", 600*time.Millisecond, 1)
	knownfailure.Expect(t, "A timeout that a wait for pages or a CPU causes is saved under another name", func(t require.TestingT) {
		require.False(t, isSaved)
	})
}
