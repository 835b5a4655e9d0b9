package replication_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// faultyPayloadFS calls its hooks, which may be nil, before it creates or opens a payload's file.
type faultyPayloadFS struct {
	vfs.FS
	beforeCreate, beforeOpen func() error
}

func callPayloadHook(hook func() error, name string) error {
	if hook == nil || !strings.HasPrefix(name, payloadPath+"/") {
		return nil
	}
	return hook()
}

func (f faultyPayloadFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := callPayloadHook(f.beforeCreate, name); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func (f faultyPayloadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := callPayloadHook(f.beforeOpen, name); err != nil {
		return nil, err
	}
	return f.FS.Open(name, options...)
}

func TestRestartedStoreIsNotReplicatedBeforeItHasReadItsPayloads(t *testing.T) {
	t.Parallel()
	var isRestarted atomic.Bool
	readsAllowed, allowReads := context.WithCancel(t.Context())
	defer allowReads()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		if isRestarted.Load() {
			store.Config.FileSystem = faultyPayloadFS{FS: store.Config.FileSystem, beforeOpen: func() error { <-readsAllowed.Done(); return nil }}
		}
	})
	named := c.addPayload(payloadKeep)
	c.waitForPayloads([]kv.Payload{named}, nil)
	c.WaitFullyReplicated()
	c.Stop(0)
	damagePayload(t, c.Disk(0), named)
	isRestarted.Store(true)
	c.Restart(0)
	c.writeAll(1, savedValue)
	c.WaitForStatus("only the verification is missing", func(status *wire.StoreClusterStatus) bool {
		for _, group := range status.Groups {
			if !group.FullyReplicated {
				return false
			}
		}
		return !status.FullyReplicated && strings.Contains(strings.Join(status.Warnings, " "), "store-0 is still verifying")
	})
	allowReads()
	c.WaitFullyReplicated()
	require.True(t, hasPayload(c.Disk(0), named))
}

func TestStoreThatCannotWritePayloadsHandsOverItsGroups(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(context.Context) error{
		"no free inode": func(context.Context) error { return syscall.ENOSPC },
		"stalled disk":  func(ctx context.Context) error { <-ctx.Done(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var faultyIndex atomic.Int32
			faultyIndex.Store(-1)
			fault, endFault := context.WithCancel(t.Context())
			defer endFault()
			c := startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
				store.Config.FileSystem = faultyPayloadFS{FS: store.Config.FileSystem, beforeCreate: func() error {
					if int(faultyIndex.Load()) != store.Index || fault.Err() != nil {
						return nil
					}
					return fail(fault)
				}}
			})
			c.WaitFullyReplicated()
			group, leader := c.waitForGroup(payloadGroup)
			faultyIndex.Store(int32(leader))
			go func() { _ = proposePayload(fault, group, payloadKeep, kv.NewPayload(payload.PartBytes)) }()
			require.Eventually(t, func() bool {
				_, index := c.waitForGroup(payloadGroup)
				return index != leader
			}, testTimeout, 10*time.Millisecond)
			named := c.addPayload(payloadKeep)
			c.WaitForStatus("the store is named", func(status *wire.StoreClusterStatus) bool { return status.Stores[leader].IsDiskStalled })
			endFault()
			c.waitForPayloads([]kv.Payload{named}, nil)
			c.WaitFullyReplicated()
		})
	}
}

// startLeaderGatedCluster calls gate before the leader of payloadGroup creates a payload's file, and followerGate before another store does.
func startLeaderGatedCluster(t *testing.T, gate, followerGate func() error) (c *testCluster, group *replication.Group, leader int) {
	var leaderIndex atomic.Int32
	c = startCluster(t, replicationtest.Config{ShardCount: 1}, func(store *replicationtest.Store) {
		keepLeadership(store)
		store.Config.FileSystem = faultyPayloadFS{FS: store.Config.FileSystem, beforeCreate: func() error {
			if int(leaderIndex.Load()) == store.Index {
				return gate()
			}
			return followerGate()
		}}
	})
	c.writeAll(1, savedValue)
	c.WaitFullyReplicated()
	group, leader = c.waitForGroup(payloadGroup)
	leaderIndex.Store(int32(leader))
	return c, group, leader
}

