package imagefs_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

const (
	// toucherVariable makes the test binary run touchPages instead of tests.
	toucherVariable    = "IMAGEFS_TEST_TOUCHER"
	benchmarkPageCount = 300 << 20 / manifest.PageSize
)

// touchPages maps a file, reads count pages with the given stride, and prints the nanoseconds taken.
func touchPages(path, strideText, countText string) {
	stride, _ := strconv.Atoi(strideText)
	count, _ := strconv.Atoi(countText)
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	memory, _ := syscall.Mmap(descriptor, 0, benchmarkPageCount*manifest.PageSize, syscall.PROT_READ, syscall.MAP_PRIVATE)
	startedAt, sum := time.Now(), 0
	for index := range count {
		sum += int(memory[index*stride%benchmarkPageCount*manifest.PageSize])
	}
	fmt.Println(time.Since(startedAt).Nanoseconds(), sum)
}

// mountBenchmark returns a mount and a snapshot of 300 MiB that compresses by 2.5x, held in memory.
func mountBenchmark(b *testing.B) (*imagefs.FileSystem, *manifesttest.Snapshot) {
	memory := manifesttest.GenerateBytes(1, benchmarkPageCount*manifest.PageSize)
	for index := range benchmarkPageCount {
		clear(memory[index*manifest.PageSize+1600 : (index+1)*manifest.PageSize])
	}
	snapshot := manifesttest.BuildWithChunkSize(b, manifesttest.WriteFiles(b, map[string][]byte{"memory": memory}), 16<<10)
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, fileSystem.Close()) })
	return fileSystem, snapshot
}

func getCPUTime() time.Duration { return getCPUTimeOf(syscall.RUSAGE_SELF) }

func getCPUTimeOf(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkColdPages(b *testing.B) {
	fileSystem, snapshot := mountBenchmark(b)
	for _, pattern := range []struct {
		name              string
		stride, pageCount int
		disableReadahead  bool
	}{{"scattered", 37, 2000, false}, {"sequential", 1, 25_000, false}, {"sequential-without-readahead", 1, 25_000, true}} {
		b.Run(pattern.name, func(b *testing.B) {
			var totalNs, sum int64
			initialCPU := getCPUTime()
			for b.Loop() {
				config := imagefs.VolumeConfig{Manifest: snapshot.Hash, Source: snapshot.Store, Disk: evictedDisk{}}
				if !pattern.disableReadahead {
					config.Subscribe = subscribeTo(snapshot.Store)
				}
				volume, err := fileSystem.OpenVolume(b.Context(), config)
				require.NoError(b, err)
				toucher := exec.Command(os.Args[0], filepath.Join(volume.Directory(), "memory"), fmt.Sprint(pattern.stride), fmt.Sprint(pattern.pageCount))
				toucher.Env = []string{toucherVariable + "=1"}
				output, err := toucher.Output()
				require.NoError(b, err)
				var elapsedNs int64
				_, err = fmt.Sscan(string(output), &elapsedNs, &sum)
				require.NoError(b, err)
				totalNs += elapsedNs
				volume.Close()
			}
			b.ReportMetric(float64(totalNs)/float64(b.N*pattern.pageCount), "ns/page")
			b.ReportMetric(float64(getCPUTime()-initialCPU)/float64(b.N*pattern.pageCount), "server-cpu-ns/page")
		})
	}
}

// BenchmarkOpenWorkingSet opens and closes a volume with a working set of 3 MiB in runs of three pages.
func BenchmarkOpenWorkingSet(b *testing.B) {
	fileSystem, snapshot := mountBenchmark(b)
	var pages []manifest.Page
	for _, run := range rand.New(rand.NewPCG(1, 1)).Perm(benchmarkPageCount / 30)[:256] {
		pages = append(pages, snapshot.ListPages(b, "memory", uint32(3*run), uint32(3*run+1), uint32(3*run+2))...)
	}
	hash, storedBytes, err := snapshot.BuildWorkingSet(b.Context(), pages, snapshot.Store)
	require.NoError(b, err)
	initialCPU := getCPUTime()
	for b.Loop() {
		volume, err := fileSystem.OpenVolume(b.Context(), imagefs.VolumeConfig{
			Manifest: snapshot.Hash, WorkingSets: []chunk.Hash{hash}, Source: snapshot.Store,
		})
		require.NoError(b, err)
		require.NoError(b, volume.WaitStartable(b.Context()))
		volume.Close()
	}
	b.ReportMetric(float64(getCPUTime()-initialCPU)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(storedBytes), "stored-bytes")
}

// BenchmarkFill installs 300 MiB from memory, and reports the CPU time of the host and of its installer.
func BenchmarkFill(b *testing.B) {
	fileSystem, snapshot := mountBenchmark(b)
	initialCPU, initialChildCPU := getCPUTime(), getCPUTimeOf(syscall.RUSAGE_CHILDREN)
	for b.Loop() {
		volume, err := fileSystem.OpenVolume(b.Context(), imagefs.VolumeConfig{Manifest: snapshot.Hash, Source: snapshot.Store, Subscribe: subscribeTo(snapshot.Store)})
		require.NoError(b, err)
		require.NoError(b, volume.Fill(b.Context(), snapshot.Rank(nil).Weighted, imagefs.InstallOptions{}))
		volume.Close()
	}
	b.ReportMetric(float64(getCPUTime()-initialCPU)/float64(b.N), "host-cpu-ns/op")
	b.ReportMetric(float64(getCPUTimeOf(syscall.RUSAGE_CHILDREN)-initialChildCPU)/float64(b.N), "installer-cpu-ns/op")
}
