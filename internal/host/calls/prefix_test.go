package calls

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

const botocoreUserAgent, javaScriptUserAgent = "Botocore/1.40.0", "aws-sdk-js/3.900.0"

// invokeAndCloseInAStall reads the host's first write of a long answer, and closes the connection while the host stalls.
// A timeout and a reader of a prefix both do that.
func invokeAndCloseInAStall(t *testing.T, run Caller, userAgent string, writesBeforeClose ...journal.Write) (id string) {
	const writeBytes = 256 << 10
	client, server := connectSockets(t)
	answerReceipt := receipt.NewAnswer(server, nil)
	answerReceipt.SetClient(userAgent, true)
	id = invoke(receipt.NewContext(t.Context(), answerReceipt), run)
	var group sync.WaitGroup
	group.Go(func() { _, _ = answerReceipt.Write(make([]byte, writeBytes+1)) }) // after an error, the read fails too
	_, err := io.ReadFull(client, make([]byte, writeBytes))
	require.NoError(t, err)
	group.Wait()
	for _, write := range writesBeforeClose {
		require.NoError(t, run.BeforeNetworkWrite(write))
	}
	time.Sleep(time.Hour)
	closeAndWait(t, client, server)
	return id
}

// requireEndAtNextCall makes an identical call, which must end the run without an answer.
func requireEndAtNextCall(t *testing.T, run Caller) {
	ctx, expire := context.WithCancel(t.Context())
	defer expire()
	run.StartClock(func() time.Duration { return 0 }, expire)
	invoke(ctx, run)
	require.Error(t, ctx.Err(), "the call has got an answer")
}

func restartRun(t *testing.T, run Caller) Caller {
	next := run.Restart()
	if next != nil {
		t.Cleanup(next.Close)
		next.StartClock(func() time.Duration { return 0 }, func() {})
	}
	return next
}

func TestCallThatMayBeARetryOrANewCallRestartsTheRun(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		firstID := invokeAndCloseInAStall(t, run, botocoreUserAgent)
		requireEndAtNextCall(t, run)
		require.Equal(t, []string{firstID}, f.listAcceptedIDs(), "a retry must not run again")

		run = restartRun(t, run)
		require.NotNil(t, run)
		require.Equal(t, firstID, invoke(t.Context(), run))
		require.Equal(t, f.getIDPrefix()+"0-1", invoke(t.Context(), run), "a reader of a prefix makes its second call")
		require.Nil(t, run.Restart())
		require.Nil(t, finishRun(t, run, nil))
	})
}

func TestCallThatIsAmbiguousInEveryRestartSavesAnError(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		var last Caller
		for run, runCount := f.startRun(t, 0, nil), 0; run != nil; run, runCount = restartRun(t, run), runCount+1 {
			require.Less(t, runCount, 6)
			invokeAndCloseInAStall(t, run, botocoreUserAgent)
			requireEndAtNextCall(t, run)
			last = run
		}
		failure := finishRun(t, last, &wire.JournalFailure{FunctionError: "Sandbox.Timeout"}).Failure
		require.Equal(t, ErrorTypeReplayDiverged, failure.FunctionError)
		require.Contains(t, string(failure.Body), "cannot tell whether a call of function payment is a retry")
		require.Len(t, f.listAcceptedIDs(), 1)
	})
}

// The handler writes after the head of the answer, times out in its body, reports that by a call, and retries.
func TestRetryAfterACallThatReportsATimeoutInTheBodySucceeds(t *testing.T) {
	var divergence *Divergence
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		invokeAndCloseInAStall(t, run, botocoreUserAgent, anyWrite)
		require.NotEmpty(t, sendPayload(t, run, "audit", time.Hour))
		requireEndAtNextCall(t, run)

		run = restartRun(t, run)
		require.NotEmpty(t, invoke(t.Context(), run))
		if divergence = finishRun(t, run, nil); divergence != nil {
			require.Contains(t, divergence.Message, "cannot tell whether a call of function payment is a retry")
		}
	})
	knownfailure.Expect(t, "the restarted run does not time out, and omits the call that has reported the timeout", func(t require.TestingT) {
		require.Nil(t, divergence)
	})
}

func TestRetryOfAClientThatCollectsItsAnswerJoinsWithoutARestart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		firstID := invokeAndCloseInAStall(t, run, javaScriptUserAgent)
		require.Equal(t, firstID, invoke(t.Context(), run))
		require.Nil(t, run.Restart())
	})
}

// The handler may have used only the head of the answer, and kept its connection open.
func TestCallAfterAnAbortedAnswerRestartsTheRun(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		store := slowStore{fakeCluster: f, delay: time.Hour}
		f.server.invoker = invoker.New(invoker.Config{Router: store, Ledger: store})
		_, server := connectSockets(t)
		run, answerReceipt := f.startRun(t, 0, nil), receipt.NewAnswer(server, nil)
		answerReceipt.SetClient(botocoreUserAgent, true)
		request := httptest.NewRequestWithContext(receipt.NewContext(t.Context(), answerReceipt), http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(`{"order":1}`))
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { run.ServeHTTP(httptest.NewRecorder(), request) })
		requireEndAtNextCall(t, run)
		require.NotNil(t, restartRun(t, run))
	})
}
