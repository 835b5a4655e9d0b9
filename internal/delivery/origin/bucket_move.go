package origin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/durable"
)

// previousBucketFile, in the data directory, names the bucket that the store used before its --origin changed. While it
// exists, a chunk that the current bucket lacks is not lost: the operator may still copy it, or restore the previous value.
const previousBucketFile = "previous-bucket"

func getPreviousBucketPath(config Config) string {
	return filepath.Join(config.DataDirectory, previousBucketFile)
}

// recordMove must succeed before checkedBucketFile is overwritten.
func recordMove(config Config, previousLocation, location string) error {
	if previousLocation == "" || previousLocation == location {
		return nil
	}
	return durable.WriteFile(getPreviousBucketPath(config), []byte(previousLocation), 0o600)
}

// checkMissIsFinal returns the code Unavailable during a move, so that a run which needs hash costs no attempt.
func (b *bucket) checkMissIsFinal(hash chunk.Hash) error {
	recordPath := getPreviousBucketPath(b.config)
	previousLocation, err := os.ReadFile(recordPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return status.Errorf(codes.Unavailable, "%s lacks chunk %s; copy the chunks of %s again, or give them up by deleting %s on every store",
		b.getLocation(), hash, strings.TrimSpace(string(previousLocation)), recordPath)
}

// finishMove deletes previousBucketFile if the bucket has every live chunk. It runs with the collections, not with the
// first complete audit, because a deploy that began before the move can still add a version with chunks in the old bucket.
func (s *Service) finishMove(ctx context.Context) error {
	recordPath := getPreviousBucketPath(s.config)
	if _, err := os.Stat(recordPath); err == nil && s.auditor.requestAudit(ctx).IsComplete {
		return os.RemoveAll(recordPath)
	}
	return nil
}
