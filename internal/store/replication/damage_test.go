package replication_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	databasePath = replicationtest.DataDirectory + "/raft/"
	// filledKeyCount values of 20 KiB in four groups fill the first memtables, which are small.
	filledKeyCount = 12
)

func makeFilledValue(key byte) []byte { return bytes.Repeat([]byte{key}, 20<<10) }

// startFilledCluster returns a cluster whose store 1 is stopped. Each start of that store has turned its
// write-ahead log into a table, and the Raft logs no longer reach back to the last table.
func startFilledCluster(t *testing.T) *testCluster {
	c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) { store.Config.MaxLogBytes = 1 << 10 })
	for key := range byte(filledKeyCount) {
		c.writeAll(key, makeFilledValue(key))
		if key < 3 {
			time.Sleep(100 * time.Millisecond) // A follower applies once a tick.
			c.Stop(1)
			c.Restart(1)
			c.WaitFullyReplicated()
		}
	}
	time.Sleep(time.Second) // Compaction runs twice a second.
	c.Stop(1)
	return c
}

func (c *testCluster) waitUntilLeadsShard(index int) {
	c.WaitForStatus(getStoreName(index)+" leads a shard", func(status *wire.StoreClusterStatus) bool {
		shards := status.Groups[:c.routes.ShardCount()]
		return status.FullyReplicated && slices.ContainsFunc(shards, func(group *wire.GroupStatus) bool { return group.Leader == getStoreName(index) })
	})
}

func listFiles(t require.TestingT, disk vfs.FS, pattern string) []string {
	names, err := disk.List(databasePath)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, pattern) || strings.HasPrefix(name, "marker") != strings.HasPrefix(pattern, "marker")
	})
	require.NotEmpty(t, names, "files of kind %s", pattern)
	slices.Sort(names)
	return names
}

// editFile replaces a file of the database with the result of edit, or deletes it if that is nil.
func editFile(t require.TestingT, disk vfs.FS, name string, edit func([]byte) []byte) {
	file, err := disk.Open(databasePath + name)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, disk.Remove(databasePath+name))
	if data = edit(data); data != nil {
		file, err = disk.Create(databasePath+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func TestDamagedStoreIsRebuiltBeforeItLeads(t *testing.T) {
	t.Parallel()
	flipLastRecord := func(data []byte) []byte { data[len(data)-3] ^= 1; return data }
	deleteFile := func([]byte) []byte { return nil }
	for name, damage := range map[string]struct {
		pattern string
		edit    func([]byte) []byte
	}{
		"last manifest record": {"MANIFEST", flipLastRecord},
		"manifest marker":      {"marker.manifest", deleteFile},
		"newest log":           {".log", deleteFile},
		"newest table":         {".sst", deleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFilledCluster(t)
			disk := c.Disk(1)
			editFile(t, disk, slices.Max(listFiles(t, disk, damage.pattern)), damage.edit)
			directory, err := disk.OpenDir(databasePath)
			require.NoError(t, err)
			require.NoError(t, directory.Sync()) // A clone lacks unsynced deletions.
			_, isReplaced, err := replication.DumpDatabase(cloneDisk(disk))
			require.NoError(t, err)
			require.True(t, isReplaced)
			c.Restart(1)
			c.waitUntilLeadsShard(1)
			for key := range byte(filledKeyCount) {
				c.requireAll(key, makeFilledValue(key))
			}
		})
	}
}

func TestAnyDamageIsFoundOrChangesNoData(t *testing.T) {
	t.Parallel()
	disk := startFilledCluster(t).Disk(1)
	expected, isReplaced, err := replication.DumpDatabase(cloneDisk(disk))
	require.NoError(t, err)
	require.False(t, isReplaced)
	for _, pattern := range []string{".sst", ".log", "MANIFEST", "OPTIONS", "marker.manifest", "marker.format-version", "LOCK", "SYNCED"} {
		t.Run(pattern, rapid.MakeCheck(func(t *rapid.T) {
			damaged := cloneDisk(disk)
			editFile(t, damaged, rapid.SampledFrom(listFiles(t, disk, pattern)).Draw(t, "file"), func(data []byte) []byte {
				damage := rapid.SampledFrom([]string{"flip", "truncate", "zero", "delete"}).Draw(t, "damage")
				if damage == "delete" || len(data) == 0 {
					return nil
				}
				// Small values are likelier, and the ends of files are where Pebble tolerates damage.
				offset := len(data) - rapid.IntRange(1, len(data)).Draw(t, "distance from the end")
				switch damage {
				case "flip":
					data[offset] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
				case "zero":
					clear(data[offset:min(offset+4096, len(data))])
				default:
					data = data[:offset]
				}
				return data
			})
			actual, isReplaced, err := replication.DumpDatabase(damaged)
			require.NoError(t, err)
			require.True(t, isReplaced || maps.Equal(expected, actual), "the store opened with other data")
		}))
	}
}

func deleteRegister(state kv.ReadWriter) { state.Delete([]byte{1}) }

func TestRecordThatPebbleLostIsFoundAtStart(t *testing.T) {
	t.Parallel()
	disk := startFilledCluster(t).Disk(1)
	require.NoError(t, replication.EditRecords(disk, 1, false, deleteRegister))
	_, isReplaced, err := replication.DumpDatabase(disk)
	require.NoError(t, err)
	require.True(t, isReplaced)
}

func TestRecordThatPebbleLostIsFoundInTheBackground(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) { store.Config.ScrubInterval = 100 * time.Millisecond })
	c.writeAll(1, savedValue)
	group, index := c.waitForGroup(1)
	require.NoError(t, group.EditRecords(deleteRegister))
	require.ErrorContains(t, c.WaitForExit(index), "checksum mismatch in group 1")
	c.Restart(index)
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}

