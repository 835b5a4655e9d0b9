package origin_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestObjectThatIsTruncatedSeveralTimesInARowIsNotUploadedAgain(t *testing.T) {
	const truncationCount = 4
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	chunks := chunktest.GenerateSet(1, 1, 8<<10)
	cluster.Upload(chunks)

	var readCount atomic.Int64
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, chunks.Hashes[0].String()) && readCount.Add(1) <= truncationCount {
			server.ServeHTTP(truncatingWriter{writer}, request)
			return
		}
		server.ServeHTTP(writer, request)
	})
	require.Zero(t, cluster.Upload(chunks))
	require.Greater(t, readCount.Load(), int64(truncationCount))
}

// truncatingWriter sends half of each part of a body.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) Write(data []byte) (int, error) {
	_, err := w.ResponseWriter.Write(data[:len(data)/2])
	return len(data), err
}
