package imagefs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// queueFixture has no free CPU at first, and an awaited fill whose chunks arrive at endFill. It polls only in poll.
type queueFixture struct {
	*fixture
	volume       *imagefs.Volume
	freeCPUCount atomic.Int32
	polls        chan struct{}
	endFill      func()
}

func newQueueFixture(t *testing.T) *queueFixture {
	f := &queueFixture{fixture: newFixture(t, time.Hour), polls: make(chan struct{})}
	f.Snapshot = manifesttest.BuildWithChunkSize(t, f.directory, 4*manifest.PageSize)
	f.fileSystem.SetCPUs(func() int { return int(f.freeCPUCount.Load()) }, func(time.Duration) { <-f.polls })
	f.fileSystem.SetMaxQueuedAge(time.Hour)
	f.volume = f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f.Store)})
	t.Cleanup(func() { close(f.polls) })
	fetching, endFetch := context.WithCancel(t.Context())
	began, signalBegan := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- f.volume.Fill(t.Context(), f.Rank(nil).Weighted, imagefs.InstallOptions{IsAwaited: true, IsFetching: func() bool {
			signalBegan()
			return fetching.Err() == nil
		}})
	}()
	<-began.Done()
	f.endFill = func() {
		endFetch()
		require.NoError(t, <-result)
	}
	require.NoError(t, <-f.startInvocation(1000, 599, 40), "the first invocation does not wait")
	return f
}

type userProcess uint32

func (p userProcess) HostUserID() uint32 { return uint32(p) }
func (userProcess) ListThreadIDs() []int { return nil }

// startInvocation reads one page of each of count ranges, from lastPage down, and returns a channel with the outcome.
// The shell opens the file, which only its owner can reach.
func (f *queueFixture) startInvocation(userID uint32, lastPage, count int) <-chan error {
	const read = `exec python3 -c "import os; os.setuid(%d); [os.pread(0, 1, 4096 * (%d - 8 * i)) for i in range(%d)]" <memory`
	command := newShell(f.volume.Directory(), fmt.Sprintf(read, userID, lastPage, count))
	f.volume.StartStallMeter(userProcess(userID))
	exited := make(chan error, 1)
	go func() { exited <- command.Run() }()
	return exited
}

func (f *queueFixture) waitForQueuedCount(expected int) {
	require.Eventually(f, func() bool { return f.getCount("burst_image_queued_faults_total") == expected }, waitTimeout, time.Millisecond)
}

func TestLongRunsOfFaultsWaitForTheFillWhileNoCPUIsFree(t *testing.T) {
	f := newQueueFixture(t)
	require.NoError(t, <-f.startInvocation(1001, 1999, 30), "a start does not wait")
	f.freeCPUCount.Store(1)
	require.NoError(t, <-f.startInvocation(1002, 1699, 40))
	f.freeCPUCount.Store(0)

	older := f.startInvocation(1003, 1299, 40)
	f.waitForQueuedCount(1)
	newer := f.startInvocation(1004, 899, 40)
	f.waitForQueuedCount(2)
	// The fill leaves out the two locked pages.
	f.endFill()
	require.Empty(t, older)
	f.freeCPUCount.Store(1)
	f.polls <- struct{}{}
	require.NoError(t, <-older)
	require.Empty(t, newer)

	// The last one continues although no CPU becomes free.
	f.freeCPUCount.Store(0)
	for len(newer) == 0 {
		select {
		case f.polls <- struct{}{}:
		case <-time.After(time.Millisecond):
		}
	}
	require.NoError(t, <-newer)
	f.requireMemoryIntact(f.volume)
}

// A notifier that waited for a queued fault's page would delay the openings of other versions.
func TestStoreOfANotifierReleasesTheFaultOnItsRange(t *testing.T) {
	const lastPage, count = 1299, 33
	f := newQueueFixture(t)
	exited := f.startInvocation(1001, lastPage, count)
	f.waitForQueuedCount(1)
	f.volume.InstallRanges(f.ListPages(t, "memory", lastPage-8*(count-1)))
	require.NoError(t, <-exited)
	f.endFill()
}

func TestFaultsOfAnOldInvocationDoNotWaitForTheFill(t *testing.T) {
	f := newQueueFixture(t)
	exited := f.startInvocation(1001, 1299, 80)
	f.waitForQueuedCount(1)

	f.fileSystem.SetMaxQueuedAge(0)
	for len(exited) == 0 {
		select {
		case f.polls <- struct{}{}:
		case <-time.After(time.Millisecond):
		}
	}

	require.NoError(t, <-exited)
	require.Equal(t, 1, f.getCount("burst_image_queued_faults_total"))
	f.endFill()
}
