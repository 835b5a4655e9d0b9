//go:build seaweedfs

package swarm

import (
	"maps"
	"net/http"
	"net/http/httptest"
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
			if count := requestCount.Add(1); count%5 == 0 {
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
			if recorder.Body.Len() > 4<<10 && requestCount.Add(1)%5 == 0 {
				recorder.Body.Truncate(2 << 10)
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
