package versions

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	dataBytes = 64 * testChunkBytes
	// check_state checks the state, changes and discards some of it, and tells whether it maps extracted files.
	stateSource = `
import hashlib, mmap
SIZE = 1 << 20
state = mmap.mmap(-1, 3 * SIZE, flags=mmap.MAP_PRIVATE)
state.write(hashlib.shake_128(b"1").digest(SIZE) + bytes(SIZE) + hashlib.shake_128(b"2").digest(SIZE))
digest = hashlib.sha256(state).digest()
def check_state():
    assert hashlib.sha256(state).digest() == digest
    state[:4] = b"mine"
    state.madvise(mmap.MADV_DONTNEED, 2 * SIZE, SIZE)
    assert state[SIZE:] == bytes(2 * SIZE)
    paths = [line for line in open("/proc/self/maps") if ".burst-data" in line]
    return [any("-extracted/" in path for path in paths), all("-extracted/" in path for path in paths)]
`
)

// storingDelivery has stored every version already.
type storingDelivery struct{ Delivery }

func (storingDelivery) StoreAhead(context.Context, chunk.Hash, []chunk.Hash, string) error {
	return nil
}

func (storingDelivery) Fill(context.Context, chunk.Hash, []chunk.Hash, swarm.Priority) error {
	return nil
}

func checkExtractedMappings(t *testing.T, version *wire.Version, delivery diskDelivery, config Config) {
	config.Delivery, config.Disk = storingDelivery{delivery}, delivery.cache
	config.MinExtractedBytes, config.MeasureMachineRoom = 1, func() int64 { return 1 << 40 }
	versions := New(config)
	defer versions.Close()
	versions.SetMemoryBudget(1 << 30)
	var copies []*Sandbox
	defer func() {
		for _, s := range copies {
			s.Kill()
			s.WaitExit()
		}
	}()
	restoreCopy := func() *Sandbox {
		s, err := versions.Restore(t.Context(), version)
		require.NoError(t, err)
		copies = append(copies, s)
		require.NoError(t, s.WaitIdle(t.Context(), time.Minute, s.StallTime))
		return s
	}
	requireAnswer := func(s *Sandbox, expected string) {
		result, err := s.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(`"state"`), Timeout: time.Minute})
		require.NoError(t, err)
		require.JSONEq(t, expected, string(result.Body))
	}

	earlier := restoreCopy()
	versions.UpdatePlan(false, []PlanEntry{{Version: version, Level: LevelResident}})
	require.Eventually(t, earlier.entry.isExtracted, waitTimeout, pollInterval)
	requireAnswer(earlier, "[false, false]")
	requireAnswer(restoreCopy(), "[true, true]")

	// A version that is closed keeps the names of its files for as long as it has a sandbox.
	last := restoreCopy()
	versions.Drop()
	requireAnswer(last, "[true, true]")
}

// extractionFixture has versions of one data file of dataBytes.
type extractionFixture struct {
	*fixture
	// otherBytes is the machine's room without the extracted files.
	otherBytes atomic.Int64
}

func newExtractionFixture(t *testing.T) *extractionFixture {
	f := &extractionFixture{}
	f.otherBytes.Store(1 << 30)
	f.fixture = newFixture(t, func(config *Config) {
		config.Delivery, config.MinExtractedBytes = storingDelivery{config.Delivery}, dataBytes
		config.MeasureMachineRoom = func() int64 { return f.otherBytes.Load() - int64(len(f.listExtractedFiles()))*dataBytes }
	})
	f.stateName = checkpoint.DataFileName(1)
	return f
}

func (f *extractionFixture) listExtractedFiles() (paths []string) {
	matches, _ := filepath.Glob(filepath.Join(f.directory+"-extracted", "*", f.stateName))
	for _, path := range matches {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			paths = append(paths, path)
		}
	}
	return paths
}

// waitExtracted runs the host's maintenance until exactly the expected versions are extracted, before and after one pass. A pass
// during which a file is completed takes its memory for free, because this fixture counts a file only from then on.
func (f *extractionFixture) waitExtracted(expected ...testVersion) {
	f.Helper()
	areExtracted := func() bool {
		for _, version := range expected {
			if e := f.getEntry(version); e == nil || !isClosed(e.installed) || !e.isExtracted() {
				return false
			}
		}
		return len(f.listExtractedFiles()) == len(expected)
	}
	f.waitUntil(func() bool {
		wereExtracted := areExtracted()
		f.EvictUnused(time.Now())
		return wereExtracted && areExtracted()
	})
}

func TestStoredVersionsAreInstalledAheadByPriorityAsFarAsMemoryAllows(t *testing.T) {
	f := newExtractionFixture(t)
	f.otherBytes.Store(2 * dataBytes)
	first, second, third, small := f.buildVersion(1, dataBytes), f.buildVersion(2, dataBytes), f.buildVersion(3, dataBytes), f.buildVersion(4, dataBytes-1)
	f.UpdatePlan(true, []PlanEntry{
		{Version: small.Version, Level: LevelStored, Priority: 4}, {Version: first.Version, Level: LevelStored, Priority: 3},
		{Version: second.Version, Level: LevelStored, Priority: 2}, {Version: third.Version, Level: LevelStored, Priority: 1},
	})
	f.waitExtracted(first, second)
	f.waitResidency(first, fullResidency)
	require.Zero(t, f.getEntry(first).volume.CountCachedPages([]manifest.Page{{Node: 1, Index: 100}}), "the page cache has a second copy")
	f.EvictUnused(time.Now().Add(time.Hour))
	require.Equal(t, StateOpen, f.GetState(first.hash))
	require.Nil(t, f.getEntry(small))
	require.Nil(t, f.getEntry(third))

	f.UpdatePlan(false, []PlanEntry{{Version: third.Version, Level: LevelStored, Priority: 5}})
	f.waitExtracted(third, first)
	f.otherBytes.Store(dataBytes)
	f.waitExtracted(third)
	f.otherBytes.Store(-1)
	f.waitExtracted()
}

