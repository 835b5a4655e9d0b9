package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The first immediateMoveCount assignments move without delay. Later moves, and repeated releases,
	// back off from minRetryDelay.
	immediateMoveCount = 3
	minRetryDelay      = 10 * time.Millisecond
	maxMoveDelay       = 2 * time.Second
	maxReleaseDelay    = 320 * time.Millisecond
	// exclusionTimeout is how long after a failed attempt an invocation waits for a host that is not excluded.
	// Its last reservedAttemptCount attempts wait without a limit.
	exclusionTimeout     = 10 * time.Second
	reservedAttemptCount = 2
)

// runState is what the leader knows about an accepted invocation beyond its record.
type runState struct {
	// mayHaveRun makes the next move count as an attempt.
	mayHaveRun bool
	// isFirstPoll is set from a suspension in this term until a poll has had to wait. The move that ends a suspension returns its attempt
	// unless the calls were answered at once. A caller could otherwise lose all of them in races for the room in a full queue.
	isFirstPoll bool
	// isRejectedEvent is set from a host's rejection of a queued event that has not run until its next assignment.
	// At cluster version 7 it then competes for a slot as it did in the backlog, and not as accepted work.
	isRejectedEvent bool
	// avoidEpoch is the host that last failed the invocation.
	avoidEpoch uint64
	// failedAddresses lists the hosts that have cost the invocation an attempt, and excludedAddresses those
	// that have cost it two. An address outlasts the epochs of a host that keeps crashing.
	failedAddresses, excludedAddresses []string
	lastFailedAttemptTime              time.Time
	// provisionalAssignments lists those whose handler has failed provisionally in this term, before cluster version 8 let the record count them.
	provisionalAssignments []uint32
	// startedUnixNs is the first delivery to a handler that a host has reported.
	startedUnixNs int64
	// isStartUnobserved is set from an acceptance in this term until the start latency is recorded.
	isStartUnobserved bool
	// failureTime is when the first failure since the last acknowledged release became known.
	failureTime time.Time
	// rerunTurn is the last turn that the invocation has had in the window of reruns, or nil.
	rerunTurn *rerunTurn
}

// startAssignment acts on a newly committed or adopted record.
func (c *Coordinator) startAssignment(inv *invocation, record *wire.LedgerRecord) {
	isAcceptance := inv.record == nil
	inv.record, inv.run.mayHaveRun, inv.run.isRejectedEvent = record, false, false
	if record.State == wire.RecordState_RECORD_STATE_ASSIGNED {
		c.setState(inv, stateRunning)
		c.setUnplaced(inv, false)
		c.releaseEvent(inv, 0)
		return
	}
	switch inv.event = nil; {
	case ledger.IsInBacklog(record):
		c.finishDemotion(inv)
	case record.State == wire.RecordState_RECORD_STATE_UNPLACED:
		c.leaveAssignment(inv)
	case record.State == wire.RecordState_RECORD_STATE_SUSPENDED:
		c.suspendInvocation(inv)
		c.leaveQueue(inv)
	case !isAcceptance:
		c.enqueueWhenDue(inv)
		c.leaveQueue(inv)
	case inv.rank != nil:
		c.setState(inv, stateQueued)
	default:
		c.startQueued(inv)
	}
}

// releaseEvent repeats the release until the host answers for it or the assignment is obsolete.
func (c *Coordinator) releaseEvent(inv *invocation, failureCount int) {
	record, event := inv.record, inv.event
	inv.event = nil
	if c.env.IsEpochEnded(record.Slot.HostEpoch) {
		c.handleEpochEnd(inv)
		return
	}
	request := &wire.ReleaseRequest{
		Run:               c.buildRunID(record),
		Term:              c.config.Term,
		HostEpoch:         record.Slot.HostEpoch,
		ReservationId:     record.Slot.ReservationId,
		Version:           record.Version,
		Event:             event,
		Attempt:           record.Attempt,
		ClientContext:     record.ClientContext,
		TraceId:           record.TraceId,
		Qualifier:         record.Qualifier,
		CallDepth:         record.CallDepth,
		RetryCount:        record.RetryCount,
		ArrivalUnixNs:     record.ArrivalUnixNs,
		CallIds:           record.CallIds,
		RootArrivalUnixNs: record.RootArrivalUnixNs,
		CallContext:       record.CallContext,
		EventHash:         record.EventHash,

		// The host bounds provisional failures by the attempts that are not exempt.
		ExemptAttemptCount: record.ExemptAttemptCount - min(record.ProvisionalFailureCount+uint32(len(inv.run.provisionalAssignments)), record.ExemptAttemptCount),
	}
	c.env.Release(record.Slot.Address, request, int(record.EventBytes)-len(request.Event), func(response *wire.ReleaseResponse) {
		if !inv.isInState(stateRunning, record) {
			return
		}
		switch response.GetStatus() {
		case wire.ReleaseStatus_RELEASE_STATUS_RUNNING:
			c.noteRunning(inv, response)
		case wire.ReleaseStatus_RELEASE_STATUS_REJECTED:
			c.metrics.rejectedReleases.Inc()
			inv.run.isRejectedEvent = record.BacklogPosition.GetClass() == backlogEvent && record.Attempt == 1
			if inv.run.isRejectedEvent && c.env.GetClusterVersion() >= clusterversion.V8 {
				c.demoteEvent(inv)
			} else {
				c.leaveAssignment(inv)
			}
		default:
			c.env.StartTimer(computeBackoff(failureCount, maxReleaseDelay), func() {
				if inv.isInState(stateRunning, record) {
					c.releaseEvent(inv, failureCount+1)
				}
			})
		}
	})
}

