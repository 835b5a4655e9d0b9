package calls

import (
	"testing"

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
