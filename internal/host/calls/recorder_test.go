package calls

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

var anyWrite = journal.Write{Destination: "database:5432", ByteCount: 100, SinceInput: time.Hour}

func getLatestVersion() uint32 { return clusterversion.Latest }

type fakeJournals struct {
	commitTime time.Duration
	appendErr  error

	mu          sync.Mutex
	entries     map[string][]*wire.JournalEntry
	appendCount int
}

func (f *fakeJournals) AppendJournal(_ context.Context, request *wire.AppendJournalRequest) error {
	time.Sleep(f.commitTime)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.appendCount++; f.entries == nil {
		f.entries = map[string][]*wire.JournalEntry{}
	}
	f.entries[request.Run.InvocationId] = slices.Concat(f.entries[request.Run.InvocationId][:request.FirstIndex], request.Entries)
	return f.appendErr
}

func (f *fakeJournals) ReadJournal(_ context.Context, _, id string, _ uint64) (*wire.Journal, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &wire.Journal{Entries: f.entries[id]}, nil
}

// sendPayload calls without an SDK's ID. It returns the invocation that has answered within timeout, or "".
func sendPayload(t *testing.T, run Caller, payload string, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	response := httptest.NewRecorder()
	run.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(strconv.Quote(payload))))
	if response.Code != http.StatusOK {
		return ""
	}
	return response.Body.String()
}

func finishRun(t *testing.T, run Caller, failure *wire.JournalFailure) *Divergence {
	run.Close()
	divergence, err := run.CheckResult(t.Context(), failure)
	require.NoError(t, err)
	return divergence
}

func TestRerunDoesNotConfirmWhatAnEarlierRunHasUndone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		for range 2 {
			run := f.startRun(t, 0, nil)
			require.NotEmpty(t, sendPayload(t, run, "hold", time.Hour))
			require.Empty(t, sendPayload(t, run, "pay", calleeTime/2))
			require.NotEmpty(t, sendPayload(t, run, "release", time.Hour))
			require.Nil(t, finishRun(t, run, nil))
		}
		run := f.startRun(t, 0, nil) // Its timer does not expire.
		holdID, payID := sendPayload(t, run, "hold", time.Hour), sendPayload(t, run, "pay", time.Hour)
		require.Empty(t, sendPayload(t, run, "mail", time.Hour))
		time.AfterFunc(time.Hour, run.Close)
		require.Error(t, run.BeforeNetworkWrite(anyWrite))
		var saved errorObject
		require.NoError(t, json.Unmarshal(finishRun(t, run, nil).Failure.Body, &saved))
		require.Equal(t, ErrorTypeReplayDiverged, saved.Type)
		require.Equal(t, []listedCall{{"payment", holdID, true}, {"payment", payID, true}, {"payment", saved.Calls[2].ID, false}}, saved.Calls)
		require.ElementsMatch(t, []string{holdID, payID, saved.Calls[2].ID}, f.listAcceptedIDs())
	})
}

func TestRunWithNewCallsExpiresOnceARecordedCallIsOverdue(t *testing.T) {
	const recordedTime, lostTime, expectedTimeout = time.Minute, time.Hour, 130 * time.Second
	for _, repeatsCall := range []bool{false, true} {
		runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
			first := f.startRun(t, 0, nil)
			time.Sleep(recordedTime)
			recordedID := sendPayload(t, first, "recorded", time.Hour)

			run, startedAt := f.startRun(t, 0, nil), time.Now()
			expiry, expire := context.WithCancel(t.Context())
			defer expire()
			run.StartClock(func() time.Duration { return max(0, time.Since(startedAt)-lostTime) }, expire)
			var group sync.WaitGroup
			for _, payload := range []string{"new", "also new"} {
				group.Go(func() { assert.Equal(t, repeatsCall, sendPayload(t, run, payload, 2*lostTime) != "") })
			}
			time.Sleep(lostTime + expectedTimeout - time.Second)
			require.NoError(t, expiry.Err())
			if repeatsCall {
				require.Equal(t, recordedID, sendPayload(t, run, "recorded", time.Hour))
			}
			time.Sleep(2 * time.Second)
			require.Equal(t, repeatsCall, expiry.Err() == nil)
			group.Wait()
			require.Equal(t, repeatsCall, finishRun(t, run, nil) == nil)
		})
	}
}

