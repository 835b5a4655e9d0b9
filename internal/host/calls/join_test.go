package calls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestCalleeTimeBeforeAJoinDoesNotReduceTheStall(t *testing.T) {
	var stall time.Duration
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		f.acceptedAt[f.getIDPrefix()+"0-0"], f.resultDelay = time.Now().Add(-calleeTime*9/10), time.Second
		run := f.startRun(t, 0, nil)
		invoke(t.Context(), run)
		stall = run.GetStall().Duration
	})
	knownfailure.Expect(t, "a callee's time before a join reduces the caller's stall", func(t require.TestingT) {
		require.Equal(t, time.Second-callOverhead, stall)
	})
}
