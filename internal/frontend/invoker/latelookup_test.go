package invoker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// saturatedLedger has a result for every ID, and no CPU to send it in time.
type saturatedLedger struct{ scriptedLedger }

func (*saturatedLedger) StartCall(_ uint32, _ transport.Class, _ *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	reply := time.AfterFunc(2*DecisionTimeout, func() { replies <- &wire.InvocationState{Status: statusCompleted, Result: &wire.Result{}} })
	return func() { reply.Stop() }
}

func TestCompletedIDGetsItsResultFromASaturatedStore(t *testing.T) {
	var submitStatus string
	synctest.Test(t, func(t *testing.T) {
		ledger := &saturatedLedger{}
		i := New(Config{Router: ledger, Ledger: ledger})
		state, err := i.Get(t.Context(), "f", "id", 0)
		require.NoError(t, err)
		require.Equal(t, statusCompleted, state.Status)
		submitStatus = submit(t, i, Request{}, 2)
	})
	knownfailure.Expect(t, "a submit of a completed ID gets 503 when its lookup misses the decision deadline", func(t require.TestingT) {
		require.Equal(t, "COMPLETED", submitStatus)
	})
}