func TestWriteAfterAnAbandonedNewCallIsHeld(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		require.NotEmpty(t, sendPayload(t, f.startRun(t, 0, nil), "pay at 10:00", time.Hour))
		run := f.startRun(t, 0, nil)
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		require.Empty(t, sendPayload(t, run, "pay at 10:01", time.Second))
		time.AfterFunc(time.Hour, run.Close)
		require.Error(t, run.BeforeNetworkWrite(anyWrite))
	})
}

// writeDuringBackoff has a rerun's new call time out while it waits for another thread's recorded write. Each of writes begins
// during the backoff before that call's retry, three seconds after the last. It returns their errors.
func writeDuringBackoff(t *testing.T, writes ...journal.Write) []error {
	writeErrors := make([]error, len(writes))
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, first, "optional", calleeTime/2))
		require.NoError(t, first.BeforeNetworkWrite(anyWrite))

		run := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, run, "optional", calleeTime/2))
		require.Empty(t, sendPayload(t, run, "mail", time.Second))
		var group sync.WaitGroup
		defer group.Wait()
		time.AfterFunc(time.Minute, run.Close)
		for index, write := range writes {
			group.Go(func() { writeErrors[index] = run.BeforeNetworkWrite(write) })
			time.Sleep(3 * time.Second)
		}
		sendPayload(t, run, "mail", time.Hour)
	})
	return writeErrors
}

// The handler has not given up, so the write can only be the recorded one of another thread.
func TestRetryOfAWaitingCallLetsTheRecordedWritePass(t *testing.T) {
	writeErr := writeDuringBackoff(t, anyWrite)[0]
	knownfailure.Expect(t, "a timeout of a waiting call holds the recorded write for good", func(t require.TestingT) { require.NoError(t, writeErr) })
}

func TestReactionToTheTimeoutOfAHeldWriteStaysHeldAfterARetry(t *testing.T) {
	require.Error(t, writeDuringBackoff(t, anyWrite, releaseWrite)[1])
}

// Only the wait for another thread's recorded call has made the new one time out.
func TestReactionToTheTimeoutOfAWaitingCallStaysHeldAfterTheRecordedCall(t *testing.T) {
	var writeErr error
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		require.NotEmpty(t, sendPayload(t, f.startRun(t, 0, nil), "recorded", time.Hour))
		run := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, run, "mail", 3*time.Second))
		require.NotEmpty(t, sendPayload(t, run, "recorded", time.Hour))
		time.AfterFunc(time.Minute, run.Close)
		writeErr = run.BeforeNetworkWrite(releaseWrite)
	})
	knownfailure.Expect(t, "writes pass again once the run has repeated every output", func(t require.TestingT) { require.Error(t, writeErr) })
}

// The write reaches the host before its HTTP server has noticed the closure.
func TestWriteThatOvertakesTheClosureOfAWaitingCallIsHeld(t *testing.T) {
	waitingReceipt, closeClient := newReceipt(t)
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		require.NotEmpty(t, sendPayload(t, f.startRun(t, 0, nil), "pay at 10:00", time.Hour))
		run := f.startRun(t, 0, nil)
		go invoke(receipt.NewContext(t.Context(), waitingReceipt), run)
		time.Sleep(200 * time.Millisecond)
		closeClient()
		time.AfterFunc(time.Minute, run.Close)
		require.Error(t, run.BeforeNetworkWrite(anyWrite))
	})
}

func TestWriteIsHeldOnceANewCallHasWaitedForAPlausibleTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		require.NotEmpty(t, sendPayload(t, f.startRun(t, 0, nil), "pay at 10:00", time.Hour))
		run := f.startRun(t, 0, nil)
		go sendPayload(t, run, "pay at 10:01", time.Hour)
		time.Sleep(400 * time.Millisecond)
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		time.Sleep(200 * time.Millisecond)
		time.AfterFunc(time.Minute, run.Close)
		require.Error(t, run.BeforeNetworkWrite(anyWrite))
	})
}

func TestProbeOfAConcurrentWriteStopsTheClockAndDoesNotDiverge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		time.AfterFunc(calleeTime/2, func() { assert.NoError(t, first.BeforeNetworkWrite(anyWrite)) })
		id := sendPayload(t, first, "pay", time.Hour)
		run, startedAt := f.startRun(t, 0, nil), time.Now()
		require.Equal(t, id, sendPayload(t, run, "pay", time.Hour))
		require.Equal(t, 600*time.Millisecond, time.Since(startedAt))
		require.Equal(t, 450*time.Millisecond, run.GetLoss().Total)
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		require.Nil(t, finishRun(t, run, nil))
	})
}

