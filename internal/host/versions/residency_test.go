package versions

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	waitTimeout    = time.Minute
	pollInterval   = 5 * time.Millisecond
	testChunkBytes = 16 << 10
	largeBytes     = maxSmallStateBytes + 2<<20
)

func TestMain(m *testing.M) {
	if err := imagefs.EnterMountNamespace(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// fakeDelivery is an origin, and a disk cache that keeps every chunk until a test deletes it.
type fakeDelivery struct {
	Disk
	origin           chunktest.Store
	disk             sync.Map
	pinCapacityBytes atomic.Int64
	// fillGate, if set, receives the context of each Fill, which then waits for it to end.
	fillGate chan context.Context
}

func (d *fakeDelivery) Source(chunk.Hash) chunk.Source { return d }

func (d *fakeDelivery) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	d.disk.Store(hash, nil)
	return d.origin.Get(ctx, hash)
}

func (d *fakeDelivery) HasChunk(hash chunk.Hash) bool {
	_, found := d.disk.Load(hash)
	return found
}

func (d *fakeDelivery) Has(hash chunk.Hash) bool { return d.HasChunk(hash) }

func (*fakeDelivery) GetLastArrivalTime(chunk.Hash) time.Time { return time.Time{} }

func (*fakeDelivery) StartRead(chunk.Hash) {}

func (d *fakeDelivery) GetInto(_ []byte, hash chunk.Hash) ([]byte, bool) {
	stored, err := d.origin.Get(context.Background(), hash)
	return stored, err == nil && d.HasChunk(hash)
}

func (d *fakeDelivery) addToDisk(hashes []chunk.Hash) {
	for _, hash := range hashes {
		d.disk.Store(hash, nil)
	}
}

func (d *fakeDelivery) Subscribe(ctx context.Context, _ chunk.Hash, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
	for index, hash := range hashes {
		stored, err := d.Get(ctx, hash)
		if err != nil {
			return err
		}
		deliver(index, stored)
	}
	return nil
}

func (d *fakeDelivery) Fill(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, _ swarm.Priority) error {
	if d.fillGate != nil {
		d.fillGate <- ctx
		<-ctx.Done()
		return ctx.Err()
	}
	return d.Subscribe(ctx, version, hashes, chunk.AccessPrivate, func(int, []byte) {})
}

// StoreAhead fetches nothing, so that the tests of this fixture see only the work of fills.
func (*fakeDelivery) StoreAhead(ctx context.Context, _ chunk.Hash, _ []chunk.Hash, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func (d *fakeDelivery) StoreUrgently(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, holderAddress string) error {
	return d.StoreAhead(ctx, version, hashes, holderAddress)
}

func (*fakeDelivery) SizeBytes() int64 { return 0 }

func (d *fakeDelivery) GetPinCapacityBytes() int64 { return d.pinCapacityBytes.Load() }

// fixture is a cache whose versions have a volume and no process image.
type fixture struct {
	*testing.T
	*Cache
	delivery *fakeDelivery
	// directory is the mount point, and stateName the name of the next version's file of state.
	directory, stateName string
}

func (*fixture) OpenImage(string, fs.FS) (*sandbox.Image, error) { return nil, nil } //nolint:nilnil // see fixture

// testVersion has a file of state, and one that no copy is expected to use.
type testVersion struct {
	*wire.Version
	hash                      chunk.Hash
	stateChunks, unusedChunks []chunk.Hash
}

func newFixture(t *testing.T, edits ...func(*Config)) *fixture {
	t.Parallel()
	f := &fixture{T: t, delivery: &fakeDelivery{}, directory: t.TempDir(), stateName: "state"}
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: f.directory})
	require.NoError(t, err)
	config := Config{
		FileSystem: fileSystem, Sandboxes: f, Delivery: f.delivery, Disk: f.delivery,
		OnChange: func(chunk.Hash) {}, StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
		Logger: slog.Default(),
	}
	for _, edit := range edits {
		edit(&config)
	}
	f.Cache = New(config)
	f.delivery.pinCapacityBytes.Store(1 << 30)
	f.SetMemoryBudget(1 << 30)
	t.Cleanup(func() {
		f.Close()
		require.NoError(t, fileSystem.Close())
	})
	return f
}