func TestResultThatPebbleLostIsFoundRightAfterAPartialVerification(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		keepLeadership(store)
		store.Config.MaxVerifiedAtStartBytes = 1
	})
	group, index := c.waitForGroup(1)
	for range 2 {
		_, err := group.Propose(t.Context(), makeRequest(1, operationComplete, 0, make([]byte, 100)))
		require.NoError(t, err)
	}
	c.writeAll(1, savedValue)
	c.Stop(index)
	require.NoError(t, replication.DeleteFirstResult(c.Disk(index), 1))
	c.Restart(index)
	require.ErrorContains(t, c.WaitForExit(index), "checksum mismatch in group 1")
	c.Restart(index)
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
}

func TestStateWithoutChecksumIsKeptUnlessItDiffersFromTheOthers(t *testing.T) {
	t.Parallel()
	for name, isBusy := range map[string]bool{"idle": false, "under load": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := prometheus.NewRegistry()
			c := startCluster(t, replicationtest.Config{ShardCount: 3}, func(store *replicationtest.Store) {
				store.Config.Metrics = prometheus.WrapRegistererWith(prometheus.Labels{"run": fmt.Sprintf("%p", store)}, registry)
			})
			const key = 200
			c.writeAll(key, savedValue)
			c.writeAll(key+1, savedValue)
			time.Sleep(unavailableTime) // The followers apply the writes.
			if isBusy {
				defer c.startClients(1)()
			}
			c.Stop(1)
			for groupID := range uint32(4) {
				require.NoError(t, replication.EditRecords(c.Disk(1), groupID, true, func(state kv.ReadWriter) {
					if groupID != 0 {
						state.Delete([]byte{key})
					}
				}))
			}
			c.Restart(1)
			c.waitUntilLeadsShard(1)
			c.requireAll(key, savedValue)
			require.EqualValues(t, 3, origintest.SumMetric(t, registry, "burst_raft_divergences_total"))
		})
	}
}

func TestReplicasThatAllDifferAreKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	c.writeAll(1, savedValue)
	for index := range 3 {
		c.Stop(index)
		require.NoError(t, replication.EditRecords(c.Disk(index), 1, true, func(state kv.ReadWriter) { state.Set([]byte{2}, []byte{byte(index)}) }))
	}
	for index := range 3 {
		c.Restart(index)
	}
	c.requireAll(1, savedValue)
	c.WaitForStatus("only group 1 is not fully replicated", func(status *wire.StoreClusterStatus) bool {
		return !slices.ContainsFunc(status.Groups, func(group *wire.GroupStatus) bool { return group.FullyReplicated == (group.Group == 1) })
	})
}
