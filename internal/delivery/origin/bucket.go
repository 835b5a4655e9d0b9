package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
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
)

// permanentErrorCodes are S3's refusals whose HTTP status is neither 401 nor 403.
var permanentErrorCodes = []string{minio.NoSuchBucket, "ExpiredToken", "InvalidToken", "PermanentRedirect"}

// bucket is the backend that keeps each chunk as one object of an S3 bucket.
type bucket struct {
	config         Config
	metrics        *metrics
	client         *minio.Client
	name, prefix   string
	uploadWarnings rate.Sometimes
}

func (b *bucket) getChunkPrefix() string { return b.prefix + "/chunks/" }

func (b *bucket) getKey(hash chunk.Hash) string { return b.getChunkPrefix() + hash.String() }

func isNoSuchKey(err error) bool {
	return minio.ToErrorResponse(err).Code == minio.NoSuchKey
}

// reportUploadError logs a failed request of an upload. If a retry cannot help, it returns the code PermissionDenied.
func (b *bucket) reportUploadError(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	b.uploadWarnings.Do(func() { b.config.Logger.Warn("upload to the bucket failed", "error", err) })
	response, _ := errors.AsType[minio.ErrorResponse](err)
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden || slices.Contains(permanentErrorCodes, response.Code) {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return err
}

func (b *bucket) run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (b *bucket) read(ctx context.Context, _ []byte, hash chunk.Hash) ([]byte, error) {
	// The read outlives its caller, because the bytes of an abandoned response could not be counted.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bucketTimeout)
	defer cancel()
	// Core makes a single GET, and repeats it only before the body has begun.
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getKey(hash), minio.GetObjectOptions{})
	if isNoSuchKey(err) {
		err = chunk.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("get s3://%s/%s: %w", b.name, b.getKey(hash), err)
	}
	defer body.Close()
	stored, err := io.ReadAll(io.LimitReader(body, chunk.MaxStoredSize))
	if err != nil {
		return stored, fmt.Errorf("read s3://%s/%s: %w", b.name, b.getKey(hash), err)
	}
	if err := chunk.Verify(hash, stored); err != nil {
		b.metrics.hashFailures.Inc()
		return stored, errors.Join(err, chunk.ErrNotFound)
	}
	return stored, nil
}

// Get implements chunk.Source.
func (b *bucket) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := b.read(ctx, nil, hash)
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// forEachObject calls visit for the indexes below count, once no sweep is deleting objects.
func (b *bucket) forEachObject(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	if err := b.waitForSweep(ctx); err != nil {
		return b.reportUploadError(ctx, err)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(bucketWriteConcurrency)
	for index := range count {
		group.Go(func() error { return visit(groupCtx, index) })
	}
	return b.reportUploadError(ctx, group.Wait())
}

func (b *bucket) retain(ctx context.Context, hashes []chunk.Hash) ([]chunk.Hash, error) {
	isPresent := make([]bool, len(hashes))
	err := b.forEachObject(ctx, len(hashes), func(ctx context.Context, index int) (err error) {
		isPresent[index], err = b.hasObject(ctx, b.getKey(hashes[index]))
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

func (b *bucket) upload(ctx context.Context, chunks []storedChunk) error {
	return b.forEachObject(ctx, len(chunks), func(ctx context.Context, index int) error {
		return b.putObject(ctx, b.getKey(chunks[index].hash), chunks[index].stored)
	})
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
