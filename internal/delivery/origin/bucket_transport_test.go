package origin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingThatStallsInItsBodyIsRepeated(t *testing.T) {
	bucket, cluster, _ := startBucketWithVersion(t, time.Hour)
	var listCount atomic.Int64
	testEnded := make(chan struct{})
	defer close(testEnded)
	bucket.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		// The audit and the scrub each list the chunks at a start.
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/chunks/") && listCount.Add(1) <= 2 {
			fmt.Fprint(writer, "<ListBucketResult>")
			_ = http.NewResponseController(writer).Flush() // The client may be gone.
			<-testEnded
			return
		}
		server.ServeHTTP(writer, request)
	})
	cluster.Nodes[0].Stop()
	cluster.Restart(0)
	cluster.WaitFullyReplicated()
	require.Greater(t, listCount.Load(), int64(2))
}
