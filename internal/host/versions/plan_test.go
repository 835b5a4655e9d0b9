package versions

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// The plan's part of the disk cache holds fittingCount versions and half of another.
const (
	plannedBytes = 32 * testChunkBytes
	fittingCount = 4
)

// planFixture is a cache on a real disk cache and origin. Its versions cannot be opened.
type planFixture struct {
	*testing.T
	*Cache
	origin *origintest.Cluster
	node   *swarm.Node
	chunks map[*wire.Version][]chunk.Hash
}

func newPlanFixture(t *testing.T) *planFixture {
	t.Parallel()
	f := &planFixture{T: t, origin: origintest.StartCluster(t, origintest.Config{}), chunks: map[*wire.Version][]chunk.Hash{}}
	var err error
	f.node, err = swarm.New(swarm.Config{
		Endpoint: transporttest.NewEndpoint(t, "host"), Router: f.origin, Members: membership.NewStaticWatcher(nil), DataDirectory: t.TempDir(),
		CacheBytes: (fittingCount*plannedBytes + plannedBytes/2) * 4 / 3, StoreAheadBitsPerSecond: 1e9,
	})
	require.NoError(t, err)
	transporttest.Start(t, f.node.Run)
	f.Cache = New(Config{Delivery: f.node, Disk: f.node.Cache(), OnChange: func(chunk.Hash) {}, Logger: slog.Default()})
	t.Cleanup(f.Close)
	return f
}

func (f *planFixture) deploy(priority float32) PlanEntry {
	directory := manifesttest.WriteFiles(f, map[string][]byte{"state": manifesttest.GenerateBytes(byte(len(f.chunks)+1), plannedBytes)})
	uploader := origin.NewUploader(f.origin.Client, f.origin)
	summary, err := manifesttest.NewBuilder(f, testChunkBytes).BuildWithPrior(f.Context(), directory, uploader, func(string, []byte) uint8 { return 1 })
	require.NoError(f, err)
	_, err = uploader.Flush(f.Context())
	require.NoError(f, err)
	version := &wire.Version{Manifest: summary.Hash[:]}
	f.chunks[version], err = manifest.ListChunks(f.Context(), f.node.Source(summary.Hash), version)
	require.NoError(f, err)
	return PlanEntry{Version: version, Level: LevelStored, Priority: priority}
}

// waitStored returns when the entries of the highest priorities that fit are whole on disk, and reported so.
func (f *planFixture) waitStored(entries []PlanEntry) {
	f.Helper()
	sorted := slices.SortedFunc(slices.Values(entries), func(a, b PlanEntry) int { return int(b.Priority - a.Priority) })
	require.Eventually(f, func() bool {
		f.EvictUnused(time.Now())
		return !slices.ContainsFunc(sorted[:min(len(sorted), fittingCount)], func(planned PlanEntry) bool {
			return f.measureStored(f.chunks[planned.Version]) < 1000 || f.GetResidency(chunk.Hash(planned.Version.Manifest)).StoredPermille < 1000
		})
	}, waitTimeout, pollInterval)
}

func TestVersionsOfTheHighestPrioritiesAreStoredAsThePlanChanges(t *testing.T) {
	f, random := newPlanFixture(t), rand.New(rand.NewPCG(1, 1))
	var entries []PlanEntry
	for _, priority := range random.Perm(24) {
		changes := []PlanEntry{f.deploy(float32(priority))}
		if entries = append(entries, changes[0]); len(entries) > fittingCount+2 || len(entries) > 1 && random.IntN(3) == 0 {
			index := random.IntN(len(entries) - 1)
			changes, entries = append(changes, PlanEntry{Version: entries[index].Version}), slices.Delete(entries, index, index+1)
		}
		if random.IntN(4) == 0 {
			f.UpdatePlan(true, entries)
		} else {
			f.UpdatePlan(false, changes)
		}
		f.waitStored(entries)
	}
}

func TestRedeploysEvictDeadVersionsAndNoLiveOne(t *testing.T) {
	f := newPlanFixture(t)
	stable := f.deploy(0)
	for range 17 {
		entries := []PlanEntry{stable, f.deploy(1)}
		f.UpdatePlan(true, entries)
		f.waitStored(entries)
	}
	readBytes := f.origin.GetReadBytes(chunk.Hash(stable.Version.Manifest))
	require.Less(t, float64(readBytes), 1.1*plannedBytes)
}

func TestVersionIsStoredAgainAfterItsChunksAreLost(t *testing.T) {
	f := newPlanFixture(t)
	missing := PlanEntry{Version: &wire.Version{Manifest: make([]byte, chunk.HashSize)}, Level: LevelStored, Priority: 1}
	entries := []PlanEntry{f.deploy(0)}
	f.UpdatePlan(true, append(entries, missing))
	f.waitStored(entries)
	require.NoError(t, f.node.Cache().Clear())
	f.waitStored(entries)
}

func TestStoringResumesAfterAPause(t *testing.T) {
	const pause = 300 * time.Millisecond
	f := newPlanFixture(t)
	entries := []PlanEntry{f.deploy(0)}
	hash := chunk.Hash(entries[0].Version.Manifest)
	expected := f.origin.GetReadBytes(hash)
	f.PauseStoring(time.Hour)
	f.UpdatePlan(true, entries)
	time.Sleep(pause)
	require.Equal(t, expected, f.origin.GetReadBytes(hash))
	f.PauseStoring(0)
	f.waitStored(entries)
}
