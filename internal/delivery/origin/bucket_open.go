package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/durable"
)

// bucketCheckTimeout bounds the search for credentials and the requests at start.
const bucketCheckTimeout = 20 * time.Second

// checkedBucketFile, in the data directory, names the last bucket that passed checkAccess or claimPrefix.
const checkedBucketFile = "checked-bucket"

// CheckBucket fails if the bucket of originURL refuses a request or does not answer. An empty originURL passes.
func CheckBucket(originURL string) error {
	if originURL == "" {
		return nil
	}
	_, err := openBucket(Config{URL: originURL}, newMetrics(nil))
	return err
}

// openBucket fails if the settings are wrong or the bucket refuses a kind of request that the origin makes.
func openBucket(config Config, metrics *metrics) (*bucket, error) {
	ctx, cancel := context.WithTimeout(context.Background(), bucketCheckTimeout)
	defer cancel()
	location, err := url.Parse(config.URL)
	if err != nil || location.Scheme != "s3" || location.Host == "" || location.User != nil {
		return nil, errors.New("origin URL must have the form s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]")
	}
	client, singleAttemptClient, err := newBucketClients(ctx, location.Query())
	if err != nil {
		return nil, err
	}
	b := &bucket{
		config: config, metrics: metrics, client: client, singleAttemptClient: singleAttemptClient, uploadWarnings: rate.Sometimes{Interval: 10 * time.Second},
		name: location.Host, prefix: path.Join(strings.Trim(location.Path, "/"), bucketLayout), outages: make(chan struct{}, 1),
	}
	b.config.Logger = cmp.Or(config.Logger, slog.Default())
	b.lockContents, _ = lru.New[string, []string](maxCachedLockCount) // fails only for a size below one
	b.damaged, _ = lru.New[chunk.Hash, struct{}](maxDamagedCount)
	if config.IsNewCluster {
		owners, _ := b.listOwners(ctx) // checkSettings reports a failure, and claimPrefix repeats this check.
		if err := b.checkNoOtherCluster(owners); err != nil {
			return nil, err
		}
	}
	if err := b.checkSettings(ctx); err != nil {
		return nil, fmt.Errorf("check access to the bucket at %s: %w", client.EndpointURL(), err)
	}
	return b, nil
}

func newBucketClients(ctx context.Context, query url.Values) (client, singleAttemptClient *minio.Client, err error) {
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, nil, fmt.Errorf("origin URL has the parameter %q, expected only endpoint and region", name)
		}
	}
	endpointURL := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(endpointURL)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, nil, fmt.Errorf("S3 endpoint %q must start with http:// or https://", endpointURL)
	}
	if strings.Trim(endpoint.Path, "/") != "" || endpoint.RawQuery != "" || endpoint.User != nil {
		return nil, nil, fmt.Errorf("S3 endpoint %q must have no path, query or user; name the bucket and prefix as s3://BUCKET/PREFIX", endpoint.Redacted())
	}
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	// Exchanging a web identity token needs some region.
	settings, err := awsconfig.LoadDefaultConfig(ctx, awsconfig.WithDefaultRegion(cmp.Or(region, "us-east-1")))
	if err == nil {
		_, err = settings.Credentials.Retrieve(ctx)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("find credentials for the bucket (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, write ~/.aws/credentials, or attach a role): %w", err)
	}
	httpTransport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, nil, fmt.Errorf("create S3 transport: %w", err)
	}
	httpTransport.MaxIdleConnsPerHost = httpTransport.MaxIdleConns
	options := minio.Options{
		Creds: credentials.New(credentialProvider{settings.Credentials}), Secure: endpoint.Scheme == "https",
		Region: region, Transport: idleTimeoutTransport{httpTransport}, MaxRetries: bucketRetryCount,
	}
	if client, err = minio.New(endpoint.Host, &options); err == nil {
		options.MaxRetries = 1
		singleAttemptClient, err = minio.New(endpoint.Host, &options)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("create S3 client for %s: %w", endpointURL, err)
	}
	return client, singleAttemptClient, nil
}

// checkSettings tolerates an outage, because saved results and cached versions do not need the bucket. No response
// is an outage for a store that may have used the bucket before, also on a disk that it has lost. After a change of
// --origin, for the sole store of a new cluster and without a DataDirectory, it is an error.
func (b *bucket) checkSettings(ctx context.Context) error {
	recorded, location := b.readRecord(), b.formatRecord()
	if err := recordMove(b.config, recorded, location); err != nil {
		return err
	}
	err := b.checkAccess(ctx)
	if err == nil {
		b.writeRecord()
		return nil
	}
	response, hasResponse := errors.AsType[minio.ErrorResponse](err)
	isOverloaded := response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests
	mayHaveUsedBucket := recorded == location || recorded == "" && b.config.DataDirectory != "" && !b.config.IsNewCluster
	if isOverloaded || !hasResponse && mayHaveUsedBucket {
		b.config.Logger.Error("the bucket is unavailable; deploys and uncached versions fail until it returns", "error", err)
		return nil
	}
	return err
}

// formatRecord returns the content of checkedBucketFile for this bucket.
func (b *bucket) formatRecord() string {
	return fmt.Sprintf("%s/%s/%s\n", b.client.EndpointURL(), b.name, b.prefix)
}

func (b *bucket) readRecord() string {
	recorded, _ := os.ReadFile(filepath.Join(b.config.DataDirectory, checkedBucketFile)) // may be absent
	return string(recorded)
}

// writeRecord ignores a failure, because each claimPrefix calls it again.
func (b *bucket) writeRecord() {
	if record := b.formatRecord(); b.config.DataDirectory != "" && b.readRecord() != record {
		_ = durable.WriteFile(filepath.Join(b.config.DataDirectory, checkedBucketFile), []byte(record), 0o600)
	}
}

// checkAccess puts, gets, lists and deletes an object. S3 reports a missing object as 403 to a caller that
// may not list the bucket, so it also asks for the deleted one.
func (b *bucket) checkAccess(ctx context.Context) error {
	key := b.getCheckKey(rand.Text())
	if err := b.putObject(ctx, key, []byte("access check")); err != nil {
		return err
	}
	getErr := b.readFirstByte(ctx, key)
	if err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}); err != nil {
		return fmt.Errorf("delete s3://%s/%s: %w", b.name, key, err)
	}
	_, listErr := b.listOwners(ctx)
	_, missingErr := b.hasObject(ctx, key)
	return cmp.Or(listErr, getErr, missingErr)
}

// credentialProvider gives minio-go the AWS SDK's credentials. The SDK caches and refreshes them.
type credentialProvider struct{ source aws.CredentialsProvider }

func (credentialProvider) IsExpired() bool { return true }

func (p credentialProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (p credentialProvider) Retrieve() (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), bucketTimeout)
	defer cancel()
	value, err := p.source.Retrieve(ctx)
	return credentials.Value{
		AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken, SignerType: credentials.SignatureV4,
	}, err
}