func (f *fixture) buildVersion(seed byte, stateBytes int) testVersion {
	directory := manifesttest.WriteFiles(f, map[string][]byte{
		f.stateName: manifesttest.GenerateBytes(seed, stateBytes), "unused": manifesttest.GenerateBytes(^seed, 4*testChunkBytes),
	})
	summary, err := manifesttest.NewBuilder(f, testChunkBytes).BuildWithPrior(f.Context(), directory, &f.delivery.origin, func(path string, _ []byte) uint8 {
		if strings.HasSuffix(path, "unused") {
			return 0
		}
		return manifest.StateWeight
	})
	require.NoError(f, err)
	loaded, err := manifesttest.Load(f.Context(), &f.delivery.origin, summary.Hash)
	require.NoError(f, err)
	hashes, err := loaded.ListDataChunks(f.Context(), &f.delivery.origin)
	require.NoError(f, err)
	version := &wire.Version{Manifest: summary.Hash[:], StoredBytes: uint64(summary.StoredBytes), SnapshotBytes: uint64(summary.SnapshotBytes)}
	return testVersion{version, summary.Hash, hashes[:len(hashes)-4], hashes[len(hashes)-4:]}
}

func (f *fixture) getEntry(version testVersion) *entry {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.entries[version.hash]
}

func (f *fixture) waitUntil(condition func() bool) {
	f.Helper()
	require.Eventually(f, condition, waitTimeout, pollInterval)
}

func (f *fixture) waitResidency(version testVersion, expected Residency) {
	f.Helper()
	f.waitUntil(func() bool { return f.GetResidency(version.hash) == expected })
}

func (f *fixture) setLevel(version testVersion, level Level) {
	f.UpdatePlan(false, []PlanEntry{{Version: version.Version, Level: level}})
}

func (f *fixture) evictFromDisk(hashes []chunk.Hash) {
	for _, hash := range hashes {
		f.delivery.disk.Delete(hash)
	}
}

func TestResidentVersionIsFilledAgainAfterEviction(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, 125*testChunkBytes)
	f.setLevel(version, LevelResident)
	f.waitResidency(version, fullResidency)

	f.evictFromDisk(version.stateChunks[:25])
	path := filepath.Join(f.getEntry(version).volume.Directory(), "state")
	require.NoError(t, exec.Command("dd", "if="+path, "iflag=nocache", "count=0", "status=none").Run())
	e := f.getEntry(version)
	pages := []manifest.Page{{Node: 1, Index: 0}, {Node: 1, Index: 400}}
	f.waitUntil(func() bool {
		return f.measureStored(version.stateChunks) == 1000 && e.volume.CountCachedPages(pages) == len(pages)
	})
}

func TestResidencyFollowsEvictionAndOutlivesTheOpening(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, 125*testChunkBytes)
	f.setLevel(version, LevelResident)
	f.waitResidency(version, fullResidency)
	f.EvictUnused(time.Now().Add(time.Hour))
	require.Equal(t, StateOpen, f.GetState(version.hash))

	f.setLevel(version, LevelNone)
	f.evictFromDisk(version.stateChunks[:25])
	f.waitResidency(version, Residency{StoredPermille: 800, InstalledPermille: 1000})
	f.EvictUnused(time.Now().Add(time.Hour))
	require.Equal(t, Residency{StoredPermille: 800}, f.GetResidency(version.hash))

	f.delivery.disk.Clear()
	f.EvictUnused(time.Now())
	require.Equal(t, StateAbsent, f.GetState(version.hash))
}

func TestLowerLevelStopsTheFillAndLeavesTheVersionOpen(t *testing.T) {
	f := newFixture(t)
	f.delivery.fillGate = make(chan context.Context)
	version := f.buildVersion(1, largeBytes)
	for range 2 {
		f.setLevel(version, LevelResident)
		fillCtx := <-f.delivery.fillGate
		f.setLevel(version, LevelStored)
		<-fillCtx.Done()
		require.Equal(t, StateOpen, f.GetState(version.hash))
	}
}

func TestAwaitedVersionIsInstalledWhileItsFillRuns(t *testing.T) {
	f := newFixture(t)
	f.delivery.fillGate = make(chan context.Context)
	version := f.buildVersion(1, largeBytes)
	f.setLevel(version, LevelResident)
	spareCtx := <-f.delivery.fillGate
	f.getEntry(version).markAwaited()
	<-spareCtx.Done()
	awaitedCtx := <-f.delivery.fillGate
	f.setLevel(version, LevelNone)
	f.delivery.addToDisk(version.stateChunks)
	f.waitResidency(version, fullResidency)
	require.NoError(t, awaitedCtx.Err())
	require.True(t, f.GetUsage(version.hash).IsAwaited)
}

