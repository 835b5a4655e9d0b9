//go:build seaweedfs

package swarm

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestBucketReadsStayWithinTheBound(t *testing.T) {
	bucket := origintest.StartBucket(t)
	var requestCount atomic.Int64
	// The faults of one object are never consecutive, because the origin gives up after several in a row.
	var faultyRequests sync.Map
	selectFault := func(request *http.Request) (count int64, isFaulty bool) {
		key := request.Method + request.URL.Path
		if _, followsFault := faultyRequests.LoadAndDelete(key); followsFault {
			return 0, false
		}
		if count = requestCount.Add(1); count%5 == 0 {
			faultyRequests.Store(key, nil)
		}
		return count, count%5 == 0
	}
	interceptors := map[string]origintest.Interceptor{
		"healthy": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			server.ServeHTTP(writer, request)
		},
		"slow": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method == http.MethodGet {
				time.Sleep(time.Duration(requestCount.Add(1)%16) * 100 * time.Millisecond)
			}
			server.ServeHTTP(writer, request)
		},
		"errors": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if count, isFaulty := selectFault(request); isFaulty {
				writer.WriteHeader([]int{http.StatusInternalServerError, http.StatusServiceUnavailable}[count%2])
				return
			}
			server.ServeHTTP(writer, request)
		},
		"truncated": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			recorder := httptest.NewRecorder()
			server.ServeHTTP(recorder, request)
			maps.Copy(writer.Header(), recorder.Header())
			writer.WriteHeader(recorder.Code)
			if recorder.Body.Len() > 4<<10 {
				if _, isFaulty := selectFault(request); isFaulty {
					recorder.Body.Truncate(2 << 10)
				}
			}
			_, _ = recorder.Body.WriteTo(writer)
		},
	}
	for name, interceptor := range interceptors {
		t.Run(name, func(t *testing.T) {
			bucket.Intercept(interceptor)
			f := startFleet(t, fleetConfig{hostCount: 16, cellSize: 8, origin: origintest.Config{URL: bucket.GetURL(name)}})
			deployed := f.deploy(1, 256, 8<<10)
			require.Zero(t, f.origin.Upload(deployed.Set))
			before := bucket.GetSentBytes()
			f.runReads(f.hosts, deployed, subscribeAndFault)

			f.waitUntil(func() bool { return bucket.GetSentBytes()-before >= f.origin.GetReadBytes(deployed.id) })
			serverRatio := float64(bucket.GetSentBytes()-before) / float64(deployed.StoredBytes)
			t.Logf("SeaweedFS sent %.3fx", serverRatio)
			require.Less(t, serverRatio, originBound)
			require.GreaterOrEqual(t, f.getOriginRatio(deployed), 1.0)

			_, err := f.hosts[0].Source(deployed.id).Get(t.Context(), chunktest.GenerateSet(2, 1, 16).Hashes[0])
			require.ErrorIs(t, err, chunk.ErrNotFound)
		})
	}
}
