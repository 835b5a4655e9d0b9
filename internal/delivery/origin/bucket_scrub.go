package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	defaultBucketScrubInterval = 10 * time.Second
	// S3 charges for each request, so the pause after a round grows with its work. That bounds a store to one page of a
	// listing or 100 reads a second.
	pausePerListedObject = time.Millisecond
	pausePerScrubRead    = 10 * time.Millisecond
	// minScrubReadCount is the read limit of the first round, and of every round in a small bucket.
	minScrubReadCount = 1024
	// A transient error of the listings is reported once it has lasted for outageIntervalCount intervals.
	outageIntervalCount = 6
)

// bucketScrubber finds the live chunks that the bucket has lost, before a host needs them.
//
// Each round lists the bucket, and reads those chunks of this store's share whose objects are absent, new or changed. Of one that was
// last read over scrubInterval ago it reads a byte, which shows a refusal and keeps the version within its bound on origin reads. A failed read marks the chunk as damaged, and the audit then names its version.
type bucketScrubber struct {
	bucket *bucket
	// live has the chunks of the versions in addedVersions, which may include some that the catalog has since dropped.
	live          manifest.ChunkSet
	addedVersions map[string]bool
	verifications map[chunk.Hash]verification
	// failingSince is zero unless the last listing has failed.
	failingSince time.Time
}

// listedChunk describes the objects of a chunk. It is zero if there are none.
type listedChunk struct {
	fingerprint      uint64
	modifiedUnixTime int64
}

// run sets bucket.isScrubbed after the first complete round, and returns when ctx ends.
func (s *bucketScrubber) run(ctx context.Context) {
	interval := s.getInterval()
	s.verifications = loadVerifications(s.getPath())
	for {
		pause, err := s.runRound(ctx)
		if err == nil {
			s.bucket.isScrubbed.Store(true)
		}
		if pause = max(pause, interval); !s.bucket.isScrubbed.Load() {
			pause = min(pause, time.Second)
		}
		if !membership.SleepWithJitter(ctx, pause) {
			return
		}
	}
}

func (s *bucketScrubber) getInterval() time.Duration {
	return cmp.Or(s.bucket.config.BucketScrubInterval, defaultBucketScrubInterval)
}

// recordListing takes the outcome of a listing. A round that cannot list reads no chunk, so no damaged chunk would show the failure.
func (s *bucketScrubber) recordListing(err error) {
	if err == nil {
		s.failingSince = time.Time{}
		s.bucket.listingProblem.Store(nil)
		return
	}
	s.failingSince = cmp.Or(s.failingSince, time.Now())
	if isPermanentRefusal(err) || time.Since(s.failingSince) >= outageIntervalCount*s.getInterval() {
		s.bucket.listingProblem.Store(new(describeListingProblem(err)))
	}
}

func describeListingProblem(err error) error {
	if response, hasResponse := errors.AsType[minio.ErrorResponse](err); hasResponse {
		err = fmt.Errorf("%w (HTTP %d, %s)", err, response.StatusCode, response.Code)
	}
	return fmt.Errorf("%w; check the bucket and the stores' credentials, and restart no store meanwhile", err)
}

func (s *bucketScrubber) getPath() string {
	return filepath.Join(s.bucket.config.DataDirectory, verificationsFileName)
}

// runRound returns the pause that its work calls for. It fails if it cannot list the versions or the objects.
func (s *bucketScrubber) runRound(ctx context.Context) (pause time.Duration, err error) {
	stored, err := listStoredVersions(ctx, s.bucket.config, nil)
	stores := s.bucket.config.Router.Stores()
	if err != nil || len(stores) == 0 {
		return 0, cmp.Or(err, errNoStores)
	}
	listed, err := s.bucket.listChunks(ctx)
	if s.recordListing(err); err != nil {
		return 0, err
	}
	hasDroppedVersions := s.addVersions(ctx, stored.Versions)
	due := s.listDueChunks(stores, listed)
	if hasDroppedVersions && slices.ContainsFunc(due, func(hash chunk.Hash) bool { return listed[hash] == listedChunk{} }) {
		s.live, s.addedVersions = manifest.ChunkSet{}, nil // The absent chunk may have been collected.
		s.addVersions(ctx, stored.Versions)
		due = s.listDueChunks(stores, listed)
	}
	pause = time.Duration(len(listed)) * pausePerListedObject
	readLimit := minScrubReadCount
	if s.bucket.isScrubbed.Load() {
		readLimit = max(readLimit, int(pause/pausePerScrubRead))
	}
	due = due[:min(len(due), readLimit)]
	s.verifyChunks(ctx, due, listed)
	return pause + time.Duration(len(due))*pausePerScrubRead, nil
}