// compensate holds a seat, fails to charge over the network, and releases the seat.
func compensate(t *testing.T, run Caller) {
	sendPayload(t, run, "hold", time.Hour)
	require.NoError(t, run.BeforeNetworkWrite(anyWrite))
	require.False(t, run.MayHaveCompensated())
	sendPayload(t, run, "release", time.Hour)
	require.True(t, run.MayHaveCompensated())
}

func TestRunAfterACompensationWithoutAFinalErrorReportsItsDivergence(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		first := f.startRun(t, 0, nil)
		compensate(t, first)
		require.Nil(t, finishRun(t, first, &wire.JournalFailure{FunctionError: "PaymentFailed", Body: []byte("status 503")}))

		run := f.startRun(t, 1, nil)
		require.Nil(t, run.GetFinalFailure())
		sendPayload(t, run, "hold", time.Hour)
		require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		saved := finishRun(t, run, nil).Failure
		require.Equal(t, ErrorTypeReplayDiverged, saved.FunctionError)
		require.Contains(t, string(saved.Body), "status 503")
	})
}

func TestFinalErrorOfAnySizeIsTheResultOfEveryLaterRun(t *testing.T) {
	for _, paddingBytes := range []int{0, 2 << 20} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			first := f.startRun(t, 0, nil)
			require.Empty(t, sendPayload(t, first, "optional", calleeTime/2))
			compensate(t, first)
			body := []byte("status 503" + strings.Repeat("\x00", paddingBytes))
			require.Nil(t, finishRun(t, first, &wire.JournalFailure{FunctionError: "PaymentFailed", Body: body, IsFinal: true}))
			// An earlier release has let a later run fill a cache.
			f.journals.entries["order-1"] = append(f.journals.entries["order-1"], &wire.JournalEntry{Kind: &wire.JournalEntry_Call{Call: &wire.JournalCall{}}})
			for range 2 {
				run := f.startRun(t, 1, nil)
				failure := run.GetFinalFailure()
				require.Equal(t, "PaymentFailed", failure.GetFunctionError())
				require.Contains(t, string(failure.Body), "status 503")
				require.LessOrEqual(t, len(failure.Body), wire.SmallPayloadBytes)
				require.Nil(t, finishRun(t, run, failure))
			}
		})
	}
}

func TestRerunKnowsTheFailuresOfALostRun(t *testing.T) {
	for _, failureCount := range []int{1, 2, 1100} {
		runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
			first := f.startRun(t, 0, nil)
			var expectedIDs []string
			for range failureCount {
				expectedIDs = append(expectedIDs, f.invokeFailingCallee(t, first))
			}
			expectedIDs = append(expectedIDs, invoke(t.Context(), first))
			f.update(func() { clear(f.failedIDs) })
			appendCount := f.journals.appendCount
			for retryCount := range uint32(2) {
				run := f.startRun(t, retryCount, nil)
				for _, expectedID := range expectedIDs {
					require.Equal(t, expectedID, invoke(t.Context(), run))
				}
			}
			require.Equal(t, appendCount, f.journals.appendCount)
			require.Equal(t, expectedIDs[failureCount:], f.listAcceptedIDs())
		})
	}
}

func TestRetryRepeatsAFailedCallUnlessAWriteHasFollowed(t *testing.T) {
	for hasWritten, suffix := range map[bool]string{false: "-r1", true: ""} {
		runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
			first := f.startRun(t, 0, nil)
			failedID := f.invokeFailingCallee(t, first)
			if hasWritten {
				require.NoError(t, first.BeforeNetworkWrite(anyWrite))
			}
			require.Equal(t, hasWritten, first.EndsWithWrite())
			failure := &wire.JournalFailure{FunctionError: "Declined"}
			require.Nil(t, finishRun(t, first, failure))
			require.Same(t, failure, finishRun(t, f.startRun(t, 1, nil), nil).Failure, "a run without calls")
			for range 2 {
				require.Equal(t, failedID+suffix, invoke(t.Context(), f.startRun(t, 1, nil)))
				f.update(func() { clear(f.failedIDs) })
			}
			require.Equal(t, hasWritten, failure == finishRun(t, f.startRun(t, 1, nil), nil).Failure, "the next try contradicts the failure")
		})
	}
}

