package imagefs_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/imagefs/pagecachetest"
)

const waitTimeout = 30 * time.Second

type sourceFunc func(context.Context, chunk.Hash) ([]byte, error)

func (f sourceFunc) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) { return f(ctx, hash) }

// evictedDisk lists every chunk, and has lost each by the time that it is read.
type evictedDisk struct{}

func (evictedDisk) Has(chunk.Hash) bool                       { return true }
func (evictedDisk) StartRead(chunk.Hash)                      {}
func (evictedDisk) GetInto([]byte, chunk.Hash) ([]byte, bool) { return nil, false }

// fullDisk has every chunk of a store.
type fullDisk struct{ store chunk.Source }

func (fullDisk) Has(chunk.Hash) bool  { return true }
func (fullDisk) StartRead(chunk.Hash) {}

func (d fullDisk) GetInto(buffer []byte, hash chunk.Hash) ([]byte, bool) {
	stored, err := d.store.Get(context.Background(), hash)
	return append(buffer[:0], stored...), err == nil
}

// fixture is a mount and a snapshot. Tests read the mount only from child processes.
type fixture struct {
	*testing.T
	*manifesttest.Snapshot
	fileSystem *imagefs.FileSystem
	registry   *prometheus.Registry
	directory  string
	memory     []byte
	fetchCount atomic.Int64
	// reclaimedCount is the number of stored pages that were found reclaimed.
	reclaimedCount int
}

func newFixture(t *testing.T, fetchTimeout time.Duration) *fixture {
	f := &fixture{T: t, registry: prometheus.NewRegistry(), memory: manifesttest.GenerateBytes(1, 2000*manifest.PageSize+123)}
	clear(f.memory[100*manifest.PageSize : 200*manifest.PageSize])
	files := map[string][]byte{"memory": f.memory, "root/empty": nil, "root/bin/tool": []byte("#!/bin/sh\necho ran\n")}
	for index := range 300 {
		files[fmt.Sprintf("root/lib/module-%d", index)] = manifesttest.GenerateBytes(byte(index), index)
	}
	f.directory = manifesttest.WriteFiles(t, files)
	runShell(t, f.directory, "chmod 755 root/bin/tool && ln -s bin/tool root/link")
	f.Snapshot = manifesttest.Build(t, f.directory)
	var err error
	f.fileSystem, err = imagefs.Mount(imagefs.Config{Directory: t.TempDir(), FetchTimeout: fetchTimeout, Metrics: f.registry})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.fileSystem.Close()) })
	return f
}

func (f *fixture) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	f.fetchCount.Add(1)
	return f.Store.Get(ctx, hash)
}

// subscribeTo returns a bulk path that reads source.
func subscribeTo(source chunk.Source) imagefs.SubscribeFunc {
	return func(ctx context.Context, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
		for index, hash := range hashes {
			stored, err := source.Get(ctx, hash)
			if err != nil {
				return err
			}
			deliver(index, stored)
		}
		return nil
	}
}

func (f *fixture) openVolume(config imagefs.VolumeConfig) *imagefs.Volume {
	config.Manifest = f.Hash
	if config.Source == nil {
		config.Source = f
	}
	if config.Subscribe == nil {
		config.Disk = evictedDisk{}
	}
	if config.OnReadError == nil {
		config.OnReadError = func(int, error) {}
	}
	volume, err := f.fileSystem.OpenVolume(f.Context(), config)
	require.NoError(f, err)
	f.Cleanup(volume.Close)
	return volume
}

func (f *fixture) buildWorkingSet(pages []manifest.Page) []chunk.Hash {
	hash, _, err := f.BuildWorkingSet(f.Context(), pages, f.Store)
	require.NoError(f, err)
	return []chunk.Hash{hash}
}

