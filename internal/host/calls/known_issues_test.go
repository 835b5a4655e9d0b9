package calls

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// A nested invocation that an earlier release accepted has no RootArrivalUnixNs. Its repeat after expiry has one.
func TestNestedInvocationOfAnEarlierReleaseKeepsTheIDsOfItsCallsAfterExpiry(t *testing.T) {
	var originalID, repeatedID string
	runWithCallContext(t, nil, func(t *testing.T, f *fakeCluster) {
		findCallID := func(arrivalUnixNs, rootArrivalUnixNs int64) string {
			f.update(func() { clear(f.acceptedAt) })
			run := f.server.NewCaller(&wire.ReleaseRequest{
				Run: &wire.RunID{Function: "order", InvocationId: storedIDPrefix + "0-0"}, CallDepth: 1,
				ArrivalUnixNs: arrivalUnixNs, RootArrivalUnixNs: rootArrivalUnixNs,
				Version: &wire.Version{Config: &wire.FunctionConfig{AllowInvoke: []string{"payment"}}},
			})
			defer run.Close()
			id := invoke(t.Context(), run)
			require.Equal(t, []string{id}, f.listAcceptedIDs())
			return id
		}
		originalID, repeatedID = findCallID(10, 0), findCallID(20, 1)
		require.Equal(t, repeatedID, findCallID(10, 1), "both uses have RootArrivalUnixNs")
	})
	knownfailure.Expect(t, "Nested calls that expire across an upgrade get new IDs", func(t require.TestingT) {
		require.Equal(t, originalID, repeatedID)
	})
}

func TestRerunDoesNotConfirmWhatAnEarlierRunHasUndone(t *testing.T) {
	var isConfirmedWithoutSeat bool
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		// runOrder returns the IDs of the invocations that have answered.
		runOrder := func() (holdID, paymentID string) {
			run := f.startRun(t, 0, nil)
			defer run.Close()
			sendStep := func(payload string, timeout time.Duration) string {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				response := httptest.NewRecorder()
				run.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/2015-03-31/functions/payment/invocations", strings.NewReader(payload)))
				if ctx.Err() != nil {
					return ""
				}
				return response.Body.String()
			}
			if holdID, paymentID = sendStep(`"hold"`, time.Hour), sendStep(`"pay"`, calleeTime/2); paymentID == "" {
				sendStep(`"release"`, time.Hour)
			}
			return holdID, paymentID
		}
		firstHoldID, paymentID := runOrder()
		require.Empty(t, paymentID)
		require.Len(t, f.listAcceptedIDs(), 3)
		holdID, paymentID := runOrder()
		isConfirmedWithoutSeat = holdID == firstHoldID && paymentID != ""
	})
	knownfailure.Expect(t, "a rerun gets the saved result of a call that an earlier run has undone", func(t require.TestingT) {
		require.False(t, isConfirmedWithoutSeat)
	})
}
