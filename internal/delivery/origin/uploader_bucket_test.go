package origin_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestSlowBucketDoesNotGetEachBatchFromEveryStore(t *testing.T) {
	bucket := origintest.StartMemoryBucket(t)
	cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("prefix")})
	chunks := chunktest.GenerateSet(1, 24*16, 64<<10) // 24 batches
	cluster.Upload(chunks)

	// The bucket answers after over two hedge delays. Only the reads that overlap are counted.
	var mu sync.Mutex
	heldCounts, heldCount, answerTime := map[string]int{}, 0, time.Now().Add(5*time.Second)
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if delay := time.Until(answerTime); delay > 0 && strings.Contains(request.URL.Path, "/chunks/") {
			mu.Lock()
			heldCounts[request.URL.Path]++
			heldCount++
			mu.Unlock()
			time.Sleep(delay)
		}
		server.ServeHTTP(writer, request)
	})
	require.Zero(t, cluster.Upload(chunks))
	mu.Lock()
	defer mu.Unlock()
	require.Less(t, heldCount, 2*len(heldCounts))
}
