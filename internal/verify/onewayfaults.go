package verify

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// runningCount invocations of runningHold each are under way when the fault begins.
	runningCount = 8
	runningHold  = time.Second
	// serviceCheckCount new invocations reach every one of 12 shards with a probability of 99%.
	serviceCheckCount = 80
	serviceTimeout    = time.Minute
)

// listServiceCheckSteps keeps up a fault until the cluster has finished invocations from before and after it began. A node that is
// cut off in one direction or has a full disk still renews its lease or wins elections, and an outage that it causes would end with the fault.
func (s *runState) listServiceCheckSteps(fault *plannedFault, begin, wait, end step) []step {
	c := s.faultCaller
	firstIndex := len(c.invocations)
	startInvocations := func(ctx context.Context, _ string) error {
		for route := range runningCount {
			invocation := c.addInvocation(c.functions[reusedFunctionIndex].Name)
			invocation.Event.HoldMs = runningHold.Milliseconds()
			c.submitWithRetries(ctx, invocation, route, 0)
		}
		return ctx.Err()
	}
	checkService := func(ctx context.Context, _ string) error {
		for range serviceCheckCount {
			c.addInvocation(c.functions[reusedFunctionIndex].Name)
		}
		invocations := c.invocations[firstIndex:]
		if unfinishedCount := c.submitUntilFinished(ctx, invocations); unfinishedCount > 0 {
			fault.ServiceError = fmt.Sprintf("%d of %d invocations had no result after %s", unfinishedCount, len(invocations), serviceTimeout)
		}
		return ctx.Err()
	}
	return []step{startInvocations, begin, wait, checkService, end}
}

// submitUntilFinished retries through the gateways in turn, and returns the number of invocations without a result after
// serviceTimeout.
func (c *caller) submitUntilFinished(ctx context.Context, invocations []*history.Invocation) int64 {
	deadline := time.Now().Add(serviceTimeout)
	var unfinishedCount atomic.Int64
	var submits sync.WaitGroup
	for index, invocation := range invocations {
		submits.Go(func() {
			for route := index; c.send(ctx, invocation, history.OperationSubmit, route, requestWait).Status != http.StatusOK; route++ {
				if time.Now().After(deadline) || !probe.Sleep(ctx, 5*retryDelay) {
					unfinishedCount.Add(1)
					return
				}
			}
		})
	}
	submits.Wait()
	return unfinishedCount.Load()
}
