//go:build seaweedfs

package e2e

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// This test is not parallel, because StartBucket sets the environment that the nodes inherit.
func TestBucketOrigin(t *testing.T) {
	bucket := origintest.StartBucket(t)
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Hosts: 1, Origin: bucket.GetURL("e2e")})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	_, routes, _ := c.connectAsNode(t)

	// A sweep deletes nothing while an intent is open.
	t.Run("a version and its working set are uploaded under an intent", func(t *testing.T) {
		var uploadCount, unprotectedCount atomic.Int64
		// ListRoots asks every shard. The requests that wait share one call, which starts after all of them have arrived.
		var listingMu sync.Mutex
		var listingTime time.Time
		var hasNoIntent bool
		isUnprotected := func() bool {
			arrivalTime := time.Now()
			listingMu.Lock()
			defer listingMu.Unlock()
			if !listingTime.After(arrivalTime) {
				listingTime = time.Now()
				roots, err := origin.ListRoots(t.Context(), routes)
				hasNoIntent = err == nil && roots.OldestIntentAgeMs == 0
			}
			return hasNoIntent
		}
		bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method != http.MethodGet && strings.Contains(request.URL.Path, "/chunks/") {
				uploadCount.Add(1)
				// The upload of a cancelled request was completed by another attempt, after which the intent may end.
				if isUnprotected() && request.Context().Err() == nil {
					unprotectedCount.Add(1)
				}
			}
			server.ServeHTTP(writer, request)
		})
		require.Positive(t, c.deployTable(t, 8<<20).WorkingSetBytes)
		require.Positive(t, uploadCount.Load())
		require.Zero(t, unprotectedCount.Load())
		require.Eventually(t, func() bool {
			roots, err := origin.ListRoots(t.Context(), routes)
			return err == nil && roots.OldestIntentAgeMs == 0
		}, waitTimeout, pollInterval)
	})

	t.Run("a deploy names the refusal of revoked credentials", func(t *testing.T) {
		bucket.Intercept(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusForbidden)
		})
		_, err := c.client.Deploy(newContext(t), newPythonDeployment(t, "echo", echoSource))
		require.ErrorContains(t, err, "Access Denied")
	})
}
