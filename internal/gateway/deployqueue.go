package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/quota"
)

const (
	// maxRunningDeploys fills a link of 1 Gbit/s with bundles. A deploy that uploads its bundle counts as waiting.
	maxRunningDeploys = 32
	maxWaitingDeploys = 160
	// maxRunningPerFunction is less than one host builds at once.
	maxRunningPerFunction = 3
	// deployRetryAfter is about the time in which a full queue frees maxRunningDeploys positions.
	deployRetryAfter = 5 * time.Second
)

// deployQueue bounds the deploys that one gateway runs, and those that wait in order of arrival.
type deployQueue struct {
	positions *quota.Pool
	running   *semaphore.Weighted

	mu sync.Mutex
	// functions has the functions with a deploy that runs or waits to run.
	functions map[string]*functionQueue
}

type functionQueue struct {
	running     *semaphore.Weighted
	deployCount int
}

func newDeployQueue() *deployQueue {
	return &deployQueue{
		positions: quota.NewPool(maxRunningDeploys + maxWaitingDeploys), running: semaphore.NewWeighted(maxRunningDeploys), functions: map[string]*functionQueue{},
	}
}

// getDeployAccount returns what the deploys and updates of r share their limits with: a scoped token, or else the function.
func (g *Gateway) getDeployAccount(r *http.Request) string {
	if grant, _ := g.Tokens.GetBearerGrant(r); grant.GetTokenID() != 0 { // The route has checked the token.
		return fmt.Sprintf("token %d", grant.GetTokenID())
	}
	return "function " + r.PathValue("function")
}

// refuseDeploy returns a 429, and sets Retry-After in header.
func refuseDeploy(header http.Header, format string, arguments ...any) error {
	problem.SetRetryAfter(header, deployRetryAfter)
	return problem.New(http.StatusTooManyRequests, format, arguments...)
}

// admit takes a position without waiting.
func (q *deployQueue) admit(account string, header http.Header) (release func(), err error) {
	if !q.positions.TryAcquire(account, 1) {
		return nil, refuseDeploy(header, "this gateway's %d positions for deploys are taken, or %s has its share of them", maxRunningDeploys+maxWaitingDeploys, account)
	}
	return func() { q.positions.Release(account, 1) }, nil
}

// waitForTurn returns when an admitted deploy may run.
func (q *deployQueue) waitForTurn(ctx context.Context, function string) (release func(), err error) {
	own := q.addDeploys(function, 1)
	if err = own.Acquire(ctx, 1); err == nil {
		if err = q.running.Acquire(ctx, 1); err == nil {
			return func() {
				q.running.Release(1)
				own.Release(1)
				q.addDeploys(function, -1)
			}, nil
		}
		own.Release(1)
	}
	q.addDeploys(function, -1)
	return nil, err
}

// addDeploys returns the semaphore that bounds the running deploys of function.
func (q *deployQueue) addDeploys(function string, count int) *semaphore.Weighted {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.functions[function]
	if queue == nil {
		queue = &functionQueue{running: semaphore.NewWeighted(maxRunningPerFunction)}
		q.functions[function] = queue
	}
	if queue.deployCount += count; queue.deployCount == 0 {
		delete(q.functions, function)
	}
	return queue.running
}