func TestPayloadIsNotProposedBeforeAQuorumHasIt(t *testing.T) {
	t.Parallel()
	var failureCount atomic.Int32
	var isRepaired atomic.Bool
	c, group, _ := startLeaderGatedCluster(t, func() error { return nil }, func() error {
		if isRepaired.Load() {
			return nil
		}
		failureCount.Add(1)
		return syscall.EMFILE
	})
	go func() { _ = proposePayload(t.Context(), group, payloadKeep, kv.NewPayload(payload.PartBytes)) }()
	require.Eventually(t, func() bool { return failureCount.Load() >= 4 }, testTimeout, time.Millisecond)
	c.writeAll(2, savedValue)
	isRepaired.Store(true)
	c.addPayload(payloadKeep)
}

func TestDamagedPayloadOfAnEntryThatOnlyOneReplicaHasBlocksNothing(t *testing.T) {
	t.Parallel()
	followersLost, loseFollowers := context.WithCancel(t.Context())
	defer loseFollowers()
	c, group, leader := startLeaderGatedCluster(t, func() error { <-followersLost.Done(); return nil }, func() error { return nil })
	followers, named, outcome := []int{(leader + 1) % 3, (leader + 2) % 3}, kv.NewPayload(payload.PartBytes+100), make(chan error, 1)
	go func() { outcome <- proposePayload(t.Context(), group, payloadKeep, named) }()
	require.Eventually(t, func() bool { return hasPayload(c.CopyDisk(followers[0]), named) }, testTimeout, time.Millisecond)
	c.writeAll(1, savedValue)
	for _, index := range followers {
		c.Kill(index)
		_ = c.Disk(index).Remove(payloadPath + "/" + named.String()) // As a collection does, since no entry names it. One may not have it.
	}
	loseFollowers()
	require.Error(t, <-outcome)
	c.Stop(leader)
	damagePayload(t, c.Disk(leader), named)
	for _, index := range append(followers, leader) {
		c.Restart(index)
	}
	c.WaitFullyReplicated()
	c.requireAll(1, savedValue)
	c.waitForPayloads([]kv.Payload{c.addPayload(payloadKeep)}, []kv.Payload{named})
}

func TestStateTransferSendsALargePayloadInSmallMessages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{ShardCount: 1}, useShortLog)
	var named kv.Payload
	require.Eventually(t, func() bool {
		group, _ := c.waitForGroup(payloadGroup)
		named = kv.NewPayload(3 << 20)
		return proposePayload(t.Context(), group, payloadKeep, named) == nil
	}, testTimeout, time.Millisecond)
	c.writeAll(1, savedValue)
	c.waitForPayloads([]kv.Payload{named}, nil)
	c.WaitFullyReplicated()
	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	c.WaitFullyReplicated()
	require.True(t, hasPayload(c.Disk(0), named))

	endpoint, _ := c.NewClient("reader")
	var messageSizes []int
	require.Eventually(t, func() bool {
		client := wire.NewStoreAdminClient(endpoint.Conn(c.Addresses()[c.Leader(payloadGroup)], transport.ClassBulk))
		stream, err := client.ExportGroup(t.Context(), &wire.ExportGroupRequest{Group: payloadGroup, AcceptsSplitRecords: true})
		for messageSizes = nil; err == nil; {
			var part *wire.SnapshotPart
			part, err = stream.Recv()
			messageSizes = append(messageSizes, len(part.GetRecords()))
		}
		return errors.Is(err, io.EOF)
	}, testTimeout, 10*time.Millisecond)
	require.Less(t, slices.Max(messageSizes), 512<<10)
	require.Greater(t, len(messageSizes), 10)
}