// getCount returns the value of a counter or the sample count of a histogram.
func (f *fixture) getCount(name string) (count int) {
	families, err := f.registry.Gather()
	require.NoError(f, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				count += int(metric.GetCounter().GetValue()) + int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return count
}

func (f *fixture) getFaultCount() int { return f.getCount("burst_image_fault_seconds") }

func (f *fixture) requireMemoryIntact(volume *imagefs.Volume) {
	require.Equal(f, fmt.Sprintf("%x  -\n", sha256.Sum256(f.memory)), runShell(f.T, volume.Directory(), "sha256sum <memory"))
}

// requireFaultCount excuses one fault for each page that the kernel had reclaimed when the test read or locked it.
func (f *fixture) requireFaultCount(expected int) {
	require.GreaterOrEqual(f, f.getFaultCount(), expected)
	require.LessOrEqual(f, f.getFaultCount(), expected+f.reclaimedCount)
}

// lockStoredPages ends the kernel's reclaiming of the pages that volume has stored.
func (f *fixture) lockStoredPages(volume *imagefs.Volume) {
	f.reclaimedCount += pagecachetest.LockStoredPages(f.T, volume.Directory())
}

func (f *fixture) readPages(volume *imagefs.Volume, indexes ...int) {
	for position, page := range pagecachetest.ReadPages(f.T, filepath.Join(volume.Directory(), "memory"), indexes...) {
		require.True(f, bytes.Equal(f.memory[indexes[position]*manifest.PageSize:][:manifest.PageSize], page.Content), "page %d", indexes[position])
		if page.IsReclaimed {
			f.reclaimedCount++
		}
	}
}

// newShell changes directory after exec, because until then the child has the server's descriptors.
func newShell(directory, script string) *exec.Cmd {
	return exec.Command("sh", "-c", `cd "$0" && `+script, directory)
}

func runShell(t *testing.T, directory, script string) string {
	output, err := newShell(directory, script).CombinedOutput()
	require.NoError(t, err, "%.500s", output)
	return string(output)
}

func TestVolumeMatchesDirectory(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	const describe = `(find . -printf '%p %y %m %U %T@ %l\n'; find . -type f | xargs sha256sum; root/link) | sort`
	require.Equal(t, runShell(t, f.directory, describe), runShell(t, volume.Directory(), describe))
	require.Error(t, newShell(volume.Directory(), "echo x >memory").Run())

	actual, err := fs.ReadFile(volume, "memory")
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.memory, actual))
	_, err = volume.Open("root/absent")
	require.ErrorIs(t, err, fs.ErrNotExist)

	listTypes := func(files fs.FS) map[string]fs.FileMode {
		types := map[string]fs.FileMode{}
		require.NoError(t, fs.WalkDir(files, "root", func(name string, entry fs.DirEntry, err error) error {
			require.NoError(t, err)
			types[name] = entry.Type()
			return nil
		}))
		return types
	}
	require.Equal(t, listTypes(os.DirFS(f.directory)), listTypes(volume))
}

// The kernel may reclaim a page between the two accesses, and the page of a symbolic link can be neither locked nor
// observed. A missing cache causes requests on every new mount, and reclaiming only on a few.
func TestWarmAccessSendsNoRequest(t *testing.T) {
	const script = "cksum memory root/link && root/link && ls root/lib && test ! -e root/absent"
	const maxMountCount = 5
	var requestCounts []int
	for len(requestCounts) < maxMountCount && !slices.Contains(requestCounts, 0) {
		f := newFixture(t, 0)
		volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
		runShell(t, volume.Directory(), script)
		coldCount := f.getCount("burst_image_requests_total")
		runShell(t, volume.Directory(), script)
		requestCounts = append(requestCounts, f.getCount("burst_image_requests_total")-coldCount)
	}
	require.Contains(t, requestCounts, 0, "the requests of the second access on each mount")
}

func TestVolumesAreNotListedAndCloseRemovesThem(t *testing.T) {
	f := newFixture(t, 0)
	volume, err := f.fileSystem.OpenVolume(t.Context(), imagefs.VolumeConfig{Manifest: f.Hash, Source: f})
	require.NoError(t, err)
	require.Error(t, newShell(volume.Directory(), "ls ..").Run())
	runShell(t, volume.Directory(), "cksum memory")
	volume.Close()
	runShell(t, "/", "test ! -e "+filepath.Join(volume.Directory(), "memory"))
}

