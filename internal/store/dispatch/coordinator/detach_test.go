package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/store/ledger"
)

func newCallers(count int) (*Coordinator, *invocation, []*Caller) {
	inv := &invocation{}
	for range count {
		inv.addCaller(&Caller{})
	}
	return &Coordinator{invocations: map[ledger.Key]*invocation{{}: inv}}, inv, slices.Clone(inv.callers)
}

func TestDetachRemovesOnlyItsCaller(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, inv, callers := newCallers(8)
		for _, caller := range rapid.SliceOf(rapid.SampledFrom(append(callers, &Caller{}))).Draw(t, "detached") {
			c.Detach(caller)
		}
		for _, caller := range callers {
			require.Equal(t, !caller.isDone, slices.Contains(inv.callers, caller))
		}
	})
}

// A search for each caller takes 10^12 steps here, and exceeds the test's timeout.
func TestMillionsOfCallersCanLeaveOneInvocation(t *testing.T) {
	c, inv, callers := newCallers(2_000_000)
	for _, caller := range callers {
		c.Detach(caller)
	}
	require.Empty(t, inv.callers)
}
