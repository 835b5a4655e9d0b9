package replication_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "seed of the first fault schedule")
	seedCount  = flag.Uint64("seed-count", 4, "number of fault schedules")
	faultCount = flag.Int("fault-count", 8, "number of faults in each schedule")
)

type registerID struct {
	groupID uint32
	key     byte
}

type registerInput struct {
	register registerID
	isWrite  bool
	value    string
}

var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		partitions := map[registerID][]porcupine.Operation{}
		for _, operation := range history {
			register := operation.Input.(registerInput).register
			partitions[register] = append(partitions[register], operation)
		}
		return slices.Collect(maps.Values(partitions))
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input := input.(registerInput); input.isWrite {
			return true, input.value
		}
		return state == output, state
	},
}

// startClients reads and writes random registers until the returned function is called. That function
// then reads every register and checks the whole history.
func (c *testCluster) startClients(seed uint64) (checkHistory func()) {
	const clientCount, keyCount = 4, 8
	groupCount := uint32(c.routes.ShardCount() + 1)
	var mutex sync.Mutex
	var history []porcupine.Operation
	var sequence atomic.Int64
	record := func(input registerInput) error {
		operation := byte(operationRead)
		if input.isWrite {
			operation = operationWrite
		}
		callTime := sequence.Add(1)
		value, err := c.execute(testTimeout, input.register.groupID, operation, input.register.key, []byte(input.value))
		returnTime := sequence.Add(1)
		if err != nil {
			returnTime = math.MaxInt64
		}
		if err == nil || input.isWrite {
			mutex.Lock()
			defer mutex.Unlock()
			history = append(history, porcupine.Operation{Input: input, Output: string(value), Call: callTime, Return: returnTime})
		}
		return err
	}

	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for client := range uint64(clientCount) {
		random := rand.New(rand.NewPCG(seed, client))
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
				register := registerID{random.Uint32N(groupCount), byte(random.IntN(keyCount))}
				assert.NoError(c.t, record(registerInput{register, random.IntN(2) == 0, fmt.Sprint(random.Uint64())}))
			}
		})
	}
	stop := func() { isStopped.Store(true); clients.Wait() }
	c.t.Cleanup(stop)
	return func() {
		stop()
		for i := range groupCount * keyCount {
			require.NoError(c.t, record(registerInput{register: registerID{i / keyCount, byte(i % keyCount)}}))
		}
		c.t.Logf("checking %d operations", len(history))
		require.True(c.t, porcupine.CheckOperations(registerModel, history), "the history is not linearizable")
	}
}

// faultInjector applies faults from a seed. At most one disk at a time loses synced data.
type faultInjector struct {
	*testCluster
	random     *rand.Rand
	storeCount int
	oldDisks   map[int]*vfs.MemFS
}

func (f *faultInjector) pause() { time.Sleep(time.Duration(f.random.IntN(400)) * time.Millisecond) }

func (f *faultInjector) restartAfterPause(indexes ...int) {
	for _, index := range indexes {
		f.pause()
		f.Restart(index)
	}
}

func (f *faultInjector) setLossAround(index int, inboundShare, outboundShare float64) {
	for other := range f.storeCount {
		f.network.setLoss(other, index, inboundShare)
		f.network.setLoss(index, other, outboundShare)
	}
}

// damageDisk kills a store and replaces its disk, while another store lags and the rest may restart.
func (f *faultInjector) damageDisk(order []int, disk *vfs.MemFS) {
	f.WaitFullyReplicated()
	f.setLossAround(order[1], 1, 1)
	f.pause()
	killed := order[:1+f.random.IntN(f.storeCount)]
	for _, index := range killed {
		f.Kill(index)
	}
	f.SetDisk(order[0], disk)
	f.network.heal()
	f.restartAfterPause(killed...)
}

func (f *faultInjector) injectFault() {
	order := f.random.Perm(f.storeCount)
	failedStore := order[0]
	if f.oldDisks[failedStore] == nil || f.random.IntN(3) == 0 {
		f.oldDisks[failedStore] = f.CopyDisk(failedStore)
	}
	faults := []struct {
		name   string
		inject func()
	}{
		{"wipe", func() { f.damageDisk(order, vfs.NewCrashableMem()) }},
		{"rollback", func() { f.damageDisk(order, f.oldDisks[failedStore].CrashClone(vfs.CrashCloneCfg{})) }},
		{"power loss", func() {
			killed := order[:1+f.random.IntN(f.storeCount)]
			for _, index := range killed {
				f.Kill(index)
			}
			f.restartAfterPause(killed...)
		}},
		{"isolation", func() { f.SetIsolated(failedStore, true); f.pause(); f.pause(); f.SetIsolated(failedStore, false) }},
		{"inbound partition", func() { f.setLossAround(failedStore, 1, 0) }},
		{"outbound partition", func() { f.setLossAround(failedStore, 0, 1) }},
		{"one broken link", func() { f.network.setLoss(failedStore, order[1], 1) }},
		{"message loss", func() { f.setLossAround(failedStore, 0.3, 0.3); f.setLossAround(order[1], 0.3, 0.3) }},
	}
	fault := faults[f.random.IntN(len(faults))]
	f.t.Logf("fault: %s, stores %v", fault.name, order)
	fault.inject()
	f.pause()
	f.network.heal()
}

func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			storeCount := []int{5, 3, 3, 3}[seed%4]
			c := startCluster(t, replicationtest.Config{StoreCount: storeCount}, func(store *replicationtest.Store) {
				store.Config.FailureTimeout = 140 * time.Millisecond
				store.Config.MaxLogBytes = 1 << 10
			})
			checkHistory := c.startClients(seed)
			injector := &faultInjector{testCluster: c, random: rand.New(rand.NewPCG(seed, math.MaxUint64)), storeCount: storeCount, oldDisks: map[int]*vfs.MemFS{}}
			for range *faultCount {
				injector.injectFault()
			}
			c.WaitFullyReplicated()
			checkHistory()
		})
	}
}
