package versions

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/builder"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

var pause = flag.Duration("pause", 0, "idle time before each opening, in which a hypervisor can take free memory back")

// diskDelivery is a host that has every chunk in its disk cache. It is also the sink of a build.
type diskDelivery struct {
	Delivery
	cache *cache.Cache
}

func (d diskDelivery) Source(chunk.Hash) chunk.Source { return d }
func (d diskDelivery) HasChunk(hash chunk.Hash) bool  { return d.cache.Has(hash) }

func (d diskDelivery) Get(_ context.Context, hash chunk.Hash) ([]byte, error) {
	if stored, found := d.cache.Get(hash); found {
		return stored, nil
	}
	return nil, chunk.ErrNotFound
}

func (d diskDelivery) Subscribe(ctx context.Context, _ chunk.Hash, hashes []chunk.Hash, _ chunk.Access, deliver func(int, []byte)) error {
	for _, hash := range hashes {
		d.cache.StartRead(hash)
	}
	for index, hash := range hashes {
		stored, err := d.Get(ctx, hash)
		if err != nil {
			return err
		}
		deliver(index, stored)
	}
	return nil
}

func (d diskDelivery) Put(ctx context.Context, hash chunk.Hash, stored []byte) error {
	d.cache.Put(hash, stored, cache.ClassFilled)
	return d.cache.WaitForRoom(ctx)
}

func (diskDelivery) Flush(context.Context) (int64, error) { return 0, nil }

func (diskDelivery) ConfirmChunks(context.Context, chunk.Source) ([]string, error) { return nil, nil }

func evictFromPageCache(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		require.NoError(b, err)
		defer file.Close()
		require.NoError(b, file.Sync())
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

func buildHeapVersion(b *testing.B, config builder.Config, shape heap.Shape) *wire.Version {
	const stateMB = 300
	options := bundle.Options{Path: "../../../examples/heap/" + shape.Runtime, Runtime: shape.Runtime, Handler: shape.Name + ".handler"}
	if shape.Runtime == bundle.RuntimeProvided {
		options.Path, options.Handler = b.TempDir(), ""
		command := exec.Command("go", "build", "-o", options.Path+"/bootstrap", "../sandbox/testdata/"+shape.Name)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		require.NoError(b, command.Run())
	}
	var archive bytes.Buffer
	require.NoError(b, bundle.Write(b.Context(), &archive, options))
	versions, err := builder.New(config)
	require.NoError(b, err)
	defer versions.Close()
	response, err := versions.Build(b.Context(), &wire.BuildSpec{
		Function: shape.Name, Env: map[string]string{"STATE_SEED": "1", "RECORD_COUNT": strconv.Itoa(shape.CountRecords(stateMB))},
		Config: &wire.FunctionConfig{Runtime: options.Runtime, Handler: options.Handler, MemoryMb: 1024, TimeoutMs: 30000},
	}, nil, &archive)
	require.NoError(b, err)
	return response.Version
}

// readCosts returns this process's totals.
func readCosts(b *testing.B, registry *prometheus.Registry) map[string]float64 {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	costs := map[string]float64{
		"host-cpu-ms": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6, "switches": float64(usage.Nvcsw + usage.Nivcsw),
		"disk-MB": float64(usage.Inblock) * 512 / 1e6, "allocated-MB": float64(memory.TotalAlloc) / 1e6,
	}
	families, err := registry.Gather()
	require.NoError(b, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			switch histogram := metric.GetHistogram(); family.GetName() {
			case "burst_image_requests_total":
				costs["requests"] = metric.GetCounter().GetValue()
			case "burst_image_installed_pages_total":
				costs["pages"] += metric.GetCounter().GetValue()
			case "burst_image_fault_seconds":
				costs["faults"], costs["fault-ms"] = float64(histogram.GetSampleCount()), histogram.GetSampleSum()*1e3
			case "stage":
				costs[metric.Label[0].GetValue()+"-ms"] = histogram.GetSampleSum() * 1e3
			}
		}
	}
	return costs
}

// BenchmarkFirstInvocation opens and invokes the default functions of burst bench on a host that has every chunk on
// its disk and nothing in its page cache. It reports medians. Give it a count, such as -benchtime 20x.
func BenchmarkFirstInvocation(b *testing.B) {
	logger, registry, cacheDirectory := slog.New(slog.DiscardHandler), prometheus.NewRegistry(), b.TempDir()
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: b.TempDir(), Metrics: registry})
	require.NoError(b, err)
	defer fileSystem.Close()
	sandboxes, err := sandbox.NewManager(sandbox.Config{UseCgroups: true})
	require.NoError(b, err)
	defer sandboxes.Close()
	disk, err := cache.Open(cache.Config{Directory: cacheDirectory, CapacityBytes: 4 << 30, Logger: logger})
	require.NoError(b, err)
	go func() { _ = disk.Run(b.Context()) }()
	delivery := diskDelivery{cache: disk}
	stages := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"})

	for _, shape := range heap.Shapes[:3] {
		b.Run(shape.Name, func(b *testing.B) {
			version := buildHeapVersion(b, builder.Config{
				Directory: b.TempDir(), FileSystem: fileSystem, Sandboxes: sandboxes, ChunkSize: testChunkBytes, Logger: logger,
				NewUploader: func() builder.Uploader { return delivery },
			}, shape)
			samples := map[string][]float64{}
			for key := 0; b.Loop(); key++ {
				versions := New(Config{
					FileSystem: fileSystem, Sandboxes: sandboxes, Delivery: delivery, Disk: disk, Logger: logger, OnChange: func(chunk.Hash) {},
					StageSeconds: stages,
				})
				evictFromPageCache(b, cacheDirectory)
				time.Sleep(*pause)
				initialCosts, startedAt := readCosts(b, registry), time.Now()
				s, err := versions.Restore(b.Context(), version)
				require.NoError(b, err)
				result, err := s.Invoke(b.Context(), runtimeapi.Invocation{ID: "id", Event: fmt.Appendf(nil, `{"key": %d, "hold_ms": 0}`, key), Timeout: time.Minute})
				require.NoError(b, err)
				require.Empty(b, result.FunctionError, "%s", result.Body)
				for unit, moment := range map[string]time.Time{"entry-ms": result.EnteredAt, "result-ms": time.Now()} {
					samples[unit] = append(samples[unit], moment.Sub(startedAt).Seconds()*1e3)
				}
				for unit, total := range readCosts(b, registry) {
					samples[unit] = append(samples[unit], total-initialCosts[unit])
				}
				s.Kill()
				s.WaitExit()
				versions.Close()
			}
			for unit, values := range samples {
				slices.Sort(values)
				b.ReportMetric(values[len(values)/2], unit)
			}
		})
	}
}
