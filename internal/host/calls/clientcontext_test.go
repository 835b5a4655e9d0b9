package calls

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

func sendClientContext(t *testing.T, run Caller, sdkID, clientContext string, timeout time.Duration) *httptest.ResponseRecorder {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(`{"order":1}`))
	request.Header.Set("X-Amz-Client-Context", base64.StdEncoding.EncodeToString([]byte(clientContext)))
	request.Header.Set("Amz-Sdk-Invocation-Id", sdkID)
	response := httptest.NewRecorder()
	run.ServeHTTP(response, request)
	return response
}

func TestCallWithAnotherClientContextDoesNotJoinAnAbandonedCall(t *testing.T) {
	const first = `{"custom":{"tenant":9007199254740992}}`
	for _, other := range []string{`{"custom":{"tenant":9007199254740993}}`, `{"custom":{"tenant":9007199254740992},"env":{"locale":"de"}}`, `{"custom":1}`, ""} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			run := f.startRun(t, 0, nil)
			sendClientContext(t, run, rand.Text(), first, calleeTime/2)
			sentAt := time.Now()
			sendClientContext(t, run, rand.Text(), other, time.Hour)
			require.Equal(t, time.Hour, time.Since(sentAt), "the call has got an answer")

			run = restartRun(t, run)
			require.Equal(t, f.getIDPrefix()+"0-0", sendClientContext(t, run, rand.Text(), first, calleeTime/2).Body.String())
			require.Equal(t, f.getIDPrefix()+"0-1", sendClientContext(t, run, rand.Text(), other, time.Hour).Body.String(), "a call after an answer")
		})
	}
}

func TestRetryWithAnotherClientContextSucceedsAfterAWrite(t *testing.T) {
	var divergence *Divergence
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		var last Caller
		for run := f.startRun(t, 0, nil); run != nil; run = restartRun(t, run) {
			sendClientContext(t, run, rand.Text(), `{"custom":{"attempt":1}}`, calleeTime/2)
			require.NoError(t, run.BeforeNetworkWrite(anyWrite))
			sendClientContext(t, run, rand.Text(), `{"custom":{"attempt":2}}`, time.Minute)
			last = run
		}
		if divergence = finishRun(t, last, nil); divergence != nil {
			require.Contains(t, divergence.Message, "another ClientContext")
		}
	})
	knownfailure.Expect(t, "each restart repeats the recorded timeout", func(t require.TestingT) { require.Nil(t, divergence) })
}

// The first run's sandbox has cached the answer for tenant a.
func TestRerunGetsNoAnswerForAnotherClientContext(t *testing.T) {
	var recordedID, rerunID string
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		recordedID = sendClientContext(t, f.startRun(t, 0, nil), rand.Text(), `{"custom":{"tenant":"b"}}`, time.Hour).Body.String()
		rerunID = sendClientContext(t, f.startRun(t, 0, nil), rand.Text(), `{"custom":{"tenant":"a"}}`, time.Hour).Body.String()
	})
	require.NotEmpty(t, recordedID)
	knownfailure.Expect(t, "the journal holds no client context", func(t require.TestingT) { require.NotEqual(t, recordedID, rerunID) })
}

func TestRetryJoinsItsCallWithOtherTraceIDs(t *testing.T) {
	for _, retry := range []struct{ first, sdkID, second string }{
		{`{"custom":{"tenant":1,"traceparent":"00-a-1-01"}}`, "b", `{"custom": {"traceparent":"00-a-2-01", "tracestate":"dd=p:2", "tenant":1}}`},
		{`{"Custom":{"_datadog":{"x-datadog-parent-id":"1"}}}`, "b", `{"Custom":{"_datadog":{"x-datadog-parent-id":"2"}}}`},
		{"", "b", `{"w3c":{"traceparent":"00-a-2-01"},"custom":{"X-B3-SpanId":"2","x-datadog-parent-id":"2","X-Amzn-Trace-Id":"Root=2"}}`},
		{`{"custom":{"attempt":1}}`, "a", `{"custom":{"attempt":2}}`}, // the SDK's own retry
	} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			run := f.startRun(t, 0, nil)
			sendClientContext(t, run, "a", retry.first, calleeTime/2)
			require.Equal(t, f.getIDPrefix()+"0-0", sendClientContext(t, run, retry.sdkID, retry.second, time.Hour).Body.String(), retry.second)
		})
	}
}
