package replication_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

var savedValue = []byte("saved")

func useShortTimeout(store *replicationtest.Store) {
	store.Config.FailureTimeout = 200 * time.Millisecond
}

func keepLeadership(store *replicationtest.Store) { store.Config.KeepLeadership() }

// waitForGroup returns the current leadership of a group and the index of its store.
func (c *testCluster) waitForGroup(groupID uint32) (group *replication.Group, index int) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		for index = range c.registers {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			group = c.registers[index].getGroup(groupID)
			isLeader := group != nil && group.ConfirmLeader(ctx) == nil
			if cancel(); isLeader {
				return true
			}
		}
		return false
	}, testTimeout, 10*time.Millisecond)
	return group, index
}

func TestSingleStoreKeepsWritesAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, savedValue)
	c.Kill(0)
	c.Restart(0)
	c.requireAll(1, savedValue)
	c.WaitForStatus("one store is not fully replicated", func(status *wire.StoreClusterStatus) bool { return !status.FullyReplicated })
}

func TestCommandsAreAppliedInSubmitOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	group, _ := c.waitForGroup(1)
	var proposals []*replication.Proposal
	for i := range 2000 {
		proposals = append(proposals, group.Submit(makeRequest(1, operationWrite, 1, bytes.Repeat([]byte{byte(i)}, 1000))))
	}
	for i, proposal := range proposals {
		appliedCount, err := proposal.Wait(t.Context())
		require.NoError(t, err)
		require.Equal(t, i+1, appliedCount)
	}
}

func TestBatchesGetTheirOwnResultsInOrder(t *testing.T) {
	t.Parallel()
	// With more stores, a leader whose write is slow may hand over, and rightly fail the remaining batches.
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	group, _ := c.waitForGroup(1)
	const batchCount = 50
	outcomes := make(chan []any, batchCount)
	for size := 1; size <= batchCount; size++ {
		commands := slices.Repeat([][]byte{makeRequest(1, operationWrite, 1, make([]byte, 1000))}, size)
		require.NoError(t, group.SubmitBatch(commands, func(results []any, _ error) { outcomes <- results }))
	}
	appliedCount := 0
	for size := 1; size <= batchCount; size++ {
		results := <-outcomes
		require.Len(t, results, size)
		appliedCount += size
		require.Equal(t, appliedCount, results[size-1])
	}
}

func TestReaderIsScopedToItsGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.writeAll(1, savedValue)
	group, _ := c.waitForGroup(1)
	keyCount := 0
	require.NoError(t, group.Read(func(state kv.Reader) {
		state.Scan(nil, nil, func(_, _ []byte) bool { keyCount++; return true })
	}))
	require.Equal(t, 2, keyCount, "expected the register and one request ID")
}

func TestScanSeesWritesThatAreOnlyInTheCache(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	group, _ := c.waitForGroup(1)
	for value := range byte(50) { // The periodic save can precede only a few of the scans.
		_, err := group.Propose(t.Context(), makeRequest(1, operationWrite, 1, []byte{value}))
		require.NoError(t, err)
		var actual []byte
		require.NoError(t, group.Read(func(state kv.Reader) {
			state.Scan([]byte{1}, []byte{1, 0}, func(_, value []byte) bool { actual = bytes.Clone(value); return true })
		}))
		require.Equal(t, []byte{value}, actual)
	}
}

// Under the race detector on a busy machine, one copy of the large command takes seconds. There this test is not parallel,
// and avoids the disk in memory, which copies its whole log at each sync.
func TestLargeCommandsReplicateBesideSmallOnes(t *testing.T) {
	if !isRaceDetectorEnabled {
		t.Parallel()
	}
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		if isRaceDetectorEnabled {
			store.Config.FileSystem, store.Config.DataDirectory = vfs.Default, t.TempDir()
		}
	})
	large := bytes.Repeat([]byte("0123456789abcdef"), 6<<20/16)
	var writers sync.WaitGroup
	for key, value := range [][]byte{large, savedValue, large[:100<<10]} {
		writers.Go(func() {
			for range 3 {
				_, err := c.execute(testTimeout, 1, operationWrite, byte(key), value)
				assert.NoError(t, err)
			}
		})
	}
	writers.Wait()
	c.Kill(c.Leader(1))
	actual, err := c.execute(testTimeout, 1, operationRead, 0, nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, actual))
}

func TestLeaderWithoutQuorumConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, keepLeadership)
	group, index := c.waitForGroup(1)
	c.SetIsolated(index, true)

	// The first commands fill the pipeline, so that the large ones count toward the limit without being written.
	// Writing them to a disk in memory takes seconds under the race detector.
	var proposals []*replication.Proposal
	for range replication.MaxPipelinedEntries {
		proposals = append(proposals, group.Submit(makeRequest(1, operationWrite, 1, make([]byte, 200<<10))))
	}
	command := makeRequest(1, operationWrite, 1, make([]byte, 20<<20))
	proposals = append(proposals, group.Submit(command), group.Submit(command), group.Submit(command), group.Submit(command))
	require.True(t, isNotLeader(group.ConfirmLeader(t.Context())))
	for i, proposal := range proposals {
		_, err := proposal.Wait(t.Context())
		require.Error(t, err)
		if i == len(proposals)-1 && !isNotLeader(err) {
			require.ErrorIs(t, err, replication.ErrOverloaded)
		}
	}
	c.writeAll(1, savedValue)
	c.SetIsolated(index, false)
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)

	_, err := group.Propose(t.Context(), command[:requestHeaderSize])
	require.True(t, isNotLeader(err), "an ended leadership must stay ended, got %v", err)
}

func TestLeaderIsReplacedUnderOneWayPartition(t *testing.T) {
	t.Parallel()
	for name, isInbound := range map[string]bool{"leader cannot receive": true, "leader cannot send": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, useShortTimeout)
			leader := c.Leader(1)
			for other := range 3 {
				if isInbound {
					c.network.setLoss(other, leader, 1)
				} else {
					c.network.setLoss(leader, other, 1)
				}
			}
			c.writeAll(1, savedValue)
			c.requireAll(1, savedValue)
		})
	}
}

func TestStatusReportsAFailedStoreAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.SetIsolated(2, true)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.FullyReplicated)
	require.False(t, status.Stores[2].IsLive)
}

func TestLeadersReturnToARestartedStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 6}, nil)
	c.Kill(0)
	c.writeAll(1, savedValue)
	c.Restart(0)
	c.WaitForStatus("each store leads two shards", func(status *wire.StoreClusterStatus) bool {
		counts := map[string]int{}
		for _, group := range status.Groups[:6] {
			counts[group.Leader]++
		}
		return counts["store-0"] == 2 && counts["store-1"] == 2 && counts["store-2"] == 2
	})
	c.requireAll(1, savedValue)
}

func TestUnknownCommandStopsTheStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	group, _ := c.waitForGroup(1)
	proposal := group.Submit(makeRequest(1, operationUnknown, 1, savedValue))
	require.ErrorContains(t, c.WaitForExit(0), "this binary cannot apply")
	_, err := proposal.Wait(t.Context())
	require.Error(t, err)
	c.Restart(0)
	require.ErrorContains(t, c.WaitForExit(0), "this binary cannot apply", "a restart must not skip the command")
}

func isNotLeader(err error) bool {
	return status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "this store is not the leader")
}
