//go:build seaweedfs

package origintest

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

const bucketName = "burst-test"

var sentBytesPattern = regexp.MustCompile(`(?m)^SeaweedFS_s3_bucket_traffic_sent_bytes_total\{bucket="` + bucketName + `"\} (\S+)$`)

// Bucket is an empty bucket of a SeaweedFS server on loopback, behind a proxy that injects faults.
type Bucket struct {
	t           testing.TB
	proxyURL    string
	metricsURL  string
	interceptor atomic.Pointer[Interceptor]
}

// StartBucket starts SeaweedFS, which must be on PATH as weed, and sets the test's AWS environment to
// dummy keys with the instance metadata service off.
func StartBucket(t testing.TB) *Bucket {
	setDummyEnvironment(t)
	// On 127.0.0.1, another test's connection could take a port before the server binds it.
	ip := transporttest.DrawLoopbackIP()
	ports := startSeaweedFS(t, ip)
	address := ip + ":" + ports["s3.port"]
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // The write below shows whether it exists.
		_, err := client.PutObject(ctx, bucketName, "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		return err == nil
	}, WaitTimeout, 200*time.Millisecond, "SeaweedFS does not accept writes")

	bucket := &Bucket{t: t, metricsURL: "http://" + ip + ":" + ports["metricsPort"] + "/metrics"}
	server := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	server.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*bucket.interceptor.Load())(writer, request, server)
	}))
	t.Cleanup(proxy.Close)
	bucket.proxyURL = proxy.URL
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(writer, request)
	})
	return bucket
}

// startSeaweedFS returns the server's ports by flag name.
func startSeaweedFS(t testing.TB, ip string) map[string]string {
	directory := t.TempDir()
	ports := findFreePorts(t, ip, "master.port", "master.port.grpc", "volume.port", "volume.port.grpc",
		"filer.port", "filer.port.grpc", "s3.port", "s3.port.grpc", "metricsPort")
	command := exec.CommandContext(t.Context(), "weed", "-logdir="+directory, "server", "-dir="+directory,
		"-ip="+ip, "-ip.bind="+ip, "-metricsIp="+ip, "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
		"-master.peers=none", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0",
		"-s3.localSocket="+filepath.Join(directory, "s3"), "-filer.localSocket="+filepath.Join(directory, "filer"))
	for name, port := range ports {
		command.Args = append(command.Args, fmt.Sprintf("-%s=%s", name, port))
	}
	command.Dir = directory
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start(), "install SeaweedFS, for example with: micromamba create -p DIR -c conda-forge seaweedfs")
	t.Cleanup(func() {
		_ = command.Wait() // The test's context has ended by now, which kills it.
		for _, role := range []string{"master", "volume", "filer", "s3"} {
			// SeaweedFS has no flag for the location of these sockets.
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", role, ports[role+".port.grpc"]))
		}
	})
	return ports
}

func findFreePorts(t testing.TB, ip string, names ...string) map[string]string {
	ports := map[string]string{}
	for _, name := range names {
		listener, err := net.Listen("tcp", ip+":0")
		require.NoError(t, err)
		defer listener.Close()
		ports[name] = strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}

// GetURL returns the origin URL of a prefix in the bucket.
func (b *Bucket) GetURL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?region=us-east-1&endpoint=%s", bucketName, prefix, b.proxyURL)
}

// Intercept replaces the proxy's handler.
func (b *Bucket) Intercept(interceptor Interceptor) { b.interceptor.Store(&interceptor) }

// GetSentBytes returns SeaweedFS's own count of the object bytes that it has sent from the bucket.
func (b *Bucket) GetSentBytes() int64 {
	response, err := http.Get(b.metricsURL)
	require.NoError(b.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	match := sentBytesPattern.FindSubmatch(body)
	if match == nil {
		return 0
	}
	byteCount, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b.t, err)
	return int64(byteCount)
}
