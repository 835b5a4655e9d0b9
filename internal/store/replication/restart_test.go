package replication_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func (c *testCluster) waitForProblem(expected string) {
	c.t.Helper()
	c.WaitForStatus("a problem says: "+expected, func(status *wire.StoreClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, expected) })
	})
}

func TestLostStoreIsReplacedAlthoughAnotherHasRestarted(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{4, 5} {
		for _, remedy := range []string{"drain", "drain after the timeout"} {
			t.Run(fmt.Sprint(storeCount, " stores/", remedy), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, replicationtest.Config{StoreCount: storeCount, ShardCount: 6}, func(store *replicationtest.Store) {
					if useShortTimeout(store); remedy != "drain" {
						store.Config.DeadStoreTimeout = 5 * time.Second
					}
				})
				c.writeAll(1, savedValue)
				// Both stores hold a replica of the directory.
				lost := c.Leader(router.DirectoryGroup)
				c.Kill(lost)
				restarted := c.Leader(router.DirectoryGroup)
				c.Kill(restarted)
				c.Restart(restarted)
				_, err := c.execute(testTimeout, router.CatalogGroup, operationWrite, 2, savedValue)
				require.NoError(t, err)
				if remedy != "drain" {
					c.WaitForStatus("the timeout has passed", func(status *wire.StoreClusterStatus) bool {
						return status.Stores[lost].Entry.State == wire.StoreState_STORE_STATE_DEAD
					})
				}
				require.NoError(t, replication.RemoveLostStore(t.Context(), c.routes, getStoreName(lost)))
				c.WaitFullyReplicated()
				c.requireAll(1, savedValue)
			})
		}
	}
}

func TestOrderlyRestartsNeedOnlyOnePeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, useShortTimeout)
	c.Kill(2)
	for round := range byte(4) {
		c.writeAll(round, savedValue)
		c.waitUntilOnlyDown(2)
		c.Stop(int(round % 2))
		c.Restart(int(round % 2))
	}
	for round := range byte(4) {
		c.requireAll(round, savedValue)
	}
}

// waitUntilOnlyDown waits until all stores but the one at index are live, and none has a recovering replica.
func (c *testCluster) waitUntilOnlyDown(index int) {
	c.t.Helper()
	c.WaitForStatus("only "+getStoreName(index)+" is down, and the others are recovered", func(status *wire.StoreClusterStatus) bool {
		return !slices.ContainsFunc(status.Stores, func(store *wire.StoreStatus) bool {
			return store.IsLive == (store.Entry.Name == getStoreName(index)) || store.RecoveringCount > 0
		})
	})
}

// Stores 0 and 1 commit a write that store 2 misses. Store 1 then returns to the disk of an earlier orderly
// shutdown, with store 2 as its only peer.
func TestRollbackToAnOrderlyShutdownIsNotTrusted(t *testing.T) {
	t.Parallel()
	for name, witness := range map[string]int{"the lagging store was the witness": 2, "the lagging store saw no later run": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Config{}, useShortTimeout)
			c.writeAll(1, []byte("old"))
			setCutOff := func(index int) {
				for other := range 3 {
					c.network.setLoss(other, index, 1)
					c.network.setLoss(index, other, 1)
				}
				c.waitUntilOnlyDown(index)
			}
			if witness == 2 {
				setCutOff(0)
			} else {
				c.SetIsolated(2, true) // It must not even see the hello of the next run.
				c.waitUntilOnlyDown(2)
			}
			c.Stop(1)
			disk := cloneDisk(c.Disk(1))
			c.network.heal()
			c.Restart(1)
			if witness == 2 {
				c.WaitFullyReplicated()
				setCutOff(2)
			}
			c.writeAll(1, savedValue)
			c.Kill(0)
			c.Kill(1)
			c.SetDisk(1, disk)
			c.network.heal()
			c.SetIsolated(2, false)
			c.Restart(1)

			c.waitForProblem("store-1 has restarted and waits for store-0")
			_, err := c.execute(unavailableTime, 1, operationRead, 1, nil)
			require.Error(t, err, "no store that has the write is running")
			c.Restart(0)
			c.requireAll(1, savedValue)
		})
	}
}

