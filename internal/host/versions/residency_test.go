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
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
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
	origin         chunktest.Store
	disk, retained sync.Map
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

func (d *fakeDelivery) Subscribe(ctx context.Context, _ chunk.Hash, hashes []chunk.Hash, deliver func(int, []byte)) error {
	for index, hash := range hashes {
		stored, err := d.Get(ctx, hash)
		if err != nil {
			return err
		}
		if deliver != nil {
			deliver(index, stored)
		}
	}
	return nil
}

func (d *fakeDelivery) Retain(_ context.Context, version chunk.Hash, hashes []chunk.Hash) error {
	d.retained.Store(version, hashes)
	return nil
}

// fixture is a cache whose versions have a volume and no process image.
type fixture struct {
	*testing.T
	*Cache
	delivery *fakeDelivery
}

func (*fixture) OpenImage(string, fs.FS) (*sandbox.Image, error) { return nil, nil } //nolint:nilnil // see fixture

// testVersion has a file of state, and one that no copy is expected to use.
type testVersion struct {
	*wire.Version
	hash                      chunk.Hash
	stateChunks, unusedChunks []chunk.Hash
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	f := &fixture{T: t, delivery: &fakeDelivery{}}
	f.Cache = New(Config{
		FileSystem: fileSystem, Sandboxes: f, Delivery: f.delivery, Directory: t.TempDir(), CacheBytes: 1 << 30,
		OnChange: func(chunk.Hash) {}, StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
		Logger: slog.Default(),
	})
	f.SetMemoryBudget(1 << 30)
	t.Cleanup(func() {
		f.Close()
		require.NoError(t, fileSystem.Close())
	})
	return f
}

func (f *fixture) buildVersion(seed byte, stateBytes int) testVersion {
	directory := manifesttest.WriteFiles(f, map[string][]byte{
		"state": manifesttest.GenerateBytes(seed, stateBytes), "unused": manifesttest.GenerateBytes(^seed, 4*testChunkBytes),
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
	version := &wire.Version{Manifest: summary.Hash[:], StoredBytes: uint64(summary.StoredBytes)}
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

// fillToEnd waits for the last step of a fill.
func (f *fixture) fillToEnd(version testVersion) {
	f.Fill(version.Version)
	f.waitUntil(func() bool { return f.measureStored(version.unusedChunks) == 1000 })
}

func (f *fixture) evictFromDisk(hashes []chunk.Hash) {
	for _, hash := range hashes {
		f.delivery.disk.Delete(hash)
	}
}

func TestResidencyFollowsEvictionAndAFillRepairsIt(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, 125*testChunkBytes)
	f.fillToEnd(version)
	f.waitResidency(version, fullResidency)

	f.evictFromDisk(version.stateChunks[:25])
	f.waitResidency(version, Residency{StoredPermille: 800, InstalledPermille: 1000})
	path := filepath.Join(f.getEntry(version).volume.Directory(), "state")
	require.NoError(t, exec.Command("dd", "if="+path, "iflag=nocache", "count=0", "status=none").Run())
	f.waitUntil(func() bool { return f.GetResidency(version.hash).InstalledPermille < 500 })

	f.waitUntil(func() bool {
		f.Fill(version.Version)
		return f.GetResidency(version.hash) == fullResidency
	})
}

func TestDiskShareSurvivesClosingAndRestartUntilChunksAreEvicted(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, 125*testChunkBytes)
	f.fillToEnd(version)
	f.waitResidency(version, fullResidency)
	f.EvictUnused(time.Now().Add(time.Hour))
	require.Equal(t, Residency{StoredPermille: 1000}, f.GetResidency(version.hash))

	f.Close()
	f.evictFromDisk(version.stateChunks[:50])
	require.NoError(t, os.WriteFile(f.getProbePath(chunk.Hash{1}), []byte("burst probes 2\n"), 0o644))
	f.Cache = New(f.config)
	require.Equal(t, []chunk.Hash{version.hash}, f.ListVersions())
	require.Equal(t, Residency{StoredPermille: 600}, f.GetResidency(version.hash))

	f.delivery.disk.Clear()
	f.EvictUnused(time.Now())
	require.Equal(t, StateAbsent, f.GetState(version.hash))
	files, err := os.ReadDir(f.config.Directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestFillsShareTheMemoryBudgetAndDisplaceOnlyVersionsOutOfUse(t *testing.T) {
	f := newFixture(t)
	f.SetMemoryBudget(150 * testChunkBytes)
	first, second, third := f.buildVersion(1, 125*testChunkBytes), f.buildVersion(2, 125*testChunkBytes), f.buildVersion(3, 125*testChunkBytes)
	f.fillToEnd(first)
	f.fillToEnd(second)
	f.waitResidency(first, fullResidency)
	f.waitResidency(second, Residency{StoredPermille: 1000, InstalledPermille: 200})

	outOfUse := f.getEntry(first)
	f.mutex.Lock()
	outOfUse.lastUsedAt = time.Now().Add(-2 * fillHoldTime)
	f.mutex.Unlock()
	f.fillToEnd(third)
	f.waitResidency(third, fullResidency)
	require.Equal(t, Residency{StoredPermille: 1000}, f.GetResidency(first.hash))
	require.Equal(t, 200, f.GetResidency(second.hash).InstalledPermille)
}

func TestFillTakesAtMostHalfOfTheDiskCache(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, largeBytes)
	f.config.CacheBytes = largeBytes
	f.SetMemoryBudget(0)
	f.Fill(version.Version)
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

func TestRetainNamesEveryChunkAndFetchesNoData(t *testing.T) {
	f := newFixture(t)
	version := f.buildVersion(1, 1<<20)
	f.Retain(version.Version)
	f.goroutines.Wait()
	retained, _ := f.delivery.retained.Load(version.hash)
	require.Subset(t, retained, slices.Concat(version.stateChunks, version.unusedChunks, []chunk.Hash{version.hash}))
	require.Zero(t, f.measureStored(version.stateChunks))
}
