package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// Shards never notify each other, so no message can be lost with a leader. A suspended caller polls its calls, and a
// queued call asks about its caller when it is about to start.
const (
	// CancelledError is the function error of an invocation that was ended by an operator, or because nothing waits for it.
	CancelledError = api.ErrorCancelled
	// timeoutError is the function error that hosts report for a timeout.
	timeoutError = "Sandbox.Timeout"

	maxCallPollDelay = time.Second
)

// CheckCall tells another shard whether a call would have to wait.
func (c *Coordinator) CheckCall(request *wire.CheckCallRequest, reply func(*wire.CallStatus)) {
	c.env.ConfirmLeader(func() {
		call, status := request.Call, &wire.CallStatus{}
		if request.BlockedDueUnixNs != 0 {
			reply(&wire.CallStatus{BlockerId: c.findBlockerID(call.GetFunction(), request.BlockedDueUnixNs)})
			return
		}
		switch inv := c.findInvocation(getCallKey(call)); {
		case inv != nil:
			// An invocation stays in the table from the commit of its result until that proposal's callback.
			status.IsPending = !call.IsAsync && (inv.record == nil || inv.state == stateDemoting || c.isUnfinished(inv))
			if status.IsPending && inv.state == stateSuspended {
				status.AwaitedCalls, status.AwaitedCallDepth = inv.record.AwaitedCalls, inv.record.CallDepth+1
			}
			if position := inv.record.GetBacklogPosition(); status.IsPending && inv.state == stateInBacklog && position.GetClass() == backlogEvent {
				status.QueuedDueUnixNs = position.DueUnixNs
			}
			c.unloadIfIdle(inv)
			reply(status)
		case request.CallDepth > 0 && c.mayRefuseCall(call, request.CallDepth):
			c.env.FindResult(getCallKey(call), func(result *wire.LedgerResult) { reply(&wire.CallStatus{IsPending: result == nil}) })
		default:
			reply(status)
		}
	})
}

// mayRefuseCall is true for a queue that is half full, which others can fill before a rerun has reached its call.
func (c *Coordinator) mayRefuseCall(call *wire.AwaitedCall, callDepth uint32) bool {
	function := call.GetFunction()
	return c.getDepthLength(function, callDepth) >= c.maxQueueLength/2 || call.GetIsAsync() && c.exceedsQuota(function, callQuotaFactor/2) ||
		c.env.GetSpaceShortage(function, getCallSpaceUse(call.GetIsAsync())) != ""
}

func getCallKey(call *wire.AwaitedCall) ledger.Key {
	return ledger.Key{Function: call.GetFunction(), InvocationID: call.GetInvocationId()}
}

func (c *Coordinator) suspendInvocation(inv *invocation) {
	c.setState(inv, stateSuspended)
	c.scheduleCallPoll(inv, inv.record, 0, 0)
}

// scheduleCallPoll checks the calls after the first answeredCount, which are known to be answered.
func (c *Coordinator) scheduleCallPoll(inv *invocation, record *wire.LedgerRecord, answeredCount, pollCount int) {
	c.env.StartTimer(computeBackoff(pollCount, maxCallPollDelay), func() {
		poll := &callPoll{inv: inv, record: record, answeredCount: answeredCount, pollCount: pollCount, isVisited: map[ledger.Key]bool{}}
		poll.addChecks(record.AwaitedCalls[answeredCount:], record.CallDepth+1)
		poll.ownCheckCount, poll.hasAnswer = len(poll.checks), answeredCount > 0
		c.continuePoll(poll)
	})
}

// callPoll is a breadth-first search from a suspended invocation through the suspended invocations that it waits for. That of a
// serial function's event also goes from a queued event to the one that holds it back, because any such cycle contains one.
// It stops at the first call that can still be answered. One that finds none has found that all of the invocation's
// calls are answered, or a deadlock. The calls in a record do not change, so the search needs no consistent snapshot.
type callPoll struct {
	inv                      *invocation
	record                   *wire.LedgerRecord
	answeredCount, pollCount int
	// The first ownCheckCount of the remaining checks are for the calls of inv, and hasAnswer is set if one of those is answered.
	checks        []*wire.CheckCallRequest
	ownCheckCount int
	hasAnswer     bool
	// isVisited holds the suspended invocations that were reached, and hasGreaterKey is set if one is greater than that of inv.
	isVisited     map[ledger.Key]bool
	hasGreaterKey bool
	// blocksOwnCall is set if the search has reached an event that cannot start before inv has ended. Only the blockers of
	// queued events can see such a cycle, and hasBlocker is set if it has reached another one.
	blocksOwnCall, hasBlocker, hasGreaterBlocker bool
}

func (p *callPoll) addChecks(calls []*wire.AwaitedCall, callDepth uint32) {
	for _, call := range calls {
		p.checks = append(p.checks, &wire.CheckCallRequest{Call: call, CallDepth: callDepth})
	}
}