func TestSpareFillInstallsTheChunksThatHaveArrivedAndRequestsNoOther(t *testing.T) {
	f := newFixture(t)
	f.delivery.fillGate = make(chan context.Context)
	version := f.buildVersion(1, 625*testChunkBytes)
	f.setLevel(version, LevelResident)
	<-f.delivery.fillGate
	for _, permille := range []int{200, 800} {
		f.delivery.addToDisk(version.stateChunks[625-625*permille/1000:])
		// The kernel may reclaim some of the pages.
		f.waitUntil(func() bool { return f.GetResidency(version.hash).InstalledPermille > permille/3 })
		require.Equal(t, permille, f.measureStored(version.stateChunks))
	}
}

func TestAwaitedFillDoesNotWaitForTheNeighboursOfTheWorkingSet(t *testing.T) {
	f := newFixture(t)
	f.delivery.fillGate = make(chan context.Context)
	version := f.buildVersion(1, largeBytes)
	loaded, err := manifesttest.Load(t.Context(), &f.delivery.origin, version.hash)
	require.NoError(t, err)
	workingSet, _, err := loaded.BuildWorkingSet(t.Context(), []manifest.Page{{Node: 1, Index: 8}}, &f.delivery.origin)
	require.NoError(t, err)
	version.WorkingSets = [][]byte{workingSet[:]}
	require.NoError(t, f.Prefetch(t.Context(), version.Version))
	neighboursCtx := <-f.delivery.fillGate
	f.getEntry(version).markAwaited()
	f.waitUntil(func() bool { return neighboursCtx.Err() != nil })
	<-f.delivery.fillGate
	f.delivery.addToDisk(version.stateChunks)
	f.waitResidency(version, fullResidency)
}

func TestFillsShareTheMemoryBudgetAndDisplaceOnlyVersionsOutOfUse(t *testing.T) {
	f := newFixture(t)
	f.SetMemoryBudget(150 * testChunkBytes)
	first, second, third := f.buildVersion(1, 125*testChunkBytes), f.buildVersion(2, 125*testChunkBytes), f.buildVersion(3, 125*testChunkBytes)
	f.setLevel(first, LevelResident)
	f.waitResidency(first, fullResidency)
	f.setLevel(second, LevelResident)
	f.waitResidency(second, Residency{StoredPermille: 1000, InstalledPermille: 200})

	f.setLevel(first, LevelStored)
	f.setLevel(third, LevelResident)
	f.waitResidency(third, fullResidency)
	require.Equal(t, Residency{StoredPermille: 1000}, f.GetResidency(first.hash))
	require.Equal(t, 200, f.GetResidency(second.hash).InstalledPermille)
}

func TestFillStaysWithinThePlansPartOfTheDiskCache(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, largeBytes)
	f.delivery.pinCapacityBytes.Store(largeBytes / 2)
	f.SetMemoryBudget(0)
	f.setLevel(version, LevelResident)
	f.waitUntil(func() bool { return f.GetResidency(version.hash).StoredPermille > 450 })
	f.Close()
	require.InDelta(t, 500, f.measureStored(version.stateChunks), 10)
}

func TestOpeningFetchesOnlyASmallState(t *testing.T) {
	f := newFixture(t)
	small, large := f.buildVersion(1, 1<<20), f.buildVersion(2, largeBytes)
	require.NoError(t, f.Prefetch(t.Context(), large.Version))
	require.NoError(t, f.Prefetch(t.Context(), small.Version))
	f.waitResidency(small, Residency{StoredPermille: 1000})
	f.Close()
	require.Zero(t, f.measureStored(small.unusedChunks))
	require.Zero(t, f.measureStored(large.stateChunks))
}

func TestSampleComesFromAnyPeerThatAnswersAndOutlivesTheOpening(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, largeBytes)
	expected := []manifest.Page{{Node: 1, Index: 400}, {Node: 1, Index: 8}}
	f.config.FetchSample = func(_ context.Context, address string, _ chunk.Hash) ([]manifest.Page, error) {
		if address == "old" {
			return nil, errors.New("unknown method")
		}
		return expected, nil
	}
	isInstalled := func() bool {
		require.NoError(t, f.Prefetch(t.Context(), version.Version))
		return f.getEntry(version).volume.CountCachedPages(expected) == len(expected)
	}
	f.AskPeers(version.Version, []string{"old", "new"})
	f.waitUntil(isInstalled)
	require.Equal(t, 1000*len(expected)/len(version.stateChunks), f.measureStored(version.stateChunks))

	f.EvictUnused(time.Now().Add(time.Hour))
	require.Nil(t, f.getEntry(version))
	require.Equal(t, expected, f.GetSample(version.hash))
	f.waitUntil(isInstalled)
}