// addVersions reports whether live has a version that is not among versions.
func (s *bucketScrubber) addVersions(ctx context.Context, versions []*wire.Version) (hasDroppedVersions bool) {
	if s.addedVersions == nil {
		s.addedVersions = map[string]bool{}
	}
	currentKeys := map[string]bool{}
	for _, version := range versions {
		// After an error, the source has marked the chunk as damaged, and the next round tries again.
		if _, err := s.live.AddVersion(ctx, markingSource{s.bucket}, version); err == nil {
			key := manifest.FormatVersionKey(version)
			s.addedVersions[key], currentKeys[key] = true, true
		}
	}
	return len(currentKeys) < len(s.addedVersions)
}

// listDueChunks returns the chunks to read, the most urgent first. It drops the verifications of other stores' chunks and of garbage.
func (s *bucketScrubber) listDueChunks(stores []*wire.Store, listed map[chunk.Hash]listedChunk) []chunk.Hash {
	var changed, unread, expired, damaged []chunk.Hash
	verifications, expiryTime := make(map[chunk.Hash]verification, len(s.verifications)), time.Now().Add(-scrubInterval).Unix()
	for hash := range s.live.All() {
		if tree.RankStores(stores, hash)[0].Name != s.bucket.config.Endpoint.Name() {
			continue
		}
		last, isVerified := s.verifications[hash]
		if isVerified {
			verifications[hash] = last
		}
		switch current, isListed := listed[hash]; {
		case s.bucket.damaged.Contains(hash):
			damaged = append(damaged, hash)
		case !isListed, isVerified && last.Fingerprint != current.fingerprint:
			changed = append(changed, hash)
		case !isVerified:
			unread = append(unread, hash)
		case last.UnixTime < expiryTime:
			expired = append(expired, hash)
		}
	}
	s.verifications = verifications
	// An object that was overwritten while this store was down is among the newest.
	slices.SortFunc(unread, func(a, b chunk.Hash) int { return cmp.Compare(listed[b].modifiedUnixTime, listed[a].modifiedUnixTime) })
	slices.SortFunc(expired, func(a, b chunk.Hash) int { return cmp.Compare(verifications[a].UnixTime, verifications[b].UnixTime) })
	return slices.Concat(changed, unread, expired, damaged)
}

// verifyChunks stops at the first read that the bucket fails, since that may be an outage.
func (s *bucketScrubber) verifyChunks(ctx context.Context, hashes []chunk.Hash, listed map[chunk.Hash]listedChunk) {
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(recoveryConcurrency)
	isValid := make([]bool, len(hashes))
	for index, hash := range hashes {
		if readCtx.Err() != nil {
			break
		}
		reads.Go(func() error {
			last, isVerified := s.verifications[hash]
			if isVerified && last.Fingerprint == listed[hash].fingerprint && !s.bucket.damaged.Contains(hash) && s.bucket.canReadFirstByte(readCtx, hash) {
				isValid[index] = true
				return nil
			}
			_, err := markingSource{s.bucket}.Get(readCtx, hash)
			if isValid[index] = err == nil; errors.Is(err, chunk.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	_ = reads.Wait() // The audit reports the error.
	for index, hash := range hashes {
		if isValid[index] {
			s.verifications[hash] = verification{Fingerprint: listed[hash].fingerprint, UnixTime: time.Now().Unix()}
		}
	}
	if slices.Contains(isValid, true) {
		if err := saveVerifications(s.getPath(), s.verifications); err != nil {
			s.bucket.config.Logger.Warn("the next start will read the bucket's new objects again", "error", err)
		}
	}
}

func (b *bucket) canReadFirstByte(ctx context.Context, hash chunk.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	_ = options.SetRange(0, 0) // fails only for a reversed range
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getKey(hash), options)
	return err == nil && body.Close() == nil
}

// markingSource is a chunk.Source that marks each chunk which it cannot read as damaged.
type markingSource struct{ bucket *bucket }

func (s markingSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := s.bucket.readAnyKey(ctx, hash)
	if err != nil && ctx.Err() == nil {
		s.bucket.markDamaged(hash)
	}
	return stored, err
}

func (b *bucket) listChunks(ctx context.Context) (map[chunk.Hash]listedChunk, error) {
	listed := map[chunk.Hash]listedChunk{}
	for object, err := range b.listObjects(ctx, b.getChunkPrefix()) {
		if err != nil {
			return nil, err
		}
		if hash, err := parseKey(object.Key); err == nil {
			listed[hash] = listedChunk{
				fingerprint:      listed[hash].fingerprint + xxhash.Sum64String(fmt.Sprint(object.Key, object.Size, object.ETag, object.StorageClass)),
				modifiedUnixTime: max(listed[hash].modifiedUnixTime, object.LastModified.Unix()),
			}
		}
	}
	return listed, nil
}
