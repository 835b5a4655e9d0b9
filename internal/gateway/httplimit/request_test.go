package httplimit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestUnverifiedRequestsLeaveRoomForASignedOneOfTheirFunction(t *testing.T) {
	limiter, account := New(ComputeLimits(1<<30, 1024)), Account{Class: ClassSigned, Name: "f"}
	for range 10_000 {
		limiter.Admit(account, nil, 0)
	}
	knownfailure.Expect(t, "uploads with a wrong signature fill a function's share of signed requests", func(t require.TestingT) {
		require.NotNil(t, limiter.Admit(account, nil, 0))
	})
}