// Each round stops a store in order, lets it run again, and then returns it to the stopped disk. Each of the
// three phases cuts off one of the other stores.
func TestHistoryIsLinearizableUnderRollbacksToOrderlyShutdowns(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			storeCount, random := []int{5, 3, 4, 3}[seed%4], rand.New(rand.NewPCG(seed, 0))
			c := startCluster(t, replicationtest.Config{StoreCount: storeCount}, useShortTimeout)
			injector := &faultInjector{testCluster: c, storeCount: storeCount}
			checkHistory := c.startClients(seed)
			for range *faultCount / 2 {
				order := random.Perm(storeCount)
				runWithoutOneStore := func() {
					c.network.heal()
					injector.setLossAround(order[1+random.IntN(storeCount-1)], 1, 1)
					time.Sleep(600 * time.Millisecond)
				}
				runWithoutOneStore()
				c.Stop(order[0])
				disk := cloneDisk(c.Disk(order[0]))
				c.Restart(order[0])
				runWithoutOneStore()
				c.Kill(order[0])
				c.SetDisk(order[0], disk)
				c.Restart(order[0])
				runWithoutOneStore()
				c.network.heal()
				c.WaitFullyReplicated()
			}
			checkHistory()
		})
	}
}

func TestStatusNamesTheRemedyForARestartWithoutAPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, useShortTimeout)
	c.writeAll(1, savedValue)
	c.Kill(2)
	c.Kill(1)
	c.Restart(1)
	c.waitForProblem("store-1 has restarted and waits for store-2 in 4 groups. Start store-2; if its disk is lost, start it with an empty data directory")
	c.Wipe(2)
	c.Restart(2)
	c.WaitForStatus("no problem is left", func(status *wire.StoreClusterStatus) bool { return status.FullyReplicated && len(status.Problems) == 0 })
	c.requireAll(1, savedValue)
}

func TestWipedStoreWithOutdatedStoresRejoins(t *testing.T) {
	t.Parallel()
	for name, isAlone := range map[string]bool{"it lists only itself": true, "it lists only a store that is gone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isOutdated := false
			c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
				if isOutdated {
					gone := transporttest.NewEndpoint(t, "gone") // It never serves.
					store.Config.Stores = []*wire.Store{{Name: gone.Name(), Address: gone.Address()}}
				}
			})
			c.writeAll(1, savedValue)
			c.Kill(0)
			c.Wipe(0)
			isOutdated, c.isFirstStoreListedAlone = !isAlone, isAlone
			if c.Restart(0); isAlone {
				c.followStoreListRefusal()
			}
			c.WaitFullyReplicated()
			c.Kill(1)
			c.requireAll(1, savedValue)
		})
	}
}

func TestStoreThatBootstrappedASecondClusterStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{StoreCount: 1}, nil)
	c.growToThree()
	c.isFirstStoreListedAlone = true
	for index := range 3 {
		c.Kill(index)
	}
	c.Wipe(0)
	c.Restart(0)
	c.waitForGroup(1)
	c.Restart(1)
	require.ErrorContains(t, c.WaitForExit(0), "empty its data directory, and start it with --stores store-1="+c.Addresses()[1])
}

// The witness holds a change of the directory that it has not applied. The silent store may have committed the
// change, and a later run of the restarted store may have started under it without the witness.
func TestOrderlyShutdownIsNotTrustedDuringADirectoryChange(t *testing.T) {
	t.Parallel()
	// An election during the setup would leave no leader to propose the change, so only restarted stores use the
	// short FailureTimeout, after which they may skip the silent store.
	isRestart := false
	c := startCluster(t, replicationtest.Config{}, func(store *replicationtest.Store) {
		if store.Config.FailureTimeout = testTimeout; isRestart {
			useShortTimeout(store)
		}
	})
	isRestart = true
	c.writeAll(1, savedValue)
	var leader int
	require.Eventually(t, func() bool {
		leader = slices.IndexFunc([]int{0, 1, 2}, func(index int) bool { return c.Store(index).Node.IsPreferredDirectoryLeader() })
		return leader >= 0
	}, testTimeout, 10*time.Millisecond, "expected the preferred store to lead the directory group")
	c.WaitFullyReplicated()
	witness, restarted := (leader+1)%3, (leader+2)%3
	require.Eventually(t, func() bool {
		return !c.Store(witness).Node.HasUnappliedDirectoryEntry() && !c.Store(restarted).Node.HasUnappliedDirectoryEntry()
	}, testTimeout, 10*time.Millisecond, "expected the followers to apply the directory's log")
	c.network.setLoss(leader, restarted, 1)
	c.network.setLoss(restarted, leader, 1)
	time.Sleep(100 * time.Millisecond) // the witness is the peer that was heard last
	c.Stop(restarted)
	c.network.heal()
	c.network.setLoss(witness, leader, 1)
	require.True(t, c.Store(leader).Node.ProposeNextDirectory())
	require.Eventually(t, c.Store(witness).Node.HasUnappliedDirectoryEntry, testTimeout, 10*time.Millisecond, "expected the change in the witness's log")
	c.Kill(leader)
	c.network.heal()
	c.Restart(restarted)

	_, err := c.execute(unavailableTime, 1, operationRead, 1, nil)
	require.Error(t, err, "the shutdown record was trusted")
	c.Restart(leader)
	c.requireAll(1, savedValue)
}
