package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// bucketReadConcurrency is the number of reads in flight for each reader, and
	// bucketWriteConcurrency the number of requests in flight for each batch of an upload.
	bucketReadConcurrency  = 16
	bucketWriteConcurrency = 8
	// bucketTimeout bounds one request with its retries. It is below the time after which a host
	// would ask a second store.
	bucketTimeout    = 8 * time.Second
	bucketRetryCount = 5
	// bucketLayout is the first element of every key after the prefix, and carries the format version.
	bucketLayout = "v1"
	// keySuffixSeparator precedes the number in the further keys of a chunk; see selectKey.
	keySuffixSeparator = "."
	// maxDamagedCount bounds the memory for chunks that could not be read.
	maxDamagedCount = 4096
	// maxControlReadCount bounds the other objects that are read to tell the refusal of one from an outage.
	maxControlReadCount = 8
)

// transientErrorCodes are S3's errors with the HTTP status 400 that a retry can end, apart from those of throttling.
var transientErrorCodes = []string{
	"RequestTimeout", "IncompleteBody", "BadDigest", "ConnectionClosedByRequester",
	"KMS.KMSInternalException", "KMS.DependencyTimeoutException", "KMS.KeyUnavailableException",
}

// bucket is the backend that keeps each chunk as one object of an S3 bucket.
type bucket struct {
	config         Config
	metrics        *metrics
	client         *minio.Client
	name, prefix   string
	uploadWarnings rate.Sometimes

	singleAttemptClient *minio.Client
	lockContents        *lru.Cache[string, []string]
	// owners is nil until this cluster is known to be one of them.
	owners     atomic.Pointer[ownerList]
	generation atomic.Uint64
	// peerLocations maps a store's name to its peerLocation.
	peerLocations sync.Map
	// isScrubbed is set after the first round of the bucketScrubber.
	isScrubbed atomic.Bool
	// listingProblem is nil unless the bucket refuses the scrubber's listings, or has failed them for long.
	listingProblem atomic.Pointer[error]
	// outage is the error that makes reads fail at once. outages has an element from its start until run handles it.
	outage  atomic.Pointer[error]
	outages chan struct{}
	// damaged holds the chunks whose last read returned no valid object. A listing does not show a corrupt one.
	damaged *lru.Cache[chunk.Hash, struct{}]
}

func (b *bucket) getLocation() string { return "s3://" + path.Join(b.name, path.Dir(b.prefix)) }

func (b *bucket) getGeneration() uint64 { return b.generation.Load() }

func (b *bucket) advanceGeneration() { b.generation.Add(1) }

func (b *bucket) getChunkPrefix() string { return b.prefix + "/chunks/" }

func (b *bucket) getKey(hash chunk.Hash) string { return b.getChunkPrefix() + hash.String() }

func isNoSuchKey(err error) bool {
	return minio.ToErrorResponse(err).Code == minio.NoSuchKey
}

func isPermanentRefusal(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch response.StatusCode {
	case http.StatusMovedPermanently, http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed:
		return true
	case http.StatusBadRequest:
		_, isThrottled := awsretry.DefaultThrottleErrorCodes[strings.TrimPrefix(response.Code, "KMS.")]
		hasErrorDocument := response.XMLName.Local != "" // A proxy's 400 has none, and says nothing about the cause.
		return hasErrorDocument && !isThrottled && !slices.Contains(transientErrorCodes, response.Code)
	}
	return response.Code == minio.NoSuchBucket || response.Code == minio.AccessDenied
}

// reportUploadError logs a failed request of an upload. If a retry cannot help, it returns the code PermissionDenied.
func (b *bucket) reportUploadError(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	b.uploadWarnings.Do(func() { b.config.Logger.Warn("upload to the bucket failed", "error", err) })
	if isPermanentRefusal(err) {
		response, _ := errors.AsType[minio.ErrorResponse](err)
		return status.Errorf(codes.PermissionDenied, "%v (HTTP %d, %s)", err, response.StatusCode, response.Code)
	}
	return err
}

