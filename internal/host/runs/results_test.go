package runs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestHostStartsNoRunWhileItsUncommittedResultsExceedTheLimit(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		go f.Run(t.Context())
		f.paddingBytes = 6 << 20
		nextID := 'A'
		releaseNext := func() wire.ReleaseStatus {
			nextID++
			return f.release(newRequest(string(nextID)))
		}
		for round := range uint64(2) {
			f.update(func() { f.isLedgerDown = true })
			// Ten results fit in 64 MiB, and the eleventh keeps the only slot.
			for range 11 {
				require.Equal(t, running, releaseNext())
				finishRuns()
			}
			require.Equal(t, rejected, releaseNext())
			f.update(func() { f.isLedgerDown = false })
			f.store = f.openStream(round+2, map[uint32]uint64{1: 5})
			synctest.Wait()
			require.Zero(t, f.pool.GetCounts().Busy())
		}
	})
}
