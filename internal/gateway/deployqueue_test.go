package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/gateway/problem"
)

func TestFullDeployQueueRefusesWithRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDeployQueue()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		releases := make(chan func(), maxRunningDeploys+maxWaitingDeploys)
		for range cap(releases) {
			go func() {
				if release, err := queue.acquire(ctx, http.Header{}); err == nil {
					releases <- release
				}
			}()
		}
		synctest.Wait()
		require.Len(t, releases, maxRunningDeploys)

		header := http.Header{}
		_, err := queue.acquire(ctx, header)
		require.Equal(t, http.StatusTooManyRequests, problem.From(err).Status)
		require.NotEmpty(t, header.Get("Retry-After"))

		(<-releases)()
		synctest.Wait()
		require.Len(t, releases, maxRunningDeploys)
	})
}
