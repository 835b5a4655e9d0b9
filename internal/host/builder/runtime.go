package builder

import (
	"context"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/wire"
)

// storeRuntime stores the root file system alone, as the base of later builds.
func (b *build) storeRuntime(ctx context.Context) (*wire.BuildResponse, error) {
	if err := buildinput.SaveSpec(b.directory, b.spec); err != nil {
		return nil, err
	}
	chunks, err := createSpool(filepath.Join(filepath.Dir(b.directory), "chunks"))
	if err != nil {
		return nil, err
	}
	defer chunks.file.Close()
	summary, err := b.manifests.Build(ctx, b.directory, chunks)
	if err != nil {
		return nil, err
	}
	uploader := b.NewUploader()
	if err := chunks.copyPending(ctx, uploader); err != nil {
		return nil, err
	}
	newBytes, err := uploader.Flush(ctx)
	if err != nil {
		return nil, err
	}
	stores, err := uploader.ConfirmChunks(ctx, chunks)
	return &wire.BuildResponse{NewBytes: uint64(newBytes), UploadStores: stores, Version: &wire.Version{
		Function: b.spec.Function, Config: b.spec.Config, Manifest: summary.Hash[:],
		SnapshotBytes: uint64(summary.SnapshotBytes), StoredBytes: uint64(summary.StoredBytes),
	}}, err
}
