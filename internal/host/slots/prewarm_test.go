package slots_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrewarmEvictsOnlyWhatNoPrewarmHolds(t *testing.T) {
	runWithPool(t, 4, func(t *testing.T, f *fixture) {
		f.Prewarm(versionA, 1, time.Hour)
		first, second := f.Claim(1, versionB), f.Claim(2, versionB)
		f.Claim(3, versionB)
		synctest.Wait()
		first.Free(true)
		second.Free(true)
		require.Len(t, f.Prewarm(newVersion(9), 4, time.Hour), 2)
		require.Equal(t, 3, f.GetCounts().Prewarmed)
		f.Claim(4, versionA)
		require.Equal(t, 2, f.GetCounts().Prewarmed)
	})
}
