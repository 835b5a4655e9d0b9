package memory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

// Both functions are measured at 1 MB. The runs of "report" then exhaust the memory together, with no sample in between,
// while the run of "payment" allocates a thirtieth of it.
func TestSurgeKillsNoRunOfAnotherFunction(t *testing.T) {
	const reportCount, paymentFraction = 40, 1.0 / 30
	var paymentScore, reportScore float64
	runWithBudget(t, func(t *testing.T, f *fixture) {
		beginRun := func(function string) *fakeSandbox {
			sandbox := &fakeSandbox{}
			account := f.Open(&wire.Version{Function: function, Config: &wire.FunctionConfig{MemoryMb: 1024}}, sandbox)
			require.NoError(t, account.BeginRun(f.ctx))
			account.MarkDelivered()
			time.Sleep(time.Second)
			return sandbox
		}
		beginRun("payment")
		payment := beginRun("payment")
		var report *fakeSandbox
		for range reportCount {
			report = beginRun("report")
		}
		// The kernel ranks a sandbox by its fraction of the memory, less its share.
		paymentScore = paymentFraction - payment.share.Load().(float64)
		reportScore = (1-paymentFraction)/reportCount - report.share.Load().(float64)
	})
	knownfailure.Expect(t, "a surge of memory gets another function's run killed", func(t require.TestingT) {
		require.Less(t, paymentScore, reportScore)
	})
}