func TestNothingLeavesBeforeItsEntryHasCommitted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.journals.appendErr = errors.New("superseded")
		run := f.startRun(t, 0, nil)
		require.Empty(t, sendPayload(t, run, "pay", time.Hour))
		require.Empty(t, f.listAcceptedIDs())
		require.Error(t, run.BeforeNetworkWrite(anyWrite))
		run.Close()
		_, err := run.CheckResult(t.Context(), nil)
		require.ErrorIs(t, err, f.journals.appendErr)
	})
}

func TestEachCallCostsAtMostOneCommit(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		f.journals.commitTime = time.Millisecond
		run := f.startRun(t, 0, nil)
		for _, payload := range []string{"hold", "pay", "mail"} {
			sendPayload(t, run, payload, time.Hour)
			require.NoError(t, run.BeforeNetworkWrite(anyWrite))
		}
		require.Equal(t, 3, f.journals.appendCount)
		var group sync.WaitGroup
		for index := range 20 {
			group.Go(func() { sendPayload(t, run, strconv.Itoa(index), time.Hour) })
		}
		group.Wait()
		require.Nil(t, finishRun(t, run, nil))
		require.Equal(t, 5, f.journals.appendCount)
	})
}

func TestCallBeyondTheLimitIsRejected(t *testing.T) {
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		for range journal.MaxCallCount {
			require.Equal(t, http.StatusAccepted, sendCall(t.Context(), run, "Event").Code)
		}
		require.Contains(t, sendCall(t.Context(), run, "Event").Body.String(), "at most 10000 calls")
		require.Len(t, f.listAcceptedIDs(), journal.MaxCallCount)
	})
}

func TestIdenticalCallsWithoutAnSDKIDRunUnderOneRequestID(t *testing.T) {
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		run := f.startRun(t, 0, nil)
		ids := []string{sendPayload(t, run, "pay", time.Hour), sendPayload(t, run, "pay", time.Hour)}
		for range 2 { // The same holds for the calls of those two.
			require.NotEqual(t, ids[0], ids[1])
			require.Equal(t, ids[0], f.getRequestID(ids[0]))
			require.Equal(t, ids[0], f.getRequestID(ids[1]))
			for index, id := range ids {
				ids[index] = invoke(t.Context(), f.server.NewCaller(&wire.ReleaseRequest{
					Run: &wire.RunID{Function: "payment", InvocationId: id}, CallContext: f.callContexts[id],
					Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
				}))
			}
		}
	})
}

// The second acceptance follows a restore that lacks the first, or the expiry of its result.
func TestSecondAcceptanceRunsItsCallsUnderTheSameRequestIDs(t *testing.T) {
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		firstID := invoke(t.Context(), f.startRun(t, 0, nil))
		f.callContext, f.journals.entries = &wire.CallContext{Nonce: uint64(24 * time.Hour)}, nil
		require.Equal(t, firstID+"-r1", invoke(t.Context(), f.startRun(t, 0, nil)))
		require.Equal(t, firstID, f.getRequestID(firstID+"-r1"))
	})
}

func TestChainOfAnEarlierReleaseKeepsTheIDOfAnUnseenSuccess(t *testing.T) {
	runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
		f.callContext = nil
		require.Equal(t, storedIDPrefix+"0-0", f.retryAfterUnseenSuccess(t, storedIDPrefix+"0-0"))
	})
}

func TestFailureOfAnEarlierReleaseAnswersOnlyItsRound(t *testing.T) {
	for retryCount, suffix := range []string{"0-0", "0-0-r1"} {
		runWithFailingCluster(t, func(t *testing.T, f *failingCluster) {
			f.callContext, f.failedIDs[storedIDPrefix+"0-0"] = nil, true
			require.Equal(t, storedIDPrefix+suffix, invoke(t.Context(), f.startRun(t, uint32(retryCount), nil)))
		})
	}
}

func TestRecordOfAnEarlierReleaseNamesExpiredCalls(t *testing.T) {
	runWithCallContext(t, nil, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 3, []string{"failed-" + storedIDPrefix + "0-0", storedIDPrefix + "1-0", "lost-2"})
		require.Equal(t, []string{storedIDPrefix + "1-0", storedIDPrefix + "2-1"}, []string{invoke(t.Context(), run), invoke(t.Context(), run)})
	})
}
