package origin_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestOriginBoundIncludesTheVerificationOfABucket(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	var storedBytes int64
	for _, hash := range hashes {
		storedBytes += int64(len(bucket.GetObject(chunkKeyPrefix + hash.String())))
	}
	var readBytes atomic.Int64
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if key := strings.TrimPrefix(request.URL.Path, "/bucket/"); request.Method == http.MethodGet && strings.HasPrefix(key, chunkKeyPrefix) {
			readBytes.Add(int64(len(bucket.GetObject(key))))
		}
		server.ServeHTTP(writer, request)
	})
	for range 5 {
		for index, node := range cluster.Nodes {
			node.Stop()
			cluster.Restart(index)
		}
		cluster.WaitFullyReplicated()
	}
	knownfailure.Expect(t, "the stores' verification reads a version from S3 over three times", func(t require.TestingT) {
		require.Less(t, readBytes.Load(), 3*storedBytes)
	})
}
