// Package backup saves a running cluster to one stream, which package store/restore reads.
//
// A backup holds the replicated state (functions, accepted invocations, results) and the chunks of
// every retained version. Package backupfile has its framing.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/backup/backupfile"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/storeadmin"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A frame holds frameChunkCount chunks, of which readConcurrency are read at once. More would
	// queue on the stores' links, ahead of commits.
	frameChunkCount = 32
	readConcurrency = 4

	// intentRenewalInterval allows several failed renewals in the hour that an intent lasts.
	intentRenewalInterval = 10 * time.Minute
)

// writer writes the frames of one backup.
type writer struct {
	output *backupfile.Writer
	source chunk.Source
	saved  manifest.ChunkSet
}

// Write saves the cluster while it serves. The backup has everything that was acknowledged before the
// call. If the cluster cannot be reached, Write fails before it writes a byte.
func Write(ctx context.Context, endpoint *transport.Endpoint, routes *router.Router, output io.Writer) error {
	// This listing forgets the retired versions that nothing needs, before the intent would keep them.
	if _, err := origin.ListRoots(ctx, routes); err != nil {
		return err
	}
	intent, err := origin.OpenIntent(ctx, routes, wire.BackupIntentName)
	if err != nil {
		return err
	}
	defer intent.Close(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, intentRenewalInterval) {
			_ = intent.Renew(ctx) // The last renewal reports an intent that has ended.
		}
	}()

	w := &writer{source: origin.NewReplicaSource(endpoint, routes)}
	if w.output, err = backupfile.NewWriter(output); err != nil {
		return err
	}
	// Most chunks are copied first, so that the state is as new as possible.
	if err := w.writeRoots(ctx, routes); err != nil {
		return err
	}
	err = storeadmin.Backup(ctx, routes, w)
	if incomplete, isIncomplete := errors.AsType[api.IncompleteBackupError](err); isIncomplete {
		err = w.output.WriteOmittedCount(incomplete.OmittedCount)
	}
	if err != nil {
		return err
	}
	// Every version that the state refers to is still a root, provided that the intent has stayed open.
	if err := w.writeRoots(ctx, routes); err != nil {
		return err
	}
	if err := intent.Renew(ctx); err != nil {
		return err
	}
	return w.output.WriteLastFrame()
}

// Write implements io.Writer for the replicated state.
func (w *writer) Write(state []byte) (int, error) {
	if err := w.writeFrame(&wire.BackupFrame{State: state}); err != nil {
		return 0, err
	}
	return len(state), nil
}

func (w *writer) writeFrame(frame *wire.BackupFrame) error {
	encoded, err := proto.Marshal(frame)
	if err != nil {
		return err
	}
	return w.output.WriteFrame(encoded)
}

func (w *writer) writeRoots(ctx context.Context, routes *router.Router) error {
	roots, err := origin.ListRoots(ctx, routes)
	if err != nil {
		return err
	}
	for _, version := range roots.Versions {
		if err := w.writeVersion(ctx, version); err != nil {
			return fmt.Errorf("back up version %x of function %q: %w", version.Manifest, version.Function, err)
		}
	}
	return nil
}

// writeVersion writes the chunks of version that are not in the backup yet.
func (w *writer) writeVersion(ctx context.Context, version *wire.Version) error {
	hashes, err := w.saved.AddVersion(ctx, w.source, version)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(hashes, frameChunkCount) {
		batch := &wire.ChunkBatch{Hashes: chunk.JoinHashes(part), Stored: make([][]byte, len(part))}
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(readConcurrency)
		for index, hash := range part {
			reads.Go(func() (err error) {
				batch.Stored[index], err = w.source.Get(ctx, hash)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		if err := w.writeFrame(&wire.BackupFrame{Chunks: batch}); err != nil {
			return err
		}
	}
	return nil
}
