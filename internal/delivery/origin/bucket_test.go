//go:build seaweedfs

package origin_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestBucketCollection(t *testing.T) {
	bucket := origintest.StartBucket(t)
	t.Run("deletes only garbage", func(t *testing.T) {
		checkCollection(t, origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("garbage"), CollectionGrace: 100 * time.Millisecond}))
	})

	t.Run("a deploy does not count on a chunk that is being deleted", func(t *testing.T) {
		cluster := origintest.StartCluster(t, origintest.Config{URL: bucket.GetURL("race"), CollectionGrace: 100 * time.Millisecond})
		chunks := chunktest.GenerateSet(1, 1, 100)
		cluster.Upload(chunks)
		deleting, resume := make(chan struct{}), make(chan struct{})
		signalDeleting := sync.OnceFunc(func() { close(deleting) })
		bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.URL.Query().Has("delete") {
				signalDeleting()
				<-resume
			}
			server.ServeHTTP(writer, request)
		})
		cluster.SetRoots(&wire.Roots{})
		<-deleting

		cluster.SetRoots(&wire.Roots{OldestIntentAgeMs: 1})
		cluster.Upload(chunks)
		close(resume)
		waitForCollections(t, cluster, 0)
		require.Equal(t, 1, countCopies(t, cluster, 0, chunks.Hashes))
	})
}