func TestVersionBeyondAQuarterOfTheSpareMemoryGoesToThePageCache(t *testing.T) {
	f := newExtractionFixture(t)
	f.SetMemoryBudget(2*dataBytes - 4)
	version := f.buildVersion(1, dataBytes)
	f.setLevel(version, LevelResident)
	f.waitResidency(version, fullResidency)
	require.Empty(t, f.listExtractedFiles())
}

// readState faults on the first page of count ranges, as a sandbox from before the extraction does.
func (f *extractionFixture) readState(version testVersion, count int) {
	path := filepath.Join(f.getEntry(version).volume.Directory(), f.stateName)
	for index := range count {
		require.NoError(f, exec.Command("dd", "if="+path, "bs=4096", "count=1", fmt.Sprint("skip=", 8*index+1), "status=none").Run())
	}
}

func TestPageCacheGetsASecondCopyOnlyForSandboxesThatKeepFaulting(t *testing.T) {
	f := newExtractionFixture(t)
	version := f.buildVersion(1, dataBytes)
	f.setLevel(version, LevelResident)
	f.waitExtracted(version)
	e, lastPage := f.getEntry(version), []manifest.Page{{Node: 1, Index: dataBytes/manifest.PageSize - 1}}
	f.readState(version, dataBytes/bytesPerFault)
	require.Zero(t, e.volume.CountCachedPages(lastPage))
	f.readState(version, 2*dataBytes/bytesPerFault)
	f.waitUntil(func() bool { return e.volume.CountCachedPages(lastPage) == 1 })
}

func TestAwaitedVersionIsExtractedOnlyOnceItIsResident(t *testing.T) {
	f := newExtractionFixture(t)
	version := f.buildVersion(1, dataBytes)
	require.NoError(t, f.Prefetch(t.Context(), version.Version))
	f.getEntry(version).markAwaited()
	f.waitUntil(func() bool { return !f.GetUsage(version.hash).IsAwaited })
	require.Empty(t, f.listExtractedFiles())
	f.setLevel(version, LevelResident)
	f.waitExtracted(version)
}

func TestExtractionOutlastsTheChangeToAnAwaitedFillButNotTheEndOfTheDemand(t *testing.T) {
	f := newFixture(t, func(config *Config) {
		config.MinExtractedBytes, config.MeasureMachineRoom = 1, func() int64 { return 1 << 30 }
	})
	f.stateName, f.delivery.fillGate = checkpoint.DataFileName(1), make(chan context.Context)
	isExtracting := func() bool { return hasTemporaryFile(f.directory) }
	version := f.buildVersion(1, largeBytes)
	f.setLevel(version, LevelResident)
	<-f.delivery.fillGate
	f.waitUntil(isExtracting)
	f.setLevel(version, LevelStored)
	f.waitUntil(func() bool {
		claimedBytes, _ := f.measureExtraction()
		return claimedBytes == 0 && !isExtracting()
	})

	f.setLevel(version, LevelResident)
	<-f.delivery.fillGate
	f.waitUntil(isExtracting)
	e := f.getEntry(version)
	e.markAwaited()
	<-f.delivery.fillGate
	f.delivery.addToDisk(version.stateChunks)
	f.waitUntil(e.isExtracted)
}

func TestFillGoesOnToThePageCacheWhenMemoryRunsOutDuringItsExtraction(t *testing.T) {
	var directory atomic.Pointer[string]
	f := newFixture(t, func(config *Config) {
		config.MinExtractedBytes, config.MeasureMachineRoom = 1, func() int64 {
			if hasTemporaryFile(*directory.Load()) {
				return -1
			}
			return 1 << 30
		}
	})
	directory.Store(&f.directory)
	f.stateName, f.delivery.fillGate = checkpoint.DataFileName(1), make(chan context.Context)
	version := f.buildVersion(1, largeBytes)
	f.setLevel(version, LevelResident)
	fillCtx := <-f.delivery.fillGate
	f.delivery.addToDisk(version.stateChunks)
	f.waitUntil(func() bool { return fillCtx.Err() != nil || f.GetResidency(version.hash).InstalledPermille > 0 })
	require.NoError(t, fillCtx.Err())
	require.False(t, f.getEntry(version).isExtracted())
}

// hasTemporaryFile reports whether a volume of the mount at directory is being extracted.
func hasTemporaryFile(directory string) bool {
	paths, _ := filepath.Glob(filepath.Join(directory+"-extracted", "*", "[0-9]*[0-9]"))
	return len(paths) > 0
}

func TestAwaitedVersionWithManyRestoresIsExtractedAtOnce(t *testing.T) {
	f := newFixture(t, func(config *Config) {
		config.MinExtractedBytes, config.MeasureMachineRoom = 1, func() int64 { return 1 << 30 }
	})
	f.stateName, f.delivery.fillGate = checkpoint.DataFileName(1), make(chan context.Context)
	version := f.buildVersion(1, largeBytes)
	require.NoError(t, f.Prefetch(t.Context(), version.Version))
	e := f.getEntry(version)
	e.markAwaited()
	<-f.delivery.fillGate
	f.delivery.addToDisk(version.stateChunks[1:])
	f.waitUntil(func() bool { return f.GetResidency(version.hash).InstalledPermille > 0 })
	e.usage.restoreCount.Add(minRepayingRestoreCount)
	f.delivery.addToDisk(version.stateChunks)
	f.waitUntil(e.isExtracted)
}
