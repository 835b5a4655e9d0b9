package origin_test

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/origin"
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
	require.Less(t, readBytes.Load(), 3*storedBytes)
}

func TestDailyCheckOfAnUnchangedObjectReadsOneByteAndFindsARefusal(t *testing.T) {
	bucket, cluster, hashes := startBucketWithVersion(t, time.Hour)
	restartWithExpiredChecks := func() {
		for index, node := range cluster.Nodes {
			node.Stop()
			require.NoError(t, origin.ExpireVerifications(node.Directory))
			cluster.Restart(index)
		}
	}
	restartWithExpiredChecks() // The first round after this start reads the version.
	cluster.WaitFullyReplicated()

	dataKey := chunkKeyPrefix + hashes[len(hashes)-1].String()
	var ranges sync.Map
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, dataKey) {
			ranges.Store(request.Header.Get("Range"), nil)
		}
		server.ServeHTTP(writer, request)
	})
	restartWithExpiredChecks()
	cluster.WaitFullyReplicated()
	require.Equal(t, map[any]any{"bytes=0-0": nil}, maps.Collect(ranges.Range))

	refuseRequests(bucket, dataKey, http.StatusForbidden)
	restartWithExpiredChecks()
	waitForProblem(t, cluster, "Access Denied")
}
