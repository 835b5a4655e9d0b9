//go:build seaweedfs

package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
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
	function := c.deployTable(t, 8<<20)
	_, routes, _ := c.connectAsNode(t)

	// A sweep deletes nothing while an intent is open.
	t.Run("a learned working set is uploaded under an intent", func(t *testing.T) {
		var unprotectedCount atomic.Int64
		bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Method != http.MethodGet && strings.Contains(request.URL.Path, "/chunks/") {
				if roots, err := origin.ListRoots(request.Context(), routes); err == nil && roots.OldestIntentAgeMs == 0 {
					unprotectedCount.Add(1)
				}
			}
			server.ServeHTTP(writer, request)
		})
		event, _ := function.getCase([2]int{0, 2 << 20})
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.NoError(collect, c.DropCaches(t.Context()))
			for range 5 {
				_, err := c.client.Invoke(t.Context(), client.Request{Function: "table", Event: []byte(event)})
				require.NoError(collect, err)
			}
			require.EventuallyWithT(collect, func(collect *assert.CollectT) {
				version, err := c.client.GetVersion(t.Context(), "table", function.Version.Version)
				require.NoError(collect, err)
				require.Greater(collect, version.WorkingSetBytes, function.WorkingSetBytes)
			}, 10*time.Second, pollInterval)
		}, waitTimeout, pollInterval)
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
