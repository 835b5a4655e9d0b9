package origin_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// mockBucket is an S3 server that keeps no object.
type mockBucket struct {
	url           string
	server        *httptest.Server
	isUnavailable atomic.Bool
	deniedMethod  atomic.Value
	authorization atomic.Value
}

// startMockBucket also hides the machine's AWS settings from the test.
func startMockBucket(t *testing.T) *mockBucket {
	bucket := new(mockBucket)
	listener, err := net.Listen("tcp", transporttest.DrawLoopbackIP()+":0")
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		bucket.authorization.Store(r.Header.Get("Authorization"))
		switch {
		case bucket.isUnavailable.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.Method == bucket.deniedMethod.Load():
			w.WriteHeader(http.StatusForbidden)
		case strings.HasPrefix(r.URL.Path, "/absent/"):
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, "<Error><Code>NoSuchBucket</Code><Message>The specified bucket does not exist</Message></Error>")
		case r.Method == http.MethodGet:
			w.Header().Set("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		case r.Method == http.MethodHead:
			w.WriteHeader(http.StatusNotFound)
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	require.NoError(t, server.Listener.Close())
	server.Listener = listener
	server.Start()
	t.Cleanup(server.Close)
	bucket.server = server
	bucket.url = "s3://bucket?region=us-east-1&endpoint=" + server.URL
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	return bucket
}

func setDummyKeys(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "dummy-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "dummy-secret")
}

func openOrigin(t *testing.T, url string) error {
	_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: t.TempDir(), URL: url})
	return err
}

func TestUnusableBucketFailsTheStart(t *testing.T) {
	bucket := startMockBucket(t)
	require.ErrorContains(t, openOrigin(t, bucket.url), "AWS_ACCESS_KEY_ID")
	require.Nil(t, bucket.authorization.Load(), "a request was sent without credentials")

	setDummyKeys(t)
	require.NoError(t, openOrigin(t, bucket.url+"/"))
	require.ErrorContains(t, openOrigin(t, bucket.url+"/storage"), "must have no path")
	require.ErrorContains(t, openOrigin(t, bucket.url+"&regoin=eu-west-1"), `"regoin"`)
	require.ErrorContains(t, openOrigin(t, strings.Replace(bucket.url, "bucket", "absent", 1)), "does not exist")
	for method, operation := range map[string]string{http.MethodPut: "put", http.MethodHead: "stat", http.MethodGet: "list", http.MethodDelete: "delete"} {
		bucket.deniedMethod.Store(method)
		require.Regexp(t, operation+" s3://bucket/v1/.*Access Denied", openOrigin(t, bucket.url))
	}
}

func TestCredentialsAreFoundWithInstanceMetadataDisabled(t *testing.T) {
	expiration := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"AccessKeyId": "container", "SecretAccessKey": "dummy", "Token": "dummy", "Expiration": %q}`, expiration)
			return
		}
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>web-identity</AccessKeyId><SecretAccessKey>dummy</SecretAccessKey><SessionToken>dummy</SessionToken><Expiration>%s</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, expiration)
	}))
	defer issuer.Close()
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\r\naws_access_key_id = file\r\naws_secret_access_key = dummy\r\n"), 0o600))
	for accessKey, variables := range map[string]map[string]string{
		"file":         {"AWS_SHARED_CREDENTIALS_FILE": path},
		"container":    {"AWS_CONTAINER_CREDENTIALS_FULL_URI": issuer.URL},
		"web-identity": {"AWS_WEB_IDENTITY_TOKEN_FILE": path, "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/dummy", "AWS_ENDPOINT_URL_STS": issuer.URL},
	} {
		t.Run(accessKey, func(t *testing.T) {
			bucket := startMockBucket(t)
			for name, value := range variables {
				t.Setenv(name, value)
			}
			require.NoError(t, openOrigin(t, bucket.url))
			require.Contains(t, bucket.authorization.Load(), "Credential="+accessKey+"/")
		})
	}
}

func TestDeniedUploadIsNotRetriedUntilItsTimeout(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	cluster.WaitFullyReplicated() // The stores have claimed the prefix, so the denied request is that of the chunk.
	bucket.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		} else {
			server.ServeHTTP(w, r)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), origintest.WaitTimeout)
	defer cancel()
	_, err := origintest.UploadSets(ctx, origin.NewUploader(cluster.Client, cluster), chunktest.GenerateSet(1, 1, 100))
	require.ErrorContains(t, err, "Access Denied")
}

func TestOutageDoesNotFailTheStart(t *testing.T) {
	bucket := startMockBucket(t)
	setDummyKeys(t)
	directory := t.TempDir()
	restart := func(url string) error {
		_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: directory, URL: url})
		return err
	}
	bucket.isUnavailable.Store(true)
	require.NoError(t, restart(bucket.url))
	bucket.isUnavailable.Store(false)
	require.NoError(t, restart(bucket.url))
	bucket.deniedMethod.Store(http.MethodPut)
	require.ErrorContains(t, restart(bucket.url), "Access Denied")

	bucket.server.Close()
	require.NoError(t, restart(bucket.url))
	require.ErrorContains(t, restart(strings.Replace(bucket.url, "bucket", "other", 1)), "connection refused", "this URL has never worked")
}

func TestEmptyStoreStartsWhileTheBucketDoesNotAnswer(t *testing.T) {
	bucket := startMockBucket(t)
	setDummyKeys(t)
	bucket.server.Close()
	require.NoError(t, openOrigin(t, bucket.url))

	_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: t.TempDir(), URL: bucket.url, IsNewCluster: true})
	require.ErrorContains(t, err, "connection refused")
	require.ErrorContains(t, origin.CheckBucket(bucket.url), "connection refused")
	_, err = origin.NewImporter(origin.Config{DataDirectory: t.TempDir(), URL: bucket.url})
	require.ErrorContains(t, err, "connection refused")
}

func TestStoreThatStartedDuringAnOutageRecordsItsBucket(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	var isAvailable atomic.Bool
	bucket.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if isAvailable.Load() {
			server.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	isAvailable.Store(true)
	cluster.WaitFullyReplicated()
	cluster.Nodes[0].Stop()
	_, err := origin.New(origin.Config{Endpoint: transporttest.NewEndpoint(t, "store"), DataDirectory: cluster.Nodes[0].Directory})
	require.ErrorContains(t, err, "this store has used the bucket")
}
