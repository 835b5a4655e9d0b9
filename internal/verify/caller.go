package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// A request waits for the result this long, and gives up on a silent gateway after twice that.
	requestWait = 500 * time.Millisecond
	// A client leaves an invocation to the final read after maxTryCount requests.
	maxTryCount = 4
	retryDelay  = 20 * time.Millisecond
	// longHold outlasts a host's lease, so that a run is still going when it is superseded.
	longHold = 6 * time.Second
	// recentCount is the number of a client's latest invocations that it reads again most often.
	recentCount = 50
	fanOutCount = 24
)

// caller is one sequential client. Its choices depend only on its seed.
type caller struct {
	*runState
	name        string
	random      *rand.Rand
	keys        *rand.Zipf
	invocations []*history.Invocation
	// exchangesMu guards the exchanges while several requests are in flight.
	exchangesMu sync.Mutex
}

func newCaller(s *runState, index int) *caller {
	random := rand.New(rand.NewPCG(s.options.Seed, uint64(index)+1))
	return &caller{runState: s, name: fmt.Sprintf("%s-%d", s.runName, index), random: random, keys: workload.NewKeyGenerator(random)}
}

// selectFunction draws again after a capped function, so that its refusals are a small part of the load.
func (c *caller) selectFunction() string {
	function := c.functions[c.random.IntN(len(c.functions))]
	if function.MaxConcurrency > 0 {
		function = c.functions[c.random.IntN(len(c.functions))]
	}
	return function.Name
}

func (c *caller) addInvocation(function string) *history.Invocation {
	invocation := &history.Invocation{
		Function: function,
		ID:       fmt.Sprintf("%s-%d", c.name, len(c.invocations)),
		Event:    workload.Event{Key: c.keys.Uint64(), HoldMs: c.random.Int64N(20)},
	}
	c.invocations = append(c.invocations, invocation)
	c.invocationCount.Add(1)
	return invocation
}

// invokeEverywhere submits new invocations at once, through every gateway and to most shards.
func (c *caller) invokeEverywhere(ctx context.Context, function string) {
	var submits sync.WaitGroup
	for route := range max(fanOutCount, len(c.options.ClientConfig.Endpoints)) {
		invocation := c.addInvocation(function)
		submits.Go(func() { c.send(ctx, invocation, history.OperationSubmit, route, 0) })
	}
	submits.Wait()
}

// invokeOnce makes one new invocation in one of the ways that real clients do, and may revisit an earlier one.
func (c *caller) invokeOnce(ctx context.Context) {
	invocation := c.addInvocation(c.selectFunction())
	route := c.random.IntN(1 << 20)
	switch percentile := c.random.IntN(100); {
	case percentile < 55:
		c.submitWithRetries(ctx, invocation, route, requestWait)
	case percentile < 75: // A hedging client, through two gateways at once.
		var hedge sync.WaitGroup
		hedge.Go(func() { c.submitWithRetries(ctx, invocation, route+1, requestWait) })
		c.submitWithRetries(ctx, invocation, route, requestWait)
		hedge.Wait()
	case percentile < 78: // An asynchronous client with a slow handler.
		invocation.Event.HoldMs = c.random.Int64N(longHold.Milliseconds())
		c.submitWithRetries(ctx, invocation, route, 0)
	case percentile < 90:
		c.submitWithRetries(ctx, invocation, route, 0)
	case percentile < 95: // A client that never retries.
		c.send(ctx, invocation, history.OperationSubmit, route, 0)
	default: // A client that disconnects in mid-request.
		shortCtx, cancel := context.WithTimeout(ctx, time.Duration(c.random.Int64N(int64(5*time.Millisecond))))
		c.send(shortCtx, invocation, history.OperationSubmit, route, requestWait)
		cancel()
	}
	c.revisit(ctx, route+1)
}

func (c *caller) submitWithRetries(ctx context.Context, invocation *history.Invocation, route int, wait time.Duration) {
	for tryIndex := range maxTryCount {
		response := c.send(ctx, invocation, history.OperationSubmit, route+tryIndex, wait)
		if response.Status == http.StatusOK || response.IsAccepted() && wait == 0 || !probe.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// revisit sends another request for an earlier invocation, so that saved state is read during faults.
func (c *caller) revisit(ctx context.Context, route int) {
	age := c.random.IntN(len(c.invocations))
	if c.random.IntN(2) == 0 {
		age %= recentCount
	}
	invocation := c.invocations[len(c.invocations)-1-age]
	switch percentile := c.random.IntN(100); {
	case percentile < 25:
		c.send(ctx, invocation, history.OperationGet, route, 0)
	case percentile < 45:
		c.send(ctx, invocation, history.OperationSubmit, route, 0)
	case percentile < 50 && invocation.WasAccepted():
		c.send(ctx, invocation, history.OperationConflict, route, 0)
	}
}

// readStates reads each invocation until it has a result or is known not to exist.
func (c *caller) readStates(ctx context.Context, invocations []*history.Invocation) {
	for index, invocation := range invocations {
		deadline := time.Now().Add(recoveryTimeout)
		for route := index; ctx.Err() == nil; route++ {
			status := c.send(ctx, invocation, history.OperationGet, route, requestWait).Status
			if status == http.StatusOK || status == http.StatusNotFound || c.hasFinalTimeout.Load() {
				break
			}
			// After one timeout the run has failed, and every other invocation gets a single read.
			if time.Now().After(deadline) {
				c.hasFinalTimeout.Store(true)
			}
			probe.Sleep(ctx, retryDelay)
		}
	}
}

// send makes one request and adds it to the invocation's exchanges.
func (c *caller) send(ctx context.Context, invocation *history.Invocation, operation history.Operation, route int, wait time.Duration) probe.Response {
	ctx, cancel := context.WithTimeout(ctx, 2*requestWait)
	defer cancel()
	event, send := invocation.Event, c.pool.Submit
	switch operation {
	case history.OperationGet:
		send = c.pool.Get
	case history.OperationConflict:
		event.Key++
	}
	call := c.getElapsed()
	response := send(ctx, route, probe.Request{Function: invocation.Function, ID: invocation.ID, Event: workload.EncodeEvent(event, invocation.EventBytes), Wait: wait})
	c.exchangesMu.Lock()
	defer c.exchangesMu.Unlock()
	exchange := history.Exchange{
		Operation: operation, Call: call, Return: c.getElapsed(), Status: response.Status, Version: response.Version,
		FunctionError: response.FunctionError, Host: response.Host, Attempt: response.Attempt,
		HasRetryAfter: response.HasRetryAfter, Gateway: response.Gateway, Decision: response.Decision, GatewayDecision: response.GatewayDecision,
	}
	if response.Status != http.StatusAccepted {
		exchange.Body = string(response.Body)
	}
	invocation.Exchanges = append(invocation.Exchanges, exchange)
	return response
}
