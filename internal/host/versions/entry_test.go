package versions

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/builder"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/wire"
)

const readerSource = `
import os
from state import check_state
def handler(event, context):
    if event == "state":
        return check_state()
    return event and len(os.pread(os.open("/var/task/data", os.O_RDONLY), 32, 600000))
`

// lossyDelivery has lost the chunk that contains marker. A fault on it calls onFault first.
type lossyDelivery struct {
	diskDelivery
	marker  []byte
	onFault func()
}

func (d lossyDelivery) Source(chunk.Hash) chunk.Source { return d }

func (lossyDelivery) Subscribe(context.Context, chunk.Hash, []chunk.Hash, chunk.Access, func(int, []byte)) error {
	return chunk.ErrNotFound
}

func (d lossyDelivery) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := d.diskDelivery.Get(ctx, hash)
	if decoded, _ := chunk.Decode(nil, stored); bytes.Contains(decoded, d.marker) {
		d.onFault()
		return nil, chunk.ErrNotFound
	}
	return stored, err
}

// emptyDisk leaves every read to the delivery.
type emptyDisk struct{ Disk }

func (emptyDisk) Has(chunk.Hash) bool                       { return false }
func (emptyDisk) GetInto([]byte, chunk.Hash) ([]byte, bool) { return nil, false }
func (emptyDisk) SizeBytes() int64                          { return 0 }
func (emptyDisk) GetPinCapacityBytes() int64                { return 0 }

// buildPythonVersion returns a version of files, a delivery that has its chunks, and a Config that lacks only Delivery and Disk.
func buildPythonVersion(t *testing.T, files map[string][]byte) (*wire.Version, diskDelivery, Config) {
	logger := slog.New(slog.DiscardHandler)
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, fileSystem.Close()) })
	sandboxes, err := sandbox.NewManager(sandbox.Config{})
	require.NoError(t, err)
	t.Cleanup(sandboxes.Close)
	disk, err := cache.Open(cache.Config{Directory: t.TempDir(), CapacityBytes: 1 << 30, Logger: logger})
	require.NoError(t, err)
	diskResult := make(chan error)
	go func() { diskResult <- disk.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-diskResult) })

	var archive bytes.Buffer
	directory := manifesttest.WriteFiles(t, files)
	options := bundle.Options{Path: directory, Runtime: "python", Handler: "app.handler"}
	require.NoError(t, bundle.Write(t.Context(), &archive, options))
	versionBuilder, err := builder.New(builder.Config{
		Directory: t.TempDir(), FileSystem: fileSystem, Sandboxes: sandboxes, ChunkSize: testChunkBytes, Logger: logger,
		NewUploader: func() builder.Uploader { return diskDelivery{cache: disk} },
	})
	require.NoError(t, err)
	defer versionBuilder.Close()
	built, err := versionBuilder.Build(t.Context(), &wire.BuildSpec{
		Function: "f", Config: &wire.FunctionConfig{Runtime: options.Runtime, Handler: options.Handler, MemoryMb: 256, TimeoutMs: 30000},
	}, nil, &archive)
	require.NoError(t, err)
	return built.Version, diskDelivery{cache: disk}, Config{
		FileSystem: fileSystem, Sandboxes: sandboxes, Logger: logger, OnChange: func(chunk.Hash) {},
		StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
	}
}

// The subtests share one build, which takes most of their time.
func TestSandboxesOfABuiltVersion(t *testing.T) {
	data := manifesttest.GenerateBytes(1, 1<<20)
	version, delivery, config := buildPythonVersion(t, map[string][]byte{"app.py": []byte(readerSource), "state.py": []byte(stateSource), "data": data})
	t.Run("UnfetchablePageEndsOnlyTheSandboxesThatWait", func(t *testing.T) { checkUnfetchablePage(t, version, delivery, config, data) })
	t.Run("DataFilesAreMappedOnceTheyAreExtracted", func(t *testing.T) { checkExtractedMappings(t, version, delivery, config) })
}

func checkUnfetchablePage(t *testing.T, version *wire.Version, delivery diskDelivery, config Config, data []byte) {
	faulted, reportFault := context.WithCancel(t.Context())
	released, releaseFaults := context.WithCancel(t.Context())
	config.Disk, config.DisableFill = emptyDisk{}, true
	config.Delivery = lossyDelivery{delivery, data[600000:600032], func() { reportFault(); <-released.Done() }}
	versions := New(config)
	defer versions.Close()
	invokeHandler := func(s *Sandbox, event string) error {
		_, err := s.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Event: []byte(event), Timeout: time.Minute})
		return err
	}
	var copies []*Sandbox
	defer func() {
		releaseFaults()
		for _, s := range copies {
			s.Kill()
			s.WaitExit()
		}
	}()
	restoreCopy := func() *Sandbox {
		s, err := versions.Restore(t.Context(), version)
		require.NoError(t, err)
		copies = append(copies, s)
		require.NoError(t, invokeHandler(s, "false"))
		return s
	}

	waiter, reader, waiterResult := restoreCopy(), restoreCopy(), make(chan error, 1)
	go func() { waiterResult <- invokeHandler(waiter, "true") }()
	require.Eventually(t, func() bool {
		return faulted.Err() != nil && threadstate.Read(waiter.ListThreadIDs()).IsBlocked
	}, time.Minute, time.Millisecond)
	reader.entry.fail(reader.ListThreadIDs()[0], context.DeadlineExceeded)
	releaseFaults()
	require.ErrorIs(t, <-waiterResult, context.DeadlineExceeded, "a timeout also ends the other blocked sandboxes")
	<-waiter.Done()

	reader, other := restoreCopy(), restoreCopy()
	require.ErrorIs(t, invokeHandler(reader, "true"), runtimeapi.ErrUnfetchablePage)
	<-reader.Done()
	require.NoError(t, invokeHandler(other, "false"))

	other.entry.fail(0, chunk.ErrNotFound)
	require.ErrorIs(t, invokeHandler(other, "false"), runtimeapi.ErrUnfetchablePage, "an unknown thread may read for any sandbox")
}
