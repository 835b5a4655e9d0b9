package gateway

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

func TestFullDeployQueueRefusesWithRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDeployQueue()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		releases := make(chan func(), maxRunningDeploys+maxWaitingDeploys)
		for index := range cap(releases) {
			_, err := queue.admit(strconv.Itoa(index), http.Header{})
			require.NoError(t, err)
			go func() {
				if release, err := queue.waitForTurn(ctx, strconv.Itoa(index)); err == nil {
					releases <- release
				}
			}()
		}
		synctest.Wait()
		require.Len(t, releases, maxRunningDeploys)

		header := http.Header{}
		_, err := queue.admit("other", header)
		require.Equal(t, http.StatusTooManyRequests, problem.From(err).Status)
		require.NotEmpty(t, header.Get("Retry-After"))

		(<-releases)()
		synctest.Wait()
		require.Len(t, releases, maxRunningDeploys)
	})
}

func TestOneFunctionCannotTakeTheDeployQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newDeployQueue()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var runningCount atomic.Int64
		for range maxRunningDeploys + maxWaitingDeploys {
			if _, err := queue.admit("greedy", http.Header{}); err == nil {
				go func() {
					if _, err := queue.waitForTurn(ctx, "greedy"); err == nil {
						runningCount.Add(1)
					}
				}()
			}
		}
		synctest.Wait()
		require.EqualValues(t, maxRunningPerFunction, runningCount.Load())
		_, err := queue.admit("other", http.Header{})
		require.NoError(t, err)
		release, err := queue.waitForTurn(ctx, "other")
		require.NoError(t, err)
		release()
		require.NotContains(t, queue.functions, "other")
	})
}
