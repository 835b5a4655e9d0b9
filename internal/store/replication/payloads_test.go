package replication_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The key of operationPayload is a payloadAction, and its value is the payload.
	operationPayload = 'p'
	payloadGroup     = 1
	payloadPath      = replicationtest.DataDirectory + "/raft/payloads/1"
)

const (
	payloadKeep byte = iota
	payloadKeepInBucket
	payloadIgnore
	payloadRelease
	payloadDeleteBucket
)

func applyPayloadAction(state kv.ReadWriter, action byte, named kv.Payload) {
	switch action {
	case payloadKeep:
		state.Set(named.EncodeKey(), nil)
	case payloadKeepInBucket:
		state.Set(named.EncodeBucketKey(7), nil)
	case payloadRelease:
		state.Delete(named.EncodeKey())
	case payloadDeleteBucket:
		state.DeleteBucket(7)
	}
}

// generatePayload returns the bytes of a payload, which follow from its name.
func generatePayload(named kv.Payload) []byte {
	data := make([]byte, named.ByteCount)
	_, _ = rand.NewChaCha8([32]byte(named.Append(make([]byte, 32-kv.EncodedPayloadBytes)))).Read(data) // never fails
	return data
}

func proposePayload(ctx context.Context, group *replication.Group, action byte, named kv.Payload) error {
	_, err := group.ProposeWithPayload(ctx, makeRequest(payloadGroup, operationPayload, action, named.Append(nil)), named, generatePayload(named))
	return err
}

// addPayload repeats its proposal with a new payload until one is acknowledged.
func (c *testCluster) addPayload(action byte) (named kv.Payload) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		group, _ := c.waitForGroup(payloadGroup)
		named = kv.NewPayload(payload.PartBytes + 100)
		return proposePayload(c.t.Context(), group, action, named) == nil
	}, testTimeout, time.Millisecond)
	return named
}

func (c *testCluster) changePayload(action byte, named kv.Payload) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		group, _ := c.waitForGroup(payloadGroup)
		_, err := group.Propose(c.t.Context(), makeRequest(payloadGroup, operationPayload, action, named.Append(nil)))
		return err == nil
	}, testTimeout, time.Millisecond)
}

func hasPayload(disk vfs.FS, named kv.Payload) bool {
	var data []byte
	err := payload.NewStore(disk, payloadPath).ReadParts(named, 0, payload.CountParts(named), func(part []byte) error {
		data = append(data, part...)
		return nil
	})
	return err == nil && bytes.Equal(generatePayload(named), data)
}

// waitForPayloads waits until each of the three stores has an intact file for every one of kept, and no file for any of deleted.
func (c *testCluster) waitForPayloads(kept, deleted []kv.Payload) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for index := range 3 {
			stored, err := payload.NewStore(c.Disk(index), payloadPath).List()
			require.NoError(t, err)
			for _, named := range deleted {
				require.NotContains(t, stored, named, "store %d", index)
			}
			for _, named := range kept {
				require.True(t, hasPayload(c.Disk(index), named), "store %d lacks %v", index, named)
			}
		}
	}, testTimeout, 100*time.Millisecond)
}

func damagePayload(t *testing.T, disk vfs.FS, named kv.Payload) {
	file, err := disk.OpenReadWrite(payloadPath+"/"+named.String(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^generatePayload(named)[payload.PartBytes]}, payload.PartBytes)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func useShortLog(store *replicationtest.Store) {
	store.Config.MaxLogBytes, store.Config.FailureTimeout = 1, 400*time.Millisecond
}

// Writers propose payloads while one store after another loses power, its disk or its links. At the end all lose power.
func TestAcknowledgedPayloadsSurviveFaults(t *testing.T) {
	t.Parallel()
	for seed, maxLogBytes := range []int{1, 64 << 20} { // A store catches up from a state, or from the log.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{ShardCount: 1, UnsyncedDataPercent: 50}, func(store *replicationtest.Store) {
				useShortLog(store)
				store.Config.MaxLogBytes = maxLogBytes
			})
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			var mutex sync.Mutex
			acknowledged := map[kv.Payload]bool{}
			// The fault is injected after some of the proposals have ended.
			proposeDuring := func(injectFault func()) {
				group, _ := c.waitForGroup(payloadGroup)
				const proposalCount = 8
				ended := make(chan struct{}, proposalCount)
				var writers sync.WaitGroup
				for index := range proposalCount {
					named := kv.Payload{ID: [2]uint64{random.Uint64(), random.Uint64()}, ByteCount: 1 + random.Uint32N(2*payload.PartBytes)}
					writers.Go(func() {
						err := proposePayload(t.Context(), group, byte(index%2), named)
						mutex.Lock()
						defer mutex.Unlock()
						acknowledged[named] = err == nil
						ended <- struct{}{}
					})
				}
				for range random.IntN(proposalCount) {
					<-ended
				}
				injectFault()
				writers.Wait()
			}
			for _, fault := range random.Perm(3) {
				index := (c.Leader(payloadGroup) + random.IntN(2)) % 3
				proposeDuring(func() {
					if c.SetIsolated(index, true); fault > 0 {
						c.Kill(index)
					}
				})
				acknowledged[c.addPayload(payloadKeep)] = true
				if fault == 2 {
					c.Wipe(index)
				}
				if c.SetIsolated(index, false); fault > 0 {
					c.Restart(index)
				}
				c.WaitFullyReplicated()
			}
			proposeDuring(func() { c.restartAll(func(int) {}) })
			maps.DeleteFunc(acknowledged, func(_ kv.Payload, isAcknowledged bool) bool { return !isAcknowledged })
			c.waitForPayloads(slices.Collect(maps.Keys(acknowledged)), nil)
		})
	}
}

