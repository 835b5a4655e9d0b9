package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

// A record that is gone from tables with valid checksums looks like one that was never written, until a scrub has read its group.
func TestLeaderAnswersNothingWithoutARecordThatPebbleLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, savedValue)
	group, _ := c.waitForGroup(1)
	require.NoError(t, group.EditRecords(deleteRegister))
	actual, err := c.execute(testTimeout, 1, operationRead, 1, nil)
	knownfailure.Expect(t, "a leader answers without a record that its database has lost", func(t require.TestingT) {
		if err == nil {
			require.Equal(t, savedValue, actual)
		}
	})
}
