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
def handler(event, context):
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

func TestUnfetchablePageEndsOnlyTheSandboxesThatWait(t *testing.T) {
	logger, data := slog.New(slog.DiscardHandler), manifesttest.GenerateBytes(1, 1<<20)
	fileSystem, err := imagefs.Mount(imagefs.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	defer fileSystem.Close()
	sandboxes, err := sandbox.NewManager(sandbox.Config{})
	require.NoError(t, err)
	defer sandboxes.Close()
	disk, err := cache.Open(cache.Config{Directory: t.TempDir(), CapacityBytes: 1 << 30, Logger: logger})
	require.NoError(t, err)
	diskResult := make(chan error)
	go func() { diskResult <- disk.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-diskResult) })

	var archive bytes.Buffer
	directory := manifesttest.WriteFiles(t, map[string][]byte{"app.py": []byte(readerSource), "data": data})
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

	faulted, reportFault := context.WithCancel(t.Context())
	released, releaseFaults := context.WithCancel(t.Context())
	versions := New(Config{
		FileSystem: fileSystem, Sandboxes: sandboxes, Disk: emptyDisk{}, Logger: logger, DisableFill: true, OnChange: func(chunk.Hash) {},
		Delivery:     lossyDelivery{diskDelivery{cache: disk}, data[600000:600032], func() { reportFault(); <-released.Done() }},
		StageSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "stage"}, []string{"stage"}),
	})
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
		s, err := versions.Restore(t.Context(), built.Version)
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
