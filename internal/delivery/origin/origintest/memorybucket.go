package origintest

import (
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Interceptor handles a request to the bucket. It may pass the request to server.
type Interceptor func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// MemoryBucket is an S3 server on loopback with the requests that the origin makes. It reports every object as a day old.
type MemoryBucket struct {
	serverURL   string
	interceptor atomic.Pointer[Interceptor]

	mu      sync.Mutex
	objects map[string][]byte
}

// StartMemoryBucket also sets the test's AWS environment to dummy keys, with the instance metadata service off.
func StartMemoryBucket(t testing.TB) *MemoryBucket {
	setDummyEnvironment(t)
	b := &MemoryBucket{objects: map[string][]byte{}}
	b.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(writer, request)
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*b.interceptor.Load())(writer, request, http.HandlerFunc(b.serveRequest))
	}))
	t.Cleanup(server.Close)
	b.serverURL = server.URL
	return b
}

const (
	accessKey = "test-access-key"
	secretKey = "test-secret-key"
)

func setDummyEnvironment(t testing.TB) {
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

// GetURL returns the origin URL of a prefix in the bucket.
func (b *MemoryBucket) GetURL(prefix string) string {
	return fmt.Sprintf("s3://bucket/%s?region=us-east-1&endpoint=%s", prefix, b.serverURL)
}

// Intercept replaces the server's handler.
func (b *MemoryBucket) Intercept(interceptor Interceptor) { b.interceptor.Store(&interceptor) }

// ListKeys returns the sorted keys that start with prefix.
func (b *MemoryBucket) ListKeys(prefix string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// GetObject returns nil if there is no such object.
func (b *MemoryBucket) GetObject(key string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.objects[key]
}

// SetObject writes an object, or deletes it if content is nil.
func (b *MemoryBucket) SetObject(key string, content []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[key] = content; content == nil {
		delete(b.objects, key)
	}
}

func (b *MemoryBucket) serveRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	key, modifiedTime := strings.TrimPrefix(request.URL.Path, "/bucket/"), time.Now().UTC().Add(-24*time.Hour)
	b.mu.Lock()
	content, exists := b.objects[key]
	b.mu.Unlock()
	switch {
	case request.Method == http.MethodPut:
		b.SetObject(key, body)
	case request.Method == http.MethodDelete:
		b.SetObject(key, nil)
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPost:
		var deleted struct {
			Keys []string `xml:"Object>Key"`
		}
		_ = xml.Unmarshal(body, &deleted) // A malformed request deletes nothing.
		for _, key := range deleted.Keys {
			b.SetObject(key, nil)
		}
		fmt.Fprint(writer, "<DeleteResult></DeleteResult>")
	case key == "":
		fmt.Fprint(writer, "<ListBucketResult>")
		for _, key := range b.ListKeys(request.URL.Query().Get("prefix")) {
			entityTag := crc32.ChecksumIEEE(b.GetObject(key))
			fmt.Fprintf(writer, "<Contents><Key>%s</Key><LastModified>%s</LastModified><ETag>%x</ETag></Contents>", key, modifiedTime.Format(time.RFC3339), entityTag)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	case !exists:
		writer.WriteHeader(http.StatusNotFound)
	default:
		writer.Header().Set("Last-Modified", modifiedTime.Format(http.TimeFormat))
		writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
		_, _ = writer.Write(content)
	}
}