// Without the rule for appends, a collection would still repair the copy of the store that was away, but only afterwards.
func TestReplicaAcknowledgesNoEntryBeforeItsPayload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, nil)
	leader := c.Leader(payloadGroup)
	lagging, other := (leader+1)%3, (leader+2)%3
	c.SetIsolated(lagging, true)
	missed := c.addPayload(payloadIgnore)
	require.True(t, hasPayload(c.CopyDisk(leader), missed) && hasPayload(c.CopyDisk(other), missed))
	c.SetIsolated(other, true)
	c.SetIsolated(lagging, false)
	c.changePayload(payloadRelease, missed)
	require.True(t, hasPayload(c.CopyDisk(lagging), missed))
}

// gatedPayloadFS makes the creation of each payload's file wait for gate.
type gatedPayloadFS struct {
	vfs.FS
	gate func()
}

func (f gatedPayloadFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(name, payloadPath) {
		f.gate()
	}
	return f.FS.Create(name, category)
}

func TestCommandsCommitWhileAPayloadIsBeingReplicated(t *testing.T) {
	t.Parallel()
	var waitingCount atomic.Int32
	gates := [3]chan struct{}{make(chan struct{}), make(chan struct{}), make(chan struct{})}
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		keepLeadership(store)
		store.Config.FileSystem = gatedPayloadFS{store.Config.FileSystem, func() {
			waitingCount.Add(1)
			select {
			case <-gates[store.Index]:
			case <-t.Context().Done():
			}
		}}
	})
	group, leader := c.waitForGroup(payloadGroup)
	named, outcome := kv.NewPayload(payload.PartBytes), make(chan error, 1)
	go func() { outcome <- proposePayload(t.Context(), group, payloadKeep, named) }()
	require.Eventually(t, func() bool { return waitingCount.Load() == 3 }, testTimeout, time.Millisecond)
	for offset := range 2 { // Neither the leader's disk nor those of the followers delay other commands.
		c.writeAll(1, savedValue)
		require.Empty(t, outcome)
		close(gates[(leader+offset)%3])
	}
	require.NoError(t, <-outcome)
	c.writeAll(1, savedValue)
}

func TestPayloadsAreDeletedWithTheirLastReference(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, useShortLog)
	kept, released, expired, ignored := c.addPayload(payloadKeep), c.addPayload(payloadKeep), c.addPayload(payloadKeepInBucket), c.addPayload(payloadIgnore)
	orphan := kv.NewPayload(10)
	require.NoError(t, payload.NewStore(c.Disk(0), payloadPath).Ensure(t.Context(), orphan, func() ([][]byte, error) { return [][]byte{generatePayload(orphan)}, nil }))
	c.changePayload(payloadRelease, released)
	c.waitForPayloads([]kv.Payload{kept, expired}, []kv.Payload{released, ignored, orphan})
	c.changePayload(payloadDeleteBucket, expired)
	c.waitForPayloads([]kv.Payload{kept}, []kv.Payload{expired})
}

