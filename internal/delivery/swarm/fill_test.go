package swarm

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func storeAhead(ctx context.Context, host *testHost, deployed version) error {
	return host.StoreAhead(ctx, deployed.id, deployed.Hashes, "")
}

func TestFillFetchesEveryChunkOrFails(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 3})
	deployed, host := f.deploy(1, fillRoundCount+100, 100), f.hosts[0]
	require.NoError(t, host.Fill(t.Context(), deployed.id, deployed.Hashes, FillSpare))
	require.True(t, hasAllChunks(host, deployed.Hashes))
	require.ErrorIs(t, host.Fill(t.Context(), deployed.id, chunktest.GenerateSet(2, 1, 16).Hashes, FillSpare), chunk.ErrNotFound)
}

func TestStoreAheadStaysWithinItsBudgetAndTheCache(t *testing.T) {
	const bytesPerSecond, chunkBytes = 2 << 20, 8 << 10
	f := startFleet(t, fleetConfig{hostCount: 1, storeAheadBitsPerSecond: 8 * bytesPerSecond, cacheBytes: 4 << 20})
	first, second, host := f.deploy(1, bytesPerSecond/chunkBytes, chunkBytes), f.deploy(2, bytesPerSecond/chunkBytes, chunkBytes), f.hosts[0]
	startTime := time.Now()
	f.runReads(f.hosts, first, storeAhead)
	require.Greater(t, time.Since(startTime), 750*time.Millisecond)

	require.ErrorIs(t, storeAhead(t.Context(), host, second), cache.ErrFull)
	f.runReads(f.hosts, f.deploy(3, 1024, chunkBytes), subscribeAll)
	require.True(t, hasAllChunks(host, first.Hashes))
}

func TestWipedHostsFetchTheirSharesFromTheirPeers(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 3})
	deployed := f.deploy(1, 256, 4<<10)
	f.runReads(f.hosts, deployed, storeAhead)
	for round := range 12 {
		wiped := f.hosts[round%len(f.hosts)]
		wiped.stop()
		require.NoError(t, os.RemoveAll(wiped.directory))
		f.startHost(wiped)
		f.publishView(f.hosts, f.hosts)
		f.runReads([]*testHost{wiped}, deployed, storeAhead)
	}
	require.LessOrEqual(t, f.getOriginRatio(deployed), originGoal)
}

func TestOwnerThatDroppedItsShareFetchesItFromItsPeers(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 3})
	deployed := f.deploy(1, 256, 4<<10)
	f.runReads(f.hosts, deployed, storeAhead)
	for _, host := range f.hosts {
		require.NoError(t, host.Cache().Clear())
		f.runReads([]*testHost{host}, deployed, storeAhead)
	}
	require.LessOrEqual(t, f.getOriginRatio(deployed), originGoal)
}

func TestFillsLearnTheUtilizationOfTheOriginThroughOwners(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 2, disableHedges: true, origin: origintest.Config{MeasureUtilization: func() float64 { return 1 }}})
	deployed := f.deploy(1, 1, 100)
	owner := f.findTopRoot(deployed.id)
	reader := f.listHostsExcept(owner)[0]
	for _, expected := range []float64{1, 0} { // The second time, the owner has the chunk.
		require.NoError(t, reader.Cache().Clear())
		reader.fills.sparePacer = pacer{targetUtilization: spareUtilization}
		require.NoError(t, reader.Fill(t.Context(), deployed.id, deployed.Hashes, FillNow))
		require.Equal(t, expected, reader.fills.sparePacer.utilizationSum)
	}
}

func TestHostWithoutSandboxesYieldsOnlyWhileItServesFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fills := newFillSet(Config{MeasureUtilization: func() float64 { return 1 }, HasRunningSandbox: func() bool { return false }})
		require.Zero(t, fills.measureUtilization())
		fills.observeFault()
		require.Equal(t, 1.0, fills.measureUtilization())
		time.Sleep(2 * paceInterval)
		require.Zero(t, fills.measureUtilization())
	})
}

func TestOnlyAnIdleHostWithoutALimitStoresAtTheRateOfItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const defaultRate = DefaultStoreAheadMbit * 1e6 / 8
		isRunning := false
		fills := newFillSet(Config{HasRunningSandbox: func() bool { return isRunning }})
		measureRate := func(fills *fillSet) float64 {
			const batchBytes = 1 << 20
			byteCount := 0
			for end := time.Now().Add(idleDelay * 3 / 4); time.Now().Before(end); byteCount += batchBytes {
				fills.waitForTurn(t.Context(), fillAhead)
				fills.aheadPacer.observeReply(batchBytes, 0)
			}
			return float64(byteCount) / (idleDelay * 3 / 4).Seconds()
		}
		require.Greater(t, measureRate(fills), 10*defaultRate)
		require.InEpsilon(t, defaultRate, measureRate(newFillSet(Config{StoreAheadBitsPerSecond: 8 * defaultRate})), 0.3)

		isRunning = true
		measureRate(fills)
		isRunning = false
		require.InEpsilon(t, defaultRate, measureRate(fills), 0.3)
		time.Sleep(idleDelay)
		fills.observeFault()
		require.Greater(t, measureRate(fills), 10*defaultRate)
	})
}

func TestOnlyAnAwaitedFillIgnoresThePacerAndStoringAheadGoesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fills := newFillSet(Config{})
		getsTurn := func(priority Priority) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			fills.waitForTurn(ctx, priority)
			return ctx.Err() == nil
		}
		require.True(t, getsTurn(fillAhead))
		fills.demandedCount.Add(1)
		require.False(t, getsTurn(fillAhead))
		require.True(t, getsTurn(FillSpare))
		fills.sparePacer.charge(1 << 40)
		require.False(t, getsTurn(FillSpare))
		require.True(t, getsTurn(FillNow))
	})
}