// applyStatus consumes the first check, and reports whether the search goes on. isBlockedByCaller is set if that call waits for inv to end.
func (p *callPoll) applyStatus(status *wire.CallStatus, isBlockedByCaller bool) bool {
	key, isOwn := getCallKey(p.checks[0].Call), p.ownCheckCount > 0
	p.checks, p.ownCheckCount = p.checks[1:], p.ownCheckCount-1
	switch {
	case isBlockedByCaller:
		p.isVisited[p.inv.key], p.blocksOwnCall = true, true
	case status == nil || status.IsPending && len(status.AwaitedCalls) == 0:
		return false
	case !status.IsPending && isOwn:
		if p.hasAnswer = true; len(p.isVisited) == 0 && !p.hasBlocker {
			p.answeredCount++
		}
	case !status.IsPending:
		return p.hasAnswer // Otherwise the caller that has this answer runs first.
	case !p.isVisited[key]:
		p.isVisited[key] = true
		order := p.compareWithOwnKey(key)
		if p.hasGreaterKey = p.hasGreaterKey || order > 0; order != 0 {
			p.addChecks(status.AwaitedCalls, status.AwaitedCallDepth)
		}
	}
	return true
}

func (p *callPoll) compareWithOwnKey(key ledger.Key) int {
	return cmp.Or(cmp.Compare(key.Function, p.inv.key.Function), cmp.Compare(key.InvocationID, p.inv.key.InvocationID))
}

// advancePoll takes the status of the first check, and reports whether the search goes on.
func (c *Coordinator) advancePoll(poll *callPoll, status *wire.CallStatus) bool {
	check, dueUnixNs := poll.checks[0], status.GetQueuedDueUnixNs()
	function := check.Call.GetFunction()
	_, isSerialEvent := c.getSerialEvents(poll.inv.key.Function)[poll.inv]
	isBlockedByCaller := c.isBlockingEvent(poll.inv, function, dueUnixNs)
	switch {
	case status.GetBlockerId() != "":
		// The blocker's end answers no call, so it is never checked as one of the own calls.
		blocker := &wire.AwaitedCall{Function: function, InvocationId: status.BlockerId}
		poll.checks, poll.ownCheckCount = append(poll.checks[1:], &wire.CheckCallRequest{Call: blocker}), poll.ownCheckCount-1
		poll.hasBlocker, poll.hasGreaterBlocker = true, poll.hasGreaterBlocker || poll.compareWithOwnKey(getCallKey(blocker)) > 0
	case check.BlockedDueUnixNs != 0:
		poll.checks[0] = &wire.CheckCallRequest{Shard: check.Shard + 1, Call: check.Call, BlockedDueUnixNs: check.BlockedDueUnixNs}
		return status != nil && int(check.Shard) < c.env.GetShardCount()
	case dueUnixNs != 0 && isSerialEvent && !isBlockedByCaller && c.isSerial(function):
		poll.checks[0] = &wire.CheckCallRequest{Shard: 1, Call: &wire.AwaitedCall{Function: function}, BlockedDueUnixNs: dueUnixNs}
	default:
		return poll.applyStatus(status, isBlockedByCaller)
	}
	return true
}

func (c *Coordinator) continuePoll(poll *callPoll) {
	inv := poll.inv
	pollAgain := func() { c.scheduleCallPoll(inv, poll.record, poll.answeredCount, poll.pollCount+1) }
	switch isInCycle := poll.isVisited[inv.key]; {
	case !inv.isInState(stateSuspended, poll.record):
	case len(poll.checks) > 0:
		c.env.CheckCall(poll.checks[0], func(status *wire.CallStatus) {
			if c.advancePoll(poll, status) {
				c.continuePoll(poll)
			} else {
				pollAgain()
			}
		})
	case len(poll.isVisited) == 0 && !poll.hasBlocker, isInCycle && poll.hasAnswer: // The handler may need only one of its answers.
		inv.run.isFirstPoll = inv.run.isFirstPoll && poll.pollCount == 0 && !isInCycle
		c.enqueueRecord(inv, c.computeRank(poll.record))
	case isInCycle && !poll.hasGreaterKey && !poll.hasBlocker, poll.blocksOwnCall && !poll.hasGreaterBlocker: // The others in the cycle get this error as their answer.
		call := poll.record.AwaitedCalls[0]
		c.endInvocation(inv, timeoutError, fmt.Sprintf("Task timed out in a deadlock: it waits for invocation %s of %s, and its calls wait for its own result",
			call.InvocationId, call.Function))
	default:
		pollAgain()
	}
}

// confirmCaller calls start unless inv is an unnamed synchronous call that has never run, and its caller has
// ended or its caller's shard does not answer. The slot of call is then given up.
func (c *Coordinator) confirmCaller(inv *invocation, call *placement, start func()) {
	record := inv.record
	caller := &wire.AwaitedCall{Function: record.CallContext.GetCallerFunction(), InvocationId: record.CallContext.GetCallerId()}
	if caller.Function == "" || record.IsAsync || record.Attempt > 1 || inv.run.mayHaveRun {
		start()
		return
	}
	state := inv.state
	c.env.CheckCall(&wire.CheckCallRequest{Call: caller}, func(status *wire.CallStatus) {
		if status.GetIsPending() && inv.isInState(state, record) {
			start()
			return
		}
		switch c.cancelReservation(call); {
		case !inv.isInState(state, record):
		case status != nil:
			c.endInvocation(inv, CancelledError, fmt.Sprintf("the call has not run, because its caller, invocation %s of %s, ended while it was queued",
				caller.InvocationId, caller.Function))
		case state == stateStarting:
			c.yieldPermit(inv)
		default:
			c.enqueueForSlot(inv, false)
		}
	})
}
