package gateway

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/gateway/problem"
)

const (
	// maxRunningDeploys fills a link of 1 Gbit/s with bundles. A waiting deploy holds up to 1 MB of its bundle.
	maxRunningDeploys = 32
	maxWaitingDeploys = 160
	// deployRetryAfter is about the time in which a full queue frees maxRunningDeploys positions.
	deployRetryAfter = 5 * time.Second
)

// deployQueue bounds the deploys that one gateway runs, and those that wait in order of arrival.
type deployQueue struct {
	admitted, running *semaphore.Weighted
}

func newDeployQueue() deployQueue {
	return deployQueue{admitted: semaphore.NewWeighted(maxRunningDeploys + maxWaitingDeploys), running: semaphore.NewWeighted(maxRunningDeploys)}
}

// acquire waits for a deploy's turn. If the queue is full it returns a 429, and sets Retry-After in header.
func (q deployQueue) acquire(ctx context.Context, header http.Header) (release func(), err error) {
	if !q.admitted.TryAcquire(1) {
		problem.SetRetryAfter(header, deployRetryAfter)
		return nil, problem.New(http.StatusTooManyRequests, "this gateway runs %d deploys, and %d more are waiting", maxRunningDeploys, maxWaitingDeploys)
	}
	if err := q.running.Acquire(ctx, 1); err != nil {
		q.admitted.Release(1)
		return nil, err
	}
	return func() {
		q.running.Release(1)
		q.admitted.Release(1)
	}, nil
}
