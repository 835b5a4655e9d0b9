package replication_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// unavailableTime is how long a test checks that a group does not answer.
const unavailableTime = 1500 * time.Millisecond

func TestEachStoreCanBeWipedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	for index := range 3 {
		c.Kill(index)
		c.writeAll(byte(index), savedValue)
		c.Wipe(index)
		c.Restart(index)
		c.WaitFullyReplicated()
	}
	for index := range 3 {
		c.requireAll(byte(index), savedValue)
	}
}

// Stores 0 and 1 commit a write that store 2 misses. Store 1 then forgets it. Plain Raft would let
// stores 1 and 2 elect a leader without the write.
func TestForgetfulStoreDoesNotElectAStaleLeader(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"wiped", "rolled back"} {
		for _, holderFault := range []string{"killed before the poll", "cut off after the poll"} {
			t.Run(fault+"/holder "+holderFault, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, replicationtest.Config{}, useShortTimeout)
				c.writeAll(1, []byte("old"))
				disk := c.CopyDisk(1)
				if fault == "wiped" {
					disk = vfs.NewCrashableMem()
				}
				c.network.setLoss(0, 2, 1)
				c.network.setLoss(1, 2, 1)
				c.writeAll(1, savedValue)
				c.Kill(1)
				c.SetDisk(1, disk)
				c.Kill(0)
				c.network.dropUnreadFrames(1) // They may hold the write.
				c.network.setLoss(1, 2, 0)

				if holderFault == "killed before the poll" {
					c.Restart(1)
					value, err := c.execute(unavailableTime, 1, operationRead, 1, nil)
					require.Error(t, err, "no store that has the write %q is running, but a read returned %q", savedValue, value)
					c.Restart(0)
				} else {
					// Store 0 answers store 1 but cannot finish its own poll, so it never leads.
					c.network.setLoss(2, 0, 1)
					c.Restart(0)
					c.Restart(1)
					value, err := c.execute(unavailableTime, 1, operationRead, 1, nil)
					require.Error(t, err, "no store that has the write %q can be elected, but a read returned %q", savedValue, value)
				}
				c.network.heal()
				c.requireAll(1, savedValue)
				c.WaitFullyReplicated()
			})
		}
	}
}

// Stores 1 and 2 replace leader 0, which does not notice. Store 1 then forgets the new term. Plain Raft
// would let it form a quorum with the old leader.
func TestRolledBackStoreDoesNotFollowADeposedLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) {
		if useShortTimeout(store); store.Index == 0 {
			store.Config.FailureTimeout = testTimeout
		}
	})
	var groupID uint32
	c.WaitForStatus("store 0 leads a shard", func(status *wire.StoreClusterStatus) bool {
		index := slices.IndexFunc(status.Groups[:3], func(group *wire.GroupStatus) bool { return group.Leader == "store-0" })
		groupID = uint32(index + 1)
		return index >= 0
	})
	deposed, _ := c.waitForGroup(groupID)
	for _, other := range []int{1, 2} {
		c.network.setLoss(0, other, 1)
		c.network.setLoss(other, 0, 1)
	}
	disk := c.CopyDisk(1)
	require.Eventually(t, func() bool {
		for _, other := range []int{1, 2} {
			if group := c.registers[other].getGroup(groupID); group != nil {
				if _, err := group.Propose(t.Context(), makeRequest(groupID, operationWrite, 1, savedValue)); err == nil {
					return true
				}
			}
		}
		return false
	}, testTimeout, 10*time.Millisecond)

	// Store 2 now answers polls, but sends no heartbeat that would reveal the term.
	c.Kill(2)
	c.Kill(1)
	c.SetDisk(1, disk)
	c.network.setLoss(0, 1, 0)
	c.network.setLoss(1, 0, 0)
	c.Restart(2)
	c.Restart(1)
	require.True(t, isNotLeader(deposed.ConfirmLeader(t.Context())))

	c.network.heal()
	actual, err := c.execute(testTimeout, groupID, operationRead, 1, nil)
	require.NoError(t, err)
	require.Equal(t, savedValue, actual)
}

func TestRolledBackFollowerCatchesUpInAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	disk := c.CopyDisk(1)
	c.writeAll(1, savedValue)
	c.Kill(1)
	c.SetDisk(1, disk)
	c.Restart(1)
	c.WaitFullyReplicated()
	c.Kill(0)
	c.requireAll(1, savedValue)
}

func TestWholeClusterRestartsAfterPowerLoss(t *testing.T) {
	t.Parallel()
	for name, isOneWiped := range map[string]bool{"all disks intact": false, "one disk empty": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, useShortTimeout)
			c.Kill(2)
			c.writeAll(1, savedValue)
			c.Kill(0)
			c.Kill(1)
			if isOneWiped {
				c.Wipe(0)
			}
			for index := range 3 {
				c.Restart(index)
			}
			c.requireAll(1, savedValue)
			c.WaitFullyReplicated()
		})
	}
}

func TestWholeClusterSurvivesTornWritesUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{UnsyncedDataPercent: 50}, useShortTimeout)
	checkHistory := c.startClients(1)
	for round := range byte(5) {
		c.writeAll(100+round, bytes.Repeat([]byte{round}, 40<<10))
		for index := range 3 {
			c.Kill(index)
		}
		for index := range 3 {
			c.Restart(index)
		}
		c.requireAll(100+round, bytes.Repeat([]byte{round}, 40<<10))
	}
	checkHistory()
}

func TestTrustDiskRestartsWithoutALostPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) { store.Config.TrustDisk = true })
	c.writeAll(1, savedValue)
	c.Kill(2)
	c.Kill(1)
	c.Restart(1)
	c.requireAll(1, savedValue)
}

func TestLaggingStoreReceivesSnapshotsAfterCompaction(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		store.Config.MaxLogBytes = 4 << 10
		if store.Index != 2 {
			store.Config.Metrics = prometheus.WrapRegistererWith(prometheus.Labels{"store": store.Name}, registry)
		}
	})
	c.Kill(2)
	value := bytes.Repeat([]byte{7}, 100<<10)
	for key := range byte(8) {
		c.writeAll(key, value)
	}
	time.Sleep(unavailableTime) // Compaction runs twice a second.
	countTerms := func() int64 { return origintest.SumMetric(t, registry, "burst_raft_leaderships_total") }
	initialTermCount := countTerms()
	c.Restart(2)
	c.WaitFullyReplicated()
	c.WaitForStatus("store 2 leads again", func(status *wire.StoreClusterStatus) bool { return status.Stores[2].LeaderCount > 0 })
	for key := range byte(8) {
		c.requireAll(key, value)
	}
	sentBytes := origintest.SumMetric(t, registry, "burst_raft_snapshot_sent_bytes_total")
	require.Greater(t, sentBytes, int64(len(value)))
	// A busy machine can move a group between stores 0 and 1, and its new leader sends it again.
	newTermCount := countTerms() - initialTermCount
	t.Logf("%d bytes were sent, and %d terms began on the senders", sentBytes, newTermCount)
	require.Less(t, sentBytes, (4+newTermCount)*int64(8*len(value)), "each of the three groups must be sent once, although its leader repeats the request")
}

func TestStoreWithCorruptFilesIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{".sst", ".log", "MANIFEST", "OPTIONS"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, nil)
			c.writeAll(1, savedValue)
			c.writeAll(3, make([]byte, 64<<10))
			c.Kill(1)
			c.Restart(1) // The start turns the write-ahead log into a table.
			c.WaitFullyReplicated()
			c.writeAll(2, savedValue)
			c.Kill(1)
			disk := c.CopyDisk(1)
			corruptFiles(t, disk, pattern)
			c.SetDisk(1, disk)
			c.Restart(1)
			c.WaitFullyReplicated()
			c.Kill(0)
			c.requireAll(1, savedValue)
			c.requireAll(2, savedValue)
		})
	}
}

// corruptFiles inverts every hundredth byte of the database files whose names contain pattern.
func corruptFiles(t *testing.T, disk vfs.FS, pattern string) {
	const directory = replicationtest.DataDirectory + "/raft/"
	names, err := disk.List(directory)
	require.NoError(t, err)
	fileCount := 0
	for _, name := range names {
		if !strings.Contains(name, pattern) || strings.HasPrefix(name, "marker") {
			continue
		}
		file, err := disk.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		for offset := 20; offset < len(data); offset += 100 {
			data[offset] ^= 0xff
		}
		_, err = file.WriteAt(data, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		fileCount++
	}
	require.Positive(t, fileCount)
}

func TestStoreWithFullDiskStepsAsideAndResumes(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) {
		useShortTimeout(store)
		store.Config.FileSystem = errorfs.Wrap(store.Config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if store.Index == 0 && isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	defer isFull.Store(false)
	isFull.Store(true)
	c.writeAll(1, savedValue)
	c.WaitForStatus("store 0 is stalled and leads nothing", func(status *wire.StoreClusterStatus) bool {
		return !status.FullyReplicated && status.Stores[0].IsDiskStalled && status.Stores[0].LeaderCount == 0
	})
	c.writeAll(2, savedValue)
	isFull.Store(false)
	c.WaitFullyReplicated()
	c.Kill(1)
	c.requireAll(1, savedValue)
	c.requireAll(2, savedValue)
}

func TestStoreWithSlowDiskLeadsNoShardUntilItIsFastAgain(t *testing.T) {
	t.Parallel()
	var syncDelay atomic.Int64
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) {
		store.Config.FileSystem = errorfs.Wrap(store.Config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if store.Index == 0 && operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Duration(syncDelay.Load()))
			}
			return nil
		}))
	})
	c.waitUntilLeadsShard(0)
	checkHistory := c.startClients(1)
	c.WaitForStatus("store 0 leads no shard", func(status *wire.StoreClusterStatus) bool {
		// A store is slow only in relation to the others, whose delay depends on the machine's load.
		syncDelay.Store(int64(25*time.Millisecond + 2*max(c.Store(1).Node.GetDelay(), c.Store(2).Node.GetDelay())))
		return !slices.ContainsFunc(status.Groups[:3], func(group *wire.GroupStatus) bool { return group.Leader == "" || group.Leader == getStoreName(0) })
	})
	syncDelay.Store(0)
	c.waitUntilLeadsShard(0)
	checkHistory()
}
