package catalog

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// observedFS calls beforeWrite with the data of each write to a file that it has created.
type observedFS struct {
	vfs.FS
	beforeWrite func(data []byte)
}

type observedFile struct {
	vfs.File
	beforeWrite func(data []byte)
}

func (f observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return observedFile{file, f.beforeWrite}, err
}

func (f observedFile) Write(data []byte) (int, error) {
	f.beforeWrite(data)
	return f.File.Write(data)
}

// A drain that ends on such a list lets the stores with the version's chunks go.
func TestStoredVersionsAreNotListedWithoutADeployThatHasPassedItsCheck(t *testing.T) {
	manifest := newManifest(7)
	blocked, signalBlocked := context.WithCancel(t.Context())
	released, releaseWrites := context.WithCancel(t.Context())
	defer signalBlocked()
	defer releaseWrites()
	f := startFixture(t, longLease, func(store *replicationtest.Store) {
		store.Config.FileSystem = observedFS{store.Config.FileSystem, func(data []byte) {
			if bytes.Contains(data, []byte("stalled")) {
				signalBlocked()
				<-released.Done()
			}
		}}
	})
	listVersions := func(timeout time.Duration) (*wire.StoredVersions, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return router.CallMethod(ctx, f.router, router.CatalogGroup, wire.NewVersionInventoryClient, wire.VersionInventoryClient.ListStoredVersions, &wire.StoredVersions{})
	}
	request := f.beginDeploy(7)
	request.Version.Config = &wire.FunctionConfig{Handler: "stalled.stalled"} // The end of a block of the log may split one.
	var commit sync.WaitGroup
	commit.Go(func() { _, _ = call(f, wire.CatalogClient.CommitDeploy, request) }) // The stall may end the term, so it is repeated below.
	<-blocked.Done()
	stored, err := listVersions(300 * time.Millisecond)
	require.Error(t, err, "listed %v", stored)

	releaseWrites()
	commit.Wait()
	f.waitUntil(func() bool {
		if _, err = call(f, wire.CatalogClient.CommitDeploy, request); err == nil {
			stored, err = listVersions(waitTimeout)
		}
		return err == nil
	})
	require.Len(t, stored.Versions, 1)
	require.Equal(t, manifest, stored.Versions[0].Manifest)
}