func TestWorkingSetNeedsTwoRoundsAndNoFault(t *testing.T) {
	f := newFixture(t, 0)
	accesses := make(chan chunk.Access, 8)
	volume := f.openVolume(imagefs.VolumeConfig{
		WorkingSets: f.buildWorkingSet(f.ListPages(t, "memory")),
		Subscribe: func(ctx context.Context, hashes []chunk.Hash, access chunk.Access, deliver func(int, []byte)) error {
			if !slices.Equal(hashes, f.TableChunks) {
				accesses <- access
			}
			for index := len(hashes) - 1; index >= 0; index-- {
				stored, _ := f.Store.Get(ctx, hashes[index])
				deliver(index, stored)
			}
			return nil
		},
	})
	require.NoError(t, volume.WaitInstalled(t.Context()))
	require.EqualValues(t, 2, f.fetchCount.Load(), "only the two roots precede the subscriptions")
	require.Len(t, accesses, 2)
	require.Equal(t, chunk.AccessBlocking, <-accesses, "the packs that a start waits for")
	require.Equal(t, chunk.AccessShared, <-accesses, "the other packs")
	f.lockStoredPages(volume)
	f.requireMemoryIntact(volume)
	f.requireFaultCount(0)
}

func TestVersionOnDiskNeedsNoFetch(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{WorkingSets: f.buildWorkingSet(f.ListPages(t, "memory", 3, 500, 2000)), Subscribe: subscribeTo(f), Disk: fullDisk{f.Store}})
	require.NoError(t, volume.WaitInstalled(t.Context()))
	f.readPages(volume, 3, 500, 700)
	f.requireFaultCount(1)
	require.Zero(t, f.fetchCount.Load())
}

func TestReadersRaceWithWorkingSet(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{
		WorkingSets: f.buildWorkingSet(f.ListPages(t, "memory")),
		Subscribe: func(ctx context.Context, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
			for index, hash := range hashes[:len(hashes)/2] {
				time.Sleep(time.Millisecond)
				stored, _ := f.Store.Get(ctx, hash)
				deliver(index, stored)
			}
			return errors.New("parent died")
		},
	})
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { f.requireMemoryIntact(volume) })
	}
	readers.Wait()
}

func TestBadWorkingSetsAreSkipped(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{WorkingSets: []chunk.Hash{{1}, f.TreeChunks[0]}})
	require.NoError(t, volume.WaitStartable(t.Context()))
	f.requireMemoryIntact(volume)
	require.Equal(t, 2, f.getCount("burst_image_skipped_working_sets_total"))
}

func TestOnlyRepeatedFaultsInstallMorePages(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{Subscribe: subscribeTo(f)})
	f.readPages(volume, 3, 500, 1000)
	require.Zero(t, f.getCount("burst_image_installed_pages_total"))
	f.readPages(volume, 1001)
	require.Eventually(t, func() bool { return f.getCount("burst_image_installed_pages_total") > 0 }, waitTimeout, time.Millisecond)
	f.readPages(volume, 1002, 1003)
	f.requireFaultCount(4)
}

func TestTraceIsExact(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{WorkingSets: f.buildWorkingSet(f.ListPages(t, "memory", 9))})
	require.NoError(t, volume.WaitStartable(t.Context()))
	f.lockStoredPages(volume)
	volume.StartTrace()
	f.readPages(volume, 700, 9, 3, 150, 4, 700)
	require.Equal(t, f.ListPages(t, "memory", 700, 3, 150, 4), volume.StopTrace())
	f.requireFaultCount(4)
}

func TestUnfetchablePageIsReportedBeforeReaderSeesError(t *testing.T) {
	f := newFixture(t, 50*time.Millisecond)
	var isDown atomic.Bool
	reported, proceed := make(chan error, 100), make(chan struct{})
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(_ context.Context, hash chunk.Hash) ([]byte, error) {
			if isDown.Load() {
				return nil, errors.New("no peer answers")
			}
			return f.Store.Get(t.Context(), hash)
		}),
		OnReadError: func(_ int, err error) { reported <- err; <-proceed },
	})
	isDown.Store(true)
	exited := make(chan error, 1)
	go func() { exited <- newShell(volume.Directory(), "cat memory").Run() }()
	require.ErrorContains(t, <-reported, "no peer answers")
	require.Never(t, func() bool { return len(exited) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	close(proceed)
	require.Error(t, <-exited)
	require.GreaterOrEqual(t, volume.StallTime(), 100*time.Millisecond)
}

func TestEveryWaiterForAnUnfetchablePageIsReported(t *testing.T) {
	f := newFixture(t, 100*time.Millisecond)
	var isDown atomic.Bool
	var reportedIDs sync.Map
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if isDown.Load() {
				return nil, errors.New("no peer answers")
			}
			return f.Store.Get(context.WithoutCancel(ctx), hash)
		}),
		OnReadError: func(threadID int, _ error) { reportedIDs.Store(threadID, nil) },
	})
	isDown.Store(true)
	var readers []*exec.Cmd
	for range 3 {
		for _, access := range []string{"cat", `python3 -c 'import mmap; mmap.mmap(0, 0, prot=mmap.PROT_READ)[0]'`} {
			reader := newShell(volume.Directory(), "ulimit -c 0; exec "+access+" <memory")
			require.NoError(t, reader.Start())
			readers = append(readers, reader)
		}
	}
	for _, reader := range readers {
		require.Error(t, reader.Wait())
		_, isReported := reportedIDs.Load(reader.Process.Pid)
		require.True(t, isReported, "%s", reader)
	}
}