func (c *Coordinator) noteRunning(inv *invocation, response *wire.ReleaseResponse) {
	inv.run.startedUnixNs = cmp.Or(inv.run.startedUnixNs, response.StartedUnixNs)
	if inv.run.startedUnixNs != 0 {
		c.observeStartLatency(inv, inv.run.startedUnixNs-inv.record.ArrivalUnixNs)
	}
	if !inv.run.failureTime.IsZero() {
		c.metrics.rerunDelay.Observe(c.env.Now().Sub(inv.run.failureTime).Seconds())
		inv.run.failureTime = time.Time{}
	}
}

// observeStartLatency records an invocation's latency once, as soon as it is known, so that the
// metric does not lag by the handler's run time.
func (c *Coordinator) observeStartLatency(inv *invocation, latencyNs int64) {
	if inv.run.isStartUnobserved {
		inv.run.isStartUnobserved = false
		c.metrics.startLatency.Observe(time.Duration(latencyNs).Seconds())
	}
}

// CheckEpochs reruns the invocations whose host has lost its epoch. Call it after each change of
// the member view.
func (c *Coordinator) CheckEpochs() {
	var lost []*invocation
	for _, inv := range c.invocations {
		if inv.state == stateRunning && c.env.IsEpochEnded(inv.record.Slot.HostEpoch) {
			lost = append(lost, inv)
		}
	}
	slices.SortFunc(lost, func(a, b *invocation) int { return compareArrival(a.record, b.record) })
	for _, inv := range lost {
		c.handleEpochEnd(inv)
	}
}

// handleEpochEnd finds the new slot first, so that the rerun costs one commit.
func (c *Coordinator) handleEpochEnd(inv *invocation) {
	if c.hasExhaustedAttempts(inv.record) {
		c.endInvocation(inv, api.ErrorAttemptsExhausted, describeExhaustion(inv.record, "the host stopped"))
		return
	}
	c.noteFailure(inv, "epoch_ended")
	inv.run.recordFailedAttempt(inv.record.Slot.Address, c.env.Now())
	inv.run.mayHaveRun = true
	c.enqueueRerun(inv)
}

func (c *Coordinator) noteFailure(inv *invocation, cause string) {
	c.metrics.reruns.WithLabelValues(cause).Inc()
	inv.run.avoidEpoch = inv.record.Slot.GetHostEpoch()
	if inv.run.failureTime.IsZero() {
		inv.run.failureTime = c.env.Now()
	}
}

// recordFailedAttempt excludes a host at its second failure, so that one which fails invocations but passes
// its self-test cannot take every attempt while the others are merely full.
func (r *runState) recordFailedAttempt(address string, now time.Time) {
	if slices.Contains(r.failedAddresses, address) && !slices.Contains(r.excludedAddresses, address) {
		r.excludedAddresses = append(r.excludedAddresses, address)
	}
	r.failedAddresses, r.lastFailedAttemptTime = append(r.failedAddresses, address), now
}

// listExcludedAddresses returns nil after exclusionTimeout, because an excluded host may have recovered.
func (c *Coordinator) listExcludedAddresses(inv *invocation) []string {
	nextAttempt := countLimitedAttempts(inv.record)
	if inv.run.mayHaveRun {
		nextAttempt++
	}
	if nextAttempt+reservedAttemptCount <= c.config.MaxAttempts && c.env.Now().Sub(inv.run.lastFailedAttemptTime) >= exclusionTimeout {
		return nil
	}
	return inv.run.excludedAddresses
}

