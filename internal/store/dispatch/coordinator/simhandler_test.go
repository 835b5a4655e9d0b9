package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// This file models handlers that call other functions, and their hosts' rules for failed and blocked runs.
const (
	// simBlockLimit stands for a function's timeout and the minute beyond it.
	simBlockLimit       = 2 * time.Second
	simResubmitInterval = 250 * time.Millisecond
	// A handler's error is final from simFinalAttempt on.
	simFinalAttempt = 5
	simTimerError   = "TimeoutError"
)

// simCall is unnamed if name is empty.
type simCall struct {
	function, name string
	isAsync        bool
}

type simHandler struct {
	maxConcurrency uint32
	callees        []string
	// listSteps returns the calls of an invocation. Those of one step are parallel.
	listSteps func(release *wire.ReleaseRequest) [][]simCall
	// After a positive stepTimeout the handler fails, or succeeds without the answers if hasFallback is set.
	stepTimeout time.Duration
	hasFallback bool
	// needsOneAnswer ends a step with its first answer.
	needsOneAnswer bool
}

// simCaller is one run of a simHandler.
type simCaller struct {
	*simHandler
	world   *world
	run     *simRun
	release *wire.ReleaseRequest
	report  *wire.CompleteRequest
	steps   [][]simCall
	// stepIndex is len(steps) once the handler has ended.
	stepIndex  int
	unanswered []*wire.AwaitedCall
}

func (c *simCaller) isAtStep(index int) bool { return c.stepIndex == index && !c.run.host.isDead }

func (c *simCaller) startStep(index int) {
	if c.stepIndex, c.unanswered = index, nil; index == len(c.steps) {
		c.endRun()
		return
	}
	for callIndex, call := range c.steps[index] {
		id := cmp.Or(call.name, fmt.Sprintf("%s/%s.%d.%d", c.release.Run.InvocationId, c.release.Run.Function, index, callIndex))
		awaited := &wire.AwaitedCall{Function: call.function, InvocationId: id, IsAsync: call.isAsync}
		submit := &wire.SubmitRequest{IsAsync: call.isAsync, IsQueued: call.isAsync && !c.world.hasUnqueuedEvents, CallDepth: c.release.CallDepth + 1, CallContext: &wire.CallContext{}}
		if call.name == "" {
			submit.CallContext.CallerFunction, submit.CallContext.CallerId = c.release.Run.Function, c.release.Run.InvocationId
		}
		c.unanswered = append(c.unanswered, awaited)
		c.submitUntilAnswered(index, awaited, submit)
	}
	c.world.schedule(cmp.Or(c.stepTimeout, simBlockLimit), func() {
		if c.isAtStep(index) {
			c.abandonStep()
		}
	})
}

func (c *simCaller) submitUntilAnswered(stepIndex int, call *wire.AwaitedCall, submit *wire.SubmitRequest) {
	isOpen := func() bool { return c.isAtStep(stepIndex) && slices.Contains(c.unanswered, call) }
	if !isOpen() {
		return
	}
	request := c.world.newRequest(getCallKey(call), smallEvent)
	request.call, request.onReply = submit, func(state *wire.InvocationState) {
		if isOpen() && (state.Status == statusCompleted || state.Status == statusAccepted && call.IsAsync) {
			c.unanswered = slices.DeleteFunc(c.unanswered, func(other *wire.AwaitedCall) bool { return other == call })
			if len(c.unanswered) == 0 || c.needsOneAnswer {
				c.startStep(stepIndex + 1)
			}
		}
	}
	c.world.deliverRequest(request, !call.IsAsync, c.world.drawChance(c.world.offerShare))
	c.world.schedule(simResubmitInterval, func() { c.submitUntilAnswered(stepIndex, call, submit) })
}

func (c *simCaller) abandonStep() {
	switch c.run.hasFailed = !c.hasFallback; {
	case c.hasFallback:
	case c.stepTimeout > 0 && c.release.Attempt-c.release.ExemptAttemptCount >= simFinalAttempt:
		c.report.Result.FunctionError, c.run.failureTime = simTimerError, c.world.now
	default:
		c.report.Result, c.report.PlatformError, c.report.AwaitedCalls = nil, "a call is unanswered", c.unanswered
	}
	c.endRun()
}

func (c *simCaller) endRun() {
	c.stepIndex = len(c.steps)
	c.run.host.endRun(c.release)
	c.run.host.sendReport(c.report)
}
