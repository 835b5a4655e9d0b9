package imagefs_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

func (f *fixture) fillVolume(volume *imagefs.Volume) {
	ranking := f.Rank(nil)
	require.NoError(f, volume.Fill(f.Context(), slices.Concat(ranking.Weighted, ranking.Holes), imagefs.InstallOptions{}))
}

func TestFilledVolumeCausesNoFault(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	pages := f.ListPages(t, "memory")
	f.readPages(volume, 5, 1001)
	f.lockStoredPages(volume)
	require.Equal(t, 2, volume.CountCachedPages(pages))

	f.fillVolume(volume)
	f.lockStoredPages(volume)
	require.Equal(t, len(pages), volume.CountCachedPages(pages))
	const describe = "find . -type f | sort | xargs sha256sum"
	require.Equal(t, runShell(t, f.directory, describe), runShell(t, volume.Directory(), describe))
	f.requireFaultCount(2)
}

func TestEvictedPagesAreCountedAndFilledAgain(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	pages := f.ListPages(t, "memory")
	f.fillVolume(volume)
	runShell(t, volume.Directory(), "dd if=memory iflag=nocache count=0 status=none")
	require.Less(t, volume.CountCachedPages(pages), len(pages)/2)
	f.fillVolume(volume)
	f.lockStoredPages(volume)
	f.requireMemoryIntact(volume)
	f.requireFaultCount(0)
}

func TestReadersRaceWithFill(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { f.requireMemoryIntact(volume) })
	}
	f.fillVolume(volume)
	readers.Wait()
}

func TestFailedFillLeavesVolumeReadable(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{
		Subscribe: func(context.Context, []chunk.Hash, chunk.Access, func(int, []byte)) error {
			return errors.New("owner died")
		},
	})
	require.ErrorContains(t, volume.Fill(t.Context(), f.Rank(nil).Weighted, imagefs.InstallOptions{IsAwaited: true}), "owner died")
	f.requireMemoryIntact(volume)
}

func TestFaultDoesNotWaitForBulkTransfers(t *testing.T) {
	f := newFixture(t, time.Hour)
	// Like the swarm, this bulk path delivers a chunk that a fault has fetched. It delivers no other table segment.
	faulted := make(chan struct{})
	signalFault := sync.OnceFunc(func() { close(faulted) })
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if hash == f.TableChunks[0] {
				signalFault()
			}
			return f.Store.Get(ctx, hash)
		}),
		Subscribe: func(ctx context.Context, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
			if hashes[0] == f.TableChunks[0] {
				select {
				case <-faulted:
				case <-time.After(waitTimeout):
					t.Error("the fault waited for the chunk table's subscription")
				}
			}
			return subscribeTo(f.Store)(ctx, hashes, chunk.AccessPrivate, deliver)
		},
	})
	require.NoError(t, volume.WaitInstalled(t.Context()))
	f.readPages(volume, 500)
}

func TestSampleOfAnotherVolumeReplacesItsFaults(t *testing.T) {
	f := newFixture(t, 0)
	indexes := []int{900, 5, 150, 1500}
	first := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	f.readPages(first, indexes...)
	require.Equal(t, f.ListPages(t, "memory", 896, 0, 144, 1488), first.GetSample())

	second := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	second.AddSample(append(first.GetSample(), manifest.Page{Node: 1 << 30}, manifest.Page{}, f.ListPages(t, "memory", 1<<20)[0]))
	require.False(t, second.HasSample(), "four ranges do not show what most invocations need")
	f.readPages(second, indexes...)
	f.requireFaultCount(len(indexes))
	require.Equal(t, first.GetSample(), second.GetSample())
	f.lockStoredPages(second)
	require.Equal(t, len(indexes)*f.PagesPerChunk(), second.CountCachedPages(f.ListPages(t, "memory")))
}

func TestMergedSampleBeginsWithCommonPages(t *testing.T) {
	newSample := func(indexes ...uint32) (pages []manifest.Page) {
		for _, index := range indexes {
			pages = append(pages, manifest.Page{Index: index})
		}
		return pages
	}
	require.Equal(t, newSample(2, 3, 1, 7), imagefs.MergeSamples([][]manifest.Page{newSample(1, 2, 3), nil, newSample(7, 2, 8, 3)}))
}

func TestSequentialReadFetchesInBulk(t *testing.T) {
	f := newFixture(t, 0)
	var bulkCount, subscriptionCount atomic.Int64
	volume := f.openVolume(imagefs.VolumeConfig{
		Subscribe: func(ctx context.Context, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
			bulkCount.Add(int64(len(hashes)))
			subscriptionCount.Add(1)
			return subscribeTo(f.Store)(ctx, hashes, chunk.AccessPrivate, deliver)
		},
	})
	f.requireMemoryIntact(volume)
	require.Eventually(t, func() bool { return bulkCount.Load() > int64(len(f.memory)/f.ChunkSize()*8/10) }, waitTimeout, waitTimeout/1000)
	require.Less(t, subscriptionCount.Load(), int64(12))
}

// ownUserProcess stands for the test's child processes.
type ownUserProcess struct{}

func (ownUserProcess) HostUserID() uint32   { return uint32(os.Getuid()) }
func (ownUserProcess) ListThreadIDs() []int { return nil }

// readBackwardsInOneInvocation takes the first page and the count. A descending read causes no readahead.
func readBackwardsInOneInvocation(t *testing.T, volume *imagefs.Volume, arguments string) {
	const readBackwards = `python3 -c "import os, sys; f = os.open('memory', 0); [os.pread(f, 1, 4096 * (int(sys.argv[1]) - i)) for i in range(int(sys.argv[2]))]" `
	defer volume.StartStallMeter(ownUserProcess{}).Stop()
	runShell(t, volume.Directory(), readBackwards+arguments)
}

func TestOnlyTheFaultsOfOneInvocationAskForAFill(t *testing.T) {
	f := newFixture(t, 0)
	f.fileSystem.IgnoreFaultDurations()
	f.Snapshot = manifesttest.BuildWithChunkSize(t, f.directory, manifest.PageSize)
	var requestCount atomic.Int64
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f), OnFillNeeded: func() { requestCount.Add(1) }})
	for _, arguments := range []string{"1900 200", "1700 200", "1500 200", "1300 200", "1100 200"} {
		readBackwardsInOneInvocation(t, volume, arguments)
	}
	require.Zero(t, requestCount.Load())
	readBackwardsInOneInvocation(t, volume, "900 300")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestSlowRemoteFaultsAskForAFillSooner(t *testing.T) {
	f := newFixture(t, 0)
	f.Snapshot = manifesttest.BuildWithChunkSize(t, f.directory, manifest.PageSize)
	var requestCount, delayMs atomic.Int64
	volume := f.openVolume(imagefs.VolumeConfig{
		Subscribe: subscribeTo(f), OnFillNeeded: func() { requestCount.Add(1) },
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			time.Sleep(time.Duration(delayMs.Load()) * time.Millisecond)
			return f.Get(ctx, hash)
		}),
	})
	// Counted in full, the first invocation's delays would amount to 300 faults.
	delayMs.Store(300)
	readBackwardsInOneInvocation(t, volume, "1900 4")
	require.Zero(t, requestCount.Load())
	delayMs.Store(16)
	readBackwardsInOneInvocation(t, volume, "1700 70")
	require.EqualValues(t, 1, requestCount.Load())
}