// leaveAssignment starts the search for another slot.
func (c *Coordinator) leaveAssignment(inv *invocation) {
	record := inv.record
	c.setState(inv, stateMoving)
	inv.run.avoidEpoch = cmp.Or(record.Slot.GetHostEpoch(), inv.run.avoidEpoch)
	if record.Assignment <= immediateMoveCount {
		c.findSlot(inv)
		return
	}
	c.env.StartTimer(computeBackoff(int(record.Assignment-immediateMoveCount), maxMoveDelay), func() {
		if inv.record == record {
			c.findSlot(inv)
		}
	})
}

// findSlot places an accepted invocation, then moves it there or queues it. It reuses a placement
// that admission stopped waiting for.
func (c *Coordinator) findSlot(inv *invocation) {
	record, startTime, turn := inv.record, c.env.Now(), inv.run.rerunTurn
	done := func(call *placement) {
		switch {
		case inv.record != record:
			c.cancelReservation(call)
		case call.response.GetCredit() == nil:
			// The avoided host may be the only one with room.
			inv.run.avoidEpoch = 0
			if inv.run.isRejectedEvent {
				c.schedulePoll(&c.eventSlotPolls, record.Function, minPlacementInterval-c.env.Now().Sub(startTime), func() {
					if inv.isInState(stateMoving, record) {
						c.findSlot(inv)
					}
				})
			} else if inv.state == stateStarting && isWaitingRetry(record) {
				c.postponeRetry(inv, startTime)
			} else if inv.state == stateStarting && inv.hasPermit && len(record.Version.GetConfig().GetAllowInvoke()) > 0 {
				c.yieldPermit(inv) // The callers that fill the slots may wait for a deeper call of this function.
			} else {
				c.enqueueForSlot(inv, call.response != nil)
			}
			c.endRerunTurn(turn)
		default:
			c.confirmCaller(inv, call, func() {
				turn.awaitCommit()
				c.env.Propose(c.buildMove(inv, call.getSlot(), inv.run.mayHaveRun), func(outcome ledger.Outcome) {
					c.cancelUnusedSlot(call, outcome)
					c.observeOutcome(inv, outcome)
					c.endRerunTurn(turn)
				})
			})
			if !isWaitingRetry(record) && !inv.run.isRejectedEvent {
				c.expandProbes(record)
			}
		}
	}
	if inv.placement != nil {
		inv.awaitPlacement(done)
		return
	}
	request := &wire.PlaceRequest{Version: record.Version, Accepted: true, CallDepth: record.CallDepth, ExcludedAddresses: c.listExcludedAddresses(inv)}
	if isWaitingRetry(record) {
		request.Accepted, request.CallDepth, request.BacklogPosition = false, 0, &wire.BacklogPosition{Class: backlogEvent, DueUnixNs: record.RetryUnixNs}
	} else if inv.run.isRejectedEvent {
		request.Accepted, request.CallDepth, request.BacklogPosition = false, 0, record.BacklogPosition
	}
	if inv.run.avoidEpoch != 0 {
		request.AvoidEpochs = []uint64{inv.run.avoidEpoch}
	}
	c.startPlacement(inv, request, done)
}