func TestDamagedPayloadIsRepairedOrReportedAndNeverReturned(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, keepLeadership)
	read, scrubbed, removed, lost := c.addPayload(payloadKeep), c.addPayload(payloadKeepInBucket), c.addPayload(payloadKeepInBucket), c.addPayload(payloadKeep)
	c.waitForPayloads([]kv.Payload{read, scrubbed, removed, lost}, nil)
	group, leader := c.waitForGroup(payloadGroup)
	damagePayload(t, c.Disk(leader), read)
	data, err := group.ReadPayload(t.Context(), read)
	require.NoError(t, err)
	require.True(t, bytes.Equal(generatePayload(read), data))

	follower := (leader + 1) % 3
	c.Kill(follower)
	damagePayload(t, c.Disk(follower), scrubbed)
	require.NoError(t, c.Disk(follower).Remove(payloadPath+"/"+removed.String()))
	c.Restart(follower)
	c.waitForPayloads([]kv.Payload{read, scrubbed, removed}, nil)
	c.WaitFullyReplicated()

	for index := range 3 {
		damagePayload(t, c.Disk(index), lost)
	}
	_, err = group.ReadPayloadPart(t.Context(), lost, 1)
	require.ErrorContains(t, err, "checksum")
	c.WaitForStatus("the loss is reported", func(status *wire.StoreClusterStatus) bool { return !status.FullyReplicated && len(status.Problems) > 0 })
	c.changePayload(payloadRelease, lost)
	c.WaitFullyReplicated()
}

func TestShardIsCopiedAndBackedUpDespiteAPayloadThatNoReplicaHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, useShortLog)
	lost, intact := c.addPayload(payloadKeep), c.addPayload(payloadKeepInBucket)
	c.waitForPayloads([]kv.Payload{lost, intact}, nil)
	c.restartAll(func(index int) { damagePayload(t, c.Disk(index), lost) })
	var backup bytes.Buffer
	require.ErrorIs(t, storeadmin.Backup(t.Context(), c.routes, &backup), api.IncompleteBackupError{OmittedCount: 1})
	c.restartAll(func(index int) {
		if c.restoreDisk(index, backup.Bytes()); index == 0 {
			c.Wipe(index)
		}
	})
	c.reconnect()
	c.waitForPayloads([]kv.Payload{intact}, []kv.Payload{lost})
	c.WaitForStatus("the loss is reported", func(status *wire.StoreClusterStatus) bool { return reportsProblem(status, "missing or damaged") })
	group, _ := c.waitForGroup(payloadGroup)
	_, err := group.ReadPayload(t.Context(), lost)
	require.Error(t, err)
	c.changePayload(payloadRelease, lost)
	c.WaitFullyReplicated()
}

func TestBackupOmitsNoPayloadThatAStoppedReplicaMayHave(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, nil)
	named := c.addPayload(payloadKeep)
	c.waitForPayloads([]kv.Payload{named}, nil)
	stopped := (c.Leader(payloadGroup) + 1) % 3
	c.Kill(stopped)
	for _, index := range []int{(stopped + 1) % 3, (stopped + 2) % 3} {
		damagePayload(t, c.Disk(index), named)
	}
	require.ErrorContains(t, storeadmin.Backup(t.Context(), c.routes, io.Discard), "none of 1 live replicas")
	c.Restart(stopped)
	c.WaitFullyReplicated()
	backup := c.takeBackup()
	c.restartAll(func(index int) { c.restoreDisk(index, backup) })
	c.waitForPayloads([]kv.Payload{named}, nil)
}

func TestRestoreSyncsThePayloadsOfABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, useShortLog)
	expected := []kv.Payload{c.addPayload(payloadKeep), c.addPayload(payloadKeepInBucket)}
	backup := c.takeBackup()
	c.restartAll(func(index int) {
		if c.restoreDisk(index, backup); index == 0 {
			c.Wipe(index)
		} else {
			c.SetDisk(index, c.CopyDisk(index))
			require.True(t, hasPayload(c.Disk(index), expected[0]) && hasPayload(c.Disk(index), expected[1]))
		}
	})
	c.waitForPayloads(expected, nil)
}

// The follower is told to fetch a payload ahead of the append, whose check of the space would come after the write.
func TestFollowerWithoutRoomWritesNoPayload(t *testing.T) {
	c, freeBytes := startSizedCluster(t)
	freeBytes[0].Store(100 << 20)
	c.WaitForStatus("store 0 leads nothing", func(status *wire.StoreClusterStatus) bool { return status.Stores[0].LeaderCount == 0 })
	named := c.addPayload(payloadKeep)
	conn := c.Store(1).Endpoint.Conn(c.Addresses()[0], transport.ClassControl)
	_, err := wire.NewStorePayloadsClient(conn).SyncPayload(t.Context(), &wire.PayloadRequest{Group: payloadGroup, Payload: wire.NewPayloadReference(named)}, grpc.WaitForReady(true))
	require.ErrorContains(t, err, "no room for a payload")
	require.False(t, hasPayload(c.Disk(0), named))

	freeBytes[0].Store(testDiskBytes)
	c.waitForPayloads([]kv.Payload{named}, nil)
	c.WaitFullyReplicated()
}