func (b *bucket) read(ctx context.Context, _ []byte, hash chunk.Hash) ([]byte, error) {
	if err := b.checkReadable(); err != nil {
		return nil, err
	}
	// The read outlives its caller, because the bytes of an abandoned response could not be counted.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bucketTimeout)
	defer cancel()
	stored, err := b.readAnyKey(ctx, hash)
	// An object that is refused both before and after another one was sent is as lost as a deleted one.
	if isPermanentRefusal(err) && b.canReadOtherChunk(ctx, hash) {
		if stored, err = b.readAnyKey(ctx, hash); isPermanentRefusal(err) {
			err = errors.Join(err, chunk.ErrNotFound)
		}
	}
	b.recordReadError(stored, err)
	if err != nil {
		b.markDamaged(hash)
	}
	return stored, err
}

// markDamaged has the audit read a chunk, and name its version for as long as that fails.
func (b *bucket) markDamaged(hash chunk.Hash) {
	if isKnown, _ := b.damaged.ContainsOrAdd(hash, struct{}{}); !isKnown {
		b.advanceGeneration()
	}
}

func (b *bucket) canReadOtherChunk(ctx context.Context, excluded chunk.Hash) bool {
	readCount := 0
	for object, err := range b.listObjects(ctx, b.getChunkPrefix()) {
		if readCount++; err != nil || readCount > maxControlReadCount {
			break
		}
		if !strings.HasPrefix(object.Key, b.getKey(excluded)) {
			if _, err := b.getObject(ctx, object.Key, 1); err == nil {
				return true
			}
		}
	}
	return false
}

