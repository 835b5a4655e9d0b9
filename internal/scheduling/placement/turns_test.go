package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// listStoring returns the hosts that are not paused and lack a version of their plan.
func (f *fixture) listStoring() []*testHost {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(h *testHost) bool {
		return h.isRemoved || h.pausedUntil.After(f.now.Add(time.Millisecond)) || h.findNextEntry() == nil
	})
}

// findNextEntry returns the entry that the host would store next, or nil.
func (h *testHost) findNextEntry() (next *wire.PlanEntry) {
	for key, entry := range h.plan {
		if !h.hasStored(key) && (next == nil || entry.Priority > next.Priority ||
			entry.Priority == next.Priority && key < KeyOf(next.Version.Manifest)) {
			next = entry
		}
	}
	return next
}

func (h *testHost) reportStored(version *wire.Version) {
	h.report(version, &wire.VersionReport{State: wire.VersionState_VERSION_STATE_STORED, StoredPermille: 1000})
}

func (f *fixture) storeEverything() {
	for _, h := range f.hosts {
		for _, entry := range h.plan {
			h.reportStored(entry.Version)
		}
	}
	f.advance(StepInterval)
}

func TestHostsOfALargeFleetStoreInTurnsAndHomeCopiesFirst(t *testing.T) {
	const turnCount = fleetTurnCount / 6
	f, random := newFixture(6, 64, 4), rand.New(rand.NewPCG(1, 1))
	f.deploy(300)
	f.advance(0)
	for storing := f.listStoring(); len(storing) > 0; storing = f.listStoring() {
		for _, c := range f.cells {
			rankByKey, greatestWaitingRank := map[VersionKey]int{}, 0
			for _, h := range f.hosts {
				if next := h.findNextEntry(); h.cell == c && slices.Contains(storing, h) {
					key := KeyOf(next.Version.Manifest)
					rankByKey[key] = max(rankByKey[key], int(next.Priority))
				} else if h.cell == c {
					greatestWaitingRank = max(greatestWaitingRank, int(next.GetPriority()))
				}
			}
			require.LessOrEqual(t, len(rankByKey), turnCount)
			for _, rank := range rankByKey {
				require.GreaterOrEqual(t, rank, greatestWaitingRank, "a copy has a turn for which a more important one waits")
			}
		}
		for _, h := range storing {
			if random.IntN(2) == 0 {
				h.reportStored(h.findNextEntry().Version)
			}
		}
		f.advance(time.Second)
	}
	for _, h := range f.hosts {
		require.Nil(t, h.findNextEntry())
		require.False(t, h.pausedUntil.After(f.now.Add(time.Millisecond)))
	}
}

func TestAllHostsStoreOneNewVersionAtOnceThroughItsOwners(t *testing.T) {
	f := newFixture(6, 64, 4)
	version := f.deploy(1)[0]
	f.advance(0)
	require.Equal(t, len(f.hosts), len(f.listStoring()))
	f.storeEverything()
	joined := f.addHost("cell-0", "joined", 4)
	f.advance(0)
	f.advance(0)
	if entry := joined.plan[KeyOf(version.Manifest)]; entry.Priority < 1 {
		require.Empty(t, entry.OtherHomeAddress)
	}
	require.False(t, joined.pausedUntil.After(f.now.Add(time.Millisecond)))
}

func TestHostThatStoresNothingPassesItsTurnOn(t *testing.T) {
	f := newFixture(6, 64, 4)
	f.deploy(300)
	f.advance(0)
	first := f.listStoring()
	f.advance(turnTimeout - time.Second)
	require.True(t, slices.Equal(first, f.listStoring()))
	f.advance(time.Second)
	require.GreaterOrEqual(t, len(f.listStoring()), len(first)+fleetTurnCount)
}

func TestLostCopiesTakeTurnsAlsoInASurge(t *testing.T) {
	f := newFixture(32, 8, 0)
	versions := f.deploy(1000)
	f.storeEverything()
	for index := 0; index < len(f.hosts); index += 8 {
		f.hosts[index].Remove()
	}
	f.setDemands(versions, 1000)
	urgentHosts := map[*Host]bool{}
	for _, h := range f.hosts {
		require.True(t, h.isRemoved || h.pausedUntil.After(f.now.Add(time.Second)))
		for key, entry := range h.plan {
			if !h.isRemoved && entry.Level == stored && entry.IsAwaited && !entry.MayYield && !h.hasStored(key) {
				urgentHosts[h.Host] = true
			}
		}
	}
	require.InDelta(t, fleetTurnCount, len(urgentHosts), fleetTurnCount/4)
}

func TestHostsThatJoinFetchFromOneThatHasTheVersion(t *testing.T) {
	f := newFixture(1, 16, 4)
	f.deploy(100)
	f.storeEverything()
	oldHosts := slices.Clone(f.hosts)
	fleet := []CellSize{{Name: "cell-0", HostCount: 16, IsActive: true}, {Name: "cell-1", HostCount: 128, IsActive: true}}
	f.SetFleet(fleet)
	for index := range 128 {
		f.hosts = append(f.hosts, f.addHost("cell-1", fmt.Sprint("joined-", index), 4))
	}
	f.advance(0)
	f.advance(0)
	require.NotZero(t, len(f.listStoring()))
	for _, h := range f.listStoring() {
		next := h.findNextEntry()
		require.True(t, slices.ContainsFunc(oldHosts, func(old *testHost) bool {
			return old.Member.Address == next.OtherHomeAddress && old.hasStored(KeyOf(next.Version.Manifest))
		}))
	}
}