// Complete handles a host's report about a run, and calls done when the host may forget the run.
func (c *Coordinator) Complete(request *wire.CompleteRequest, done func()) {
	inv := c.invocations[ledger.GetRunKey(request.Run)]
	if inv == nil || !isCurrentRun(inv.record, request) {
		// Under a deposed leader the run may be current, and the host would drop its only result.
		c.env.ConfirmLeader(func() {
			c.metrics.supersededReports.Inc()
			done()
		})
		return
	}
	command := c.buildRetry(inv.record, request)
	switch {
	case command != nil:
		c.metrics.reruns.WithLabelValues("async_retry").Inc()
	case request.Result != nil:
		c.noteResultSize(inv.key.Function, len(request.Result.Body))
		command = c.buildComplete(inv.record, request.Result)
	case request.IsHostFault:
		c.noteFailure(inv, "host_fault")
		command = c.buildMove(inv, nil, false)
	case request.HasWaitedForOrigin:
		c.noteFailure(inv, "platform_error")
		command = c.buildMove(inv, nil, true)
		command.GetMove().IsAttemptExempt = true
	case request.IsProvisional && len(request.AwaitedCalls) == 0:
		c.noteFailure(inv, "platform_error")
		inv.run.recordFailedAttempt(inv.record.Slot.Address, c.env.Now())
		command = c.buildMove(inv, nil, true)
		move := command.GetMove()
		move.IsAttemptExempt, move.IsProvisional = true, c.env.GetClusterVersion() >= clusterversion.V8
		if !move.IsProvisional && !slices.Contains(inv.run.provisionalAssignments, inv.record.Assignment) {
			inv.run.provisionalAssignments = append(inv.run.provisionalAssignments, inv.record.Assignment)
		}
	// The last attempt may be suspended too, because a wait returns it.
	case c.hasExhaustedAttempts(inv.record) && (len(request.AwaitedCalls) == 0 || countLimitedAttempts(inv.record) > c.config.MaxAttempts):
		command = c.buildFinalError(inv.record, api.ErrorAttemptsExhausted, describeExhaustion(inv.record, request.PlatformError))
	default:
		// The host forgets the run after done, so the failure must commit before a slot is found.
		c.noteFailure(inv, "platform_error")
		if len(request.AwaitedCalls) == 0 { // A wait for a callee is no evidence against the host.
			inv.run.recordFailedAttempt(inv.record.Slot.Address, c.env.Now())
		}
		command = c.buildMove(inv, nil, true)
	}
	if move := command.GetMove(); move != nil && len(request.AwaitedCalls) > 0 {
		c.metrics.suspensions.Inc()
		move.AwaitedCalls, inv.run.isFirstPoll = request.AwaitedCalls, true
	}
	c.env.Propose(command, func(outcome ledger.Outcome) {
		c.observeOutcome(inv, outcome)
		done()
	})
}

// isCurrentRun compares the reservation too, because the assignments of an ID start at 1 again once it has expired.
func isCurrentRun(record *wire.LedgerRecord, request *wire.CompleteRequest) bool {
	slot := record.GetSlot()
	return slot != nil && record.Assignment == request.Run.Assignment && slot.HostEpoch == request.HostEpoch && slot.ReservationId == request.ReservationId
}

func (c *Coordinator) buildRunID(record *wire.LedgerRecord) *wire.RunID {
	return &wire.RunID{Shard: c.config.Shard, Function: record.Function, InvocationId: record.InvocationId, Assignment: record.Assignment}
}

func (c *Coordinator) buildMove(inv *invocation, slot *wire.LedgerSlot, isRerun bool) *wire.LedgerCommand {
	move := &wire.LedgerCommand_Move{Run: c.buildRunID(inv.record), Slot: slot, Rerun: isRerun, StartedUnixNs: inv.run.startedUnixNs}
	move.IsAttemptExempt = inv.record.IsAttemptRefundable && !inv.run.isFirstPoll
	return &wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}}
}

func describeExhaustion(record *wire.LedgerRecord, cause string) string {
	return fmt.Sprintf("the platform failed in each of %d attempts; the last failure was: %s", record.Attempt, cause)
}

// endInvocation saves an error for an accepted invocation, in any state in which no run of it is alive.
func (c *Coordinator) endInvocation(inv *invocation, errorType, message string) {
	c.setState(inv, stateEnding)
	if inv.rank != nil {
		c.leaveQueue(inv)
	}
	c.env.Propose(c.buildFinalError(inv.record, errorType, message), func(outcome ledger.Outcome) { c.observeOutcome(inv, outcome) })
}

// buildFinalError saves an error object in Lambda's format as the result.
func (c *Coordinator) buildFinalError(record *wire.LedgerRecord, errorType, message string) *wire.LedgerCommand {
	return c.buildComplete(record, ledger.BuildErrorResult(record, errorType, message))
}

func (c *Coordinator) buildComplete(record *wire.LedgerRecord, result *wire.Result) *wire.LedgerCommand {
	complete := &wire.LedgerCommand_Complete{Run: c.buildRunID(record), Result: result}
	if c.env.GetClusterVersion() >= clusterversion.V8 {
		if complete.ArrivalUnixNs = record.ArrivalUnixNs; ledger.IsFailure(result) {
			complete.FailureUnixNs = c.env.GetClusterTime().UnixNano()
		}
	}
	return &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: complete}}
}

// computeBackoff returns minRetryDelay doubled exponent times, up to limit.
func computeBackoff(exponent int, limit time.Duration) time.Duration {
	return min(minRetryDelay<<min(exponent, 16), limit)
}