// Get implements chunk.Source. It copies a missing chunk of a live version from a store with another --origin. While stores
// move to a copy of the prefix, those have the versions that were deployed after the copy was made.
func (b *bucket) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := b.readAnyKey(ctx, hash)
	if errors.Is(err, chunk.ErrNotFound) {
		if copied, copyErr := NewReplicaSource(b.config.Endpoint, foreignStores{b}).Get(ctx, hash); copyErr == nil {
			if stored, err = copied, b.upload(ctx, nil, []storedChunk{{hash: hash, stored: copied}}); err == nil {
				b.damaged.Remove(hash)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// readAnyKey looks for a chunk's further keys only if its first has no valid object.
func (b *bucket) readAnyKey(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	stored, err := b.readChunk(ctx, b.getKey(hash), hash)
	if errors.Is(err, chunk.ErrNotFound) {
		for object, listErr := range b.listObjects(ctx, b.getKey(hash)+keySuffixSeparator) {
			if listErr != nil {
				return stored, listErr
			}
			if stored, err = b.readChunk(ctx, object.Key, hash); !errors.Is(err, chunk.ErrNotFound) {
				break
			}
		}
	}
	if err == nil {
		b.damaged.Remove(hash)
	}
	return stored, err
}

// readChunk reports a corrupt object as not found.
func (b *bucket) readChunk(ctx context.Context, key string, hash chunk.Hash) ([]byte, error) {
	stored, err := b.getObject(ctx, key, chunk.MaxStoredSize)
	if err != nil {
		return stored, err
	}
	if err := chunk.Verify(hash, stored); err != nil {
		b.metrics.hashFailures.Inc()
		return stored, errors.Join(err, chunk.ErrNotFound)
	}
	return stored, nil
}

// newAbsenceFinder lists the bucket at most once. A new version needs no listing, as its deploy has just verified every chunk.
func (b *bucket) newAbsenceFinder([]*wire.Store) absenceFinder {
	var listed map[chunk.Hash]listedChunk
	return func(ctx context.Context, hashes []chunk.Hash, isNew bool) (absent []chunk.Hash, err error) {
		if isNew {
			return slices.DeleteFunc(hashes, func(hash chunk.Hash) bool { return !b.damaged.Contains(hash) }), nil
		}
		if listed == nil {
			if listed, err = b.listChunks(ctx); err != nil {
				return nil, err
			}
		}
		return slices.DeleteFunc(hashes, func(hash chunk.Hash) bool { return listed[hash] != listedChunk{} && !b.damaged.Contains(hash) }), nil
	}
}

// recoverChunks finds that a deploy has uploaded the chunks again, or that Get can copy them.
func (b *bucket) recoverChunks(ctx context.Context, hashes []chunk.Hash) error {
	_, err := readChunks(ctx, b, hashes)
	return err
}

// forEachKey calls visit with the index and the key of each of hashes. No sweep deletes such a key while the caller's intent is open.
func (b *bucket) forEachKey(ctx context.Context, hashes []chunk.Hash, visit func(ctx context.Context, index int, key string) error) error {
	// An importer has no cluster yet. That claims the prefix when it starts.
	var err error
	if b.owners.Load() != nil {
		err = b.checkMajorityLocation(ctx)
	} else if b.config.Endpoint != nil {
		_, err = b.claimPrefix(ctx)
	}
	if err != nil {
		return b.reportUploadError(ctx, err)
	}
	locked, err := b.listLockedKeys(ctx)
	if err != nil {
		return b.reportUploadError(ctx, err)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(bucketWriteConcurrency)
	for index, hash := range hashes {
		group.Go(func() error { return visit(groupCtx, index, b.selectKey(hash, locked)) })
	}
	return b.reportUploadError(ctx, group.Wait())
}

// retain reads each object, so that an upload replaces a corrupt one, and one that cannot be read to its end.
func (b *bucket) retain(ctx context.Context, _ []string, hashes []chunk.Hash) ([]chunk.Hash, error) {
	isPresent := make([]bool, len(hashes))
	err := b.forEachKey(ctx, hashes, func(ctx context.Context, index int, key string) error {
		stored, err := b.readChunk(ctx, key, hashes[index])
		for retryCount := 0; errors.Is(err, io.ErrUnexpectedEOF) && retryCount < bucketRetryCount; retryCount++ {
			stored, err = b.readChunk(ctx, key, hashes[index])
		}
		if isPresent[index] = err == nil; stored != nil || errors.Is(err, chunk.ErrNotFound) {
			return nil
		}
		return err
	})
	var missing []chunk.Hash
	for index, hash := range hashes {
		if !isPresent[index] {
			missing = append(missing, hash)
		}
	}
	return missing, err
}

func (b *bucket) upload(ctx context.Context, _ []string, chunks []storedChunk) error {
	return b.forEachKey(ctx, listHashes(chunks), func(ctx context.Context, index int, key string) error {
		if err := b.putObject(ctx, key, chunks[index].stored); err != nil {
			return err
		}
		return b.readFirstByte(ctx, key)
	})
}

// readFirstByte fails unless S3 sends the object, which with SSE-KMS needs a permission that a HEAD does not. S3 has checked
// the content against the Content-MD5 of the upload.
func (b *bucket) readFirstByte(ctx context.Context, key string) error {
	options := minio.GetObjectOptions{}
	options.Set("Range", "bytes=0-0")
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, options)
	if err == nil {
		defer body.Close()
		_, err = io.CopyN(io.Discard, body, 1)
	}
	if err != nil {
		return fmt.Errorf("get s3://%s/%s after its upload: %w", b.name, key, err)
	}
	return nil
}

// listObjects yields the objects whose keys start with prefix. An error is the last element.
func (b *bucket) listObjects(ctx context.Context, prefix string) iter.Seq2[minio.ObjectInfo, error] {
	return func(yield func(minio.ObjectInfo, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
			if object.Err != nil {
				yield(object, fmt.Errorf("list s3://%s/%s: %w", b.name, prefix, object.Err))
				return
			}
			if !yield(object, nil) {
				return
			}
		}
		if err := ctx.Err(); err != nil { // A listing that ctx interrupts ends without an error.
			yield(minio.ObjectInfo{}, err)
		}
	}
}

// getObject reports a missing object with chunk.ErrNotFound. Beside another error it returns the bytes that arrived.
func (b *bucket) getObject(ctx context.Context, key string, maxBytes int64) ([]byte, error) {
	// Core makes a single GET, and repeats it only before the body has begun.
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if isNoSuchKey(err) {
		err = chunk.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("get s3://%s/%s: %w", b.name, key, err)
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, maxBytes))
	if err != nil {
		return content, fmt.Errorf("read s3://%s/%s: %w", b.name, key, err)
	}
	return content, nil
}

func (b *bucket) hasObject(ctx context.Context, key string) (bool, error) {
	_, err := b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	if err != nil && !isNoSuchKey(err) {
		return false, fmt.Errorf("stat s3://%s/%s: %w", b.name, key, err)
	}
	return err == nil, nil
}

func (b *bucket) putObject(ctx context.Context, key string, content []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if _, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(content), int64(len(content)), options); err != nil {
		return fmt.Errorf("put s3://%s/%s: %w", b.name, key, err)
	}
	return nil
}