func TestFaultOutlastsItsTimeoutWhileOtherChunksArrive(t *testing.T) {
	for name, test := range map[string]struct {
		// The chunk takes lateCount timeouts, and other chunks arrive during arrivalCount.
		lateCount, arrivalCount, expectedTimeoutCount int32
	}{"slow delivery": {3, 3, 0}, "end of the arrivals": {3, 1, 2}, "limit": {100, 100, 4}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10*time.Millisecond)
			dataChunks, err := f.ListDataChunks(t.Context(), f.Store)
			require.NoError(t, err)
			var timeoutCount, countAtError atomic.Int32
			var timedOut sync.Map
			volume := f.openVolume(imagefs.VolumeConfig{
				Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
					if hash == dataChunks[0] && timeoutCount.Load() < test.lateCount {
						<-ctx.Done()
						if _, isRetry := timedOut.LoadOrStore(ctx, nil); !isRetry {
							timeoutCount.Add(1)
						}
						return nil, ctx.Err()
					}
					return f.Store.Get(context.WithoutCancel(ctx), hash)
				}),
				GetLastArrivalTime: func() (arrivedAt time.Time) {
					if timeoutCount.Load() <= test.arrivalCount {
						arrivedAt = time.Now()
					}
					return arrivedAt
				},
				OnReadError: func(int, error) { countAtError.CompareAndSwap(0, timeoutCount.Load()) },
			})
			_ = newShell(volume.Directory(), "head -c 1 memory").Run() // The kernel may repeat a failed read.
			require.Equal(t, test.expectedTimeoutCount, countAtError.Load())
		})
	}
}

// A host that stops waits for its sandboxes, which cannot exit during a fault.
func TestClosedSourceIsNotRetried(t *testing.T) {
	f := newFixture(t, 0)
	var isClosed atomic.Bool
	var requested sync.Map
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if !isClosed.Load() {
				return f.Store.Get(ctx, hash)
			}
			if _, isRetry := requested.LoadOrStore(ctx, nil); isRetry {
				t.Errorf("chunk %s was requested again from a closed source", hash)
			}
			return nil, chunk.ErrSourceClosed
		}),
	})
	isClosed.Store(true)
	require.Error(t, newShell(volume.Directory(), "cat memory").Run())
}

func TestFaultThatWaitsUnexpectedlyDoesNotBlockOthers(t *testing.T) {
	f := newFixture(t, time.Hour)
	dataChunks, err := f.ListDataChunks(t.Context(), f.Store)
	require.NoError(t, err)
	waiting, proceed := make(chan struct{}), make(chan struct{})
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if hash == dataChunks[0] {
				close(waiting)
				<-proceed
			}
			return f.Store.Get(ctx, hash)
		}),
	})
	f.readPages(volume, 500)
	var reader sync.WaitGroup
	reader.Go(func() { f.readPages(volume, 1) })
	<-waiting
	f.readPages(volume, 900)
	close(proceed)
	reader.Wait()
}

func TestTransientFetchErrorsAreInvisible(t *testing.T) {
	f := newFixture(t, 0)
	var failed sync.Map
	f.requireMemoryIntact(f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if _, hasFailed := failed.LoadOrStore(hash, nil); !hasFailed {
				return nil, errors.New("connection reset")
			}
			return f.Store.Get(ctx, hash)
		}),
	}))
}

func TestMain(m *testing.M) {
	if os.Getenv(toucherVariable) != "" {
		touchPages(os.Args[1], os.Args[2], os.Args[3])
		return
	}
	if err := imagefs.EnterMountNamespace(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}
