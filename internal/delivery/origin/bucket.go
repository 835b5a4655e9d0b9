package origin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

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

// bucket is the backend that keeps each chunk as one object of an S3 bucket.
type bucket struct {
	config       Config
	metrics      *metrics
	client       *minio.Client
	name, prefix string
}

func openBucket(config Config, metrics *metrics) (*bucket, error) {
	location, err := url.Parse(config.URL)
	if err != nil || location.Scheme != "s3" || location.Host == "" || location.User != nil {
		return nil, errors.New("origin URL must have the form s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]")
	}
	query := location.Query()
	endpointURL := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(endpointURL)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("S3 endpoint %q must start with http:// or https://", endpointURL)
	}
	httpTransport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, fmt.Errorf("create S3 transport: %w", err)
	}
	httpTransport.MaxIdleConnsPerHost = httpTransport.MaxIdleConns
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:      credentials.NewChainCredentials(listCredentialProviders()),
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Transport:  httpTransport,
		MaxRetries: bucketRetryCount,
	})
	if err != nil {
		return nil, fmt.Errorf("create S3 client for %s: %w", endpointURL, err)
	}
	prefix := path.Join(strings.Trim(location.Path, "/"), bucketLayout)
	return &bucket{config: config, metrics: metrics, client: client, name: location.Host, prefix: prefix}, nil
}

// listCredentialProviders honors AWS_EC2_METADATA_DISABLED, which minio-go itself ignores.
func listCredentialProviders() []credentials.Provider {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	return providers
}

func (b *bucket) getChunkPrefix() string { return b.prefix + "/chunks/" }

func (b *bucket) getKey(hash chunk.Hash) string { return b.getChunkPrefix() + hash.String() }

func isNoSuchKey(err error) bool {
	return minio.ToErrorResponse(err).Code == minio.NoSuchKey
}

func (b *bucket) run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (b *bucket) read(ctx context.Context, hash chunk.Hash) ([]byte, error) {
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
	stored, err := b.read(ctx, hash)
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// forEachObject calls visit for the indexes below count, once no sweep is deleting objects.
func (b *bucket) forEachObject(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	if err := b.waitForSweep(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bucketWriteConcurrency)
	for index := range count {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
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
