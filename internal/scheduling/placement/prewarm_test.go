package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestPrewarmTakesTheSlotsOfIdleSandboxesThatNoPrewarmHolds(t *testing.T) {
	f := newFixture(1, 1, 10)
	versions, readyCount, h := f.deploy(2), 0, f.hosts[0]
	h.report(versions[0], &wire.VersionReport{IdleCount: h.Member.Slots, PrewarmedCount: h.Member.Slots - 10})
	f.cells[0].Prewarm(&wire.PrewarmCellRequest{Version: versions[1], SandboxCount: 20}, func(count int) { readyCount += count }, f.now)
	f.finishFills()
	f.advance(holdTime)
	require.Equal(t, 10, readyCount)
}

func TestPrewarmOfACappedFunctionReplacesTheIdleSandboxesThatItCannotHold(t *testing.T) {
	for name, test := range map[string]struct {
		prewarmedCount        uint32
		isDraining, isEvicted bool
	}{"used": {isEvicted: true}, "on a draining host": {4, true, true}, "prewarmed": {prewarmedCount: 4}} {
		t.Run(name, func(t *testing.T) {
			f, version := newFixture(1, 2, 10), newVersion("query", 0)
			version.Config = &wire.FunctionConfig{MaxConcurrency: 4}
			f.publish(version, nil)
			cell, h, request := f.cells[0], f.hosts[0], &wire.PrewarmCellRequest{Version: version, SandboxCount: 4}
			h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 4, PrewarmedCount: test.prewarmedCount})
			h.SetDraining(test.isDraining)
			require.Equal(t, test.isEvicted, cell.EvictForPrewarm(request))
			if test.isEvicted {
				h.report(version, &wire.VersionReport{ExitingCount: 4})
				require.True(t, cell.EvictForPrewarm(request))
				h.report(version, &wire.VersionReport{})
				require.False(t, cell.EvictForPrewarm(request))
			} else { // Both hosts are replicas, and one has all sandboxes.
				cell.sets[f.getFunction("query")] = &replicaSet{cell: cell, function: f.getFunction("query")}
				for _, replica := range f.hosts {
					cell.sets[f.getFunction("query")].addHost(replica.Host, f.now)
				}
			}
			readyCount := 0
			cell.Prewarm(request, func(count int) { readyCount += count }, f.now)
			f.finishFills()
			require.Equal(t, 4, readyCount)
		})
	}
}

func TestCellWithoutAShareOfAPrewarmEvictsOnlyFromDrainingHosts(t *testing.T) {
	f, version := newFixture(1, 1, 10), newVersion("query", 0)
	version.Config = &wire.FunctionConfig{MaxConcurrency: 4}
	f.publish(version, nil)
	request := &wire.PrewarmCellRequest{Version: version}
	f.hosts[0].report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_OPEN, IdleCount: 4})
	require.False(t, f.cells[0].EvictForPrewarm(request))
	f.hosts[0].SetDraining(true)
	require.True(t, f.cells[0].EvictForPrewarm(request))
}
