package httplimit

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// abortableWriter fails the reads of a request's body when a read deadline is set.
type abortableWriter struct {
	http.ResponseWriter
	client *io.PipeWriter
}

func (w abortableWriter) SetReadDeadline(time.Time) error {
	return w.client.CloseWithError(os.ErrDeadlineExceeded)
}

// countServedUploads starts uploadsPerSweep uploads in each of sweepCount sweep intervals, on a simulated clock. Each takes
// 1.65 s, so that none ends at the instant of a sweep. The limiter has room for 64 stalled requests.
func countServedUploads(t *testing.T, uploadsPerSweep, sweepCount int) int {
	var servedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Limits{RequestBytes: 4096 * requestBytes, StalledBytes: 64 * requestBytes, ConnectionCount: 4096})
		go limiter.Run(t.Context())
		time.Sleep(sweepInterval / 4)
		var uploads sync.WaitGroup
		for range sweepCount {
			for range uploadsPerSweep {
				lease := limiter.Admit(Account{Class: ClassToken}, nil, 0)
				if lease == nil {
					continue
				}
				body, client := io.Pipe()
				time.AfterFunc(1650*time.Millisecond, func() { _ = client.Close() })
				uploads.Go(func() {
					defer lease.Release()
					lease.Serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
						if _, err := io.ReadAll(r.Body); err == nil {
							servedCount.Add(1)
						}
					}), abortableWriter{client: client}, httptest.NewRequest(http.MethodPost, "/", body))
				})
			}
			time.Sleep(sweepInterval)
		}
		uploads.Wait()
	})
	return int(servedCount.Load())
}

func TestSlowUploadsKeepTheirGoodputAboveTheLimitOfStalledRequests(t *testing.T) {
	const sweepCount = 60
	baselineCount := countServedUploads(t, 3, sweepCount)
	require.Equal(t, 3*sweepCount, baselineCount, "uploads served below StalledBytes")
	overloadCount := countServedUploads(t, 6, sweepCount)
	knownfailure.Expect(t, "slow uploads lose goodput above the limit of stalled requests", func(t require.TestingT) {
		require.GreaterOrEqual(t, overloadCount, baselineCount, "uploads served at twice the rate")
	})
}
