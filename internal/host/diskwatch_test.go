package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledDiskEndsABuildAndDeclinesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		watch := &diskWatch{probe: func() { <-resume }}
		go func() { _ = watch.run(t.Context()) }()
		buildCount := 0
		build := func(context.Context) error {
			buildCount++
			<-resume
			return nil
		}
		for range 2 {
			require.ErrorIs(t, runUntilFault(t.Context(), watch.getFault, build), errDiskStalled)
		}
		synctest.Wait()
		require.Equal(t, 1, buildCount)

		close(resume)
		time.Sleep(10 * diskStallIntervalCount * diskProbeInterval)
		require.NoError(t, runUntilFault(t.Context(), watch.getFault, build))
	})
}
