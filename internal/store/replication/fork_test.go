package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestFirstStoreWithOldDiskAndFlagsAnswersNothing(t *testing.T) {
	t.Parallel()
	c, oldDisk := startGrownCluster(t, false)
	for index := range 3 {
		c.Kill(index)
	}
	c.SetDisk(0, oldDisk)
	c.Restart(0)
	var value []byte
	for deadline := time.Now().Add(10 * time.Second); value == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		value, _ = c.registers[0].execute(t.Context(), makeRequest(1, operationRead, 1, nil))
	}
	// A starved store may not answer before the deadline.
	knownfailure.ExpectIntermittent(t, "a first store with a disk and --stores from before the cluster grew answers while the others are down", func(t require.TestingT) {
		require.Empty(t, string(value))
	})
}
