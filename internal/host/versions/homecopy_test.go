package versions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
)

// A cache without room must not keep the cluster from being fully replicated for ever.
func TestAwaitedCopiesAreStoredDuringAPauseAsFarAsTheyFit(t *testing.T) {
	f := newPlanFixture(t)
	f.config.OnSettledCopiesChange = func() {}
	f.PauseStoring(time.Hour)
	var entries []PlanEntry
	var expectedDigest uint64
	for index := range fittingCount + 2 {
		awaited := f.deploy(float32(100 - index))
		awaited.IsAwaited = true
		entries, expectedDigest = append(entries, awaited), expectedDigest^placement.KeyOf(awaited.Version.Manifest)
		f.UpdatePlan(false, []PlanEntry{awaited})
		require.Eventually(t, func() bool { return f.GetSettledCopiesDigest() == expectedDigest }, waitTimeout, pollInterval)
		if index < fittingCount {
			require.Equal(t, 1000, f.measureStored(f.chunks[awaited.Version]))
		}
	}
	f.waitStored(entries)
}
