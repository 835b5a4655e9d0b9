package runs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// The runs have failed before their handlers. A rerun that followed at once would get the host's cached error.
func TestRunThatReadsALostChunkDelaysItsRerun(t *testing.T) {
	const originWait = time.Minute
	for attempt, expectedDelay := range map[uint32]time.Duration{1: chunk.LossLifetime, 2: originWait + chunk.LossLifetime} {
		synctest.Test(t, func(t *testing.T) {
			table, startTime := &Table[Sandbox]{}, time.Now()
			table.config.WaitForOrigin = func(context.Context, *wire.Version) bool {
				time.Sleep(originWait)
				return false
			}
			require.False(t, table.delayRerun(t.Context(), &run{}, &wire.ReleaseRequest{Attempt: attempt}, handlerResult{}, chunk.ErrNotFound))
			require.Equal(t, expectedDelay, time.Since(startTime))
		})
	}
}
