package coordinator

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	defaultDecisionTimeout = 50 * time.Millisecond
	// A refusal that no scheduler has estimated asks for a retry after one to two times this delay.
	baseRetryAfterMs = 100
	// spaceRetryAfterMs is longer, because space returns only when results expire.
	spaceRetryAfterMs = 1000
)

// refusalCause is a metric label and the default reason that the caller sees.
type refusalCause struct{ label, reason string }

var (
	causeOverload    = refusalCause{"overload", "the function exceeds its share of what the store can commit in time"}
	causeGateway     = refusalCause{"gateway", "the gateway is overloaded"}
	causeSpace       = refusalCause{"space", "a store has no room for more results"}
	causeConcurrency = refusalCause{"max_concurrency", "the function has reached its max concurrency"}
	causePermitQueue = refusalCause{"overload", "more invocations of the function arrive at once than the store can count against its max concurrency"}
	causeBacklog     = refusalCause{"backlog", "accepted invocations of the function are waiting for slots"}
	causeQueue       = refusalCause{"queue", "the function's queue is full"}
	causeCapacity    = refusalCause{"capacity", "no host has a free slot"}
	causeEvent       = refusalCause{"event", "the offered event did not arrive in time"}
	causeScheduler   = refusalCause{"scheduler", "no scheduler answered in time"}
)

type admissionStage int

const (
	stageLookup admissionStage = iota
	stagePermit
	stagePlacement
	stageEvent
	stageProposal
)

// admission is the state of an invocation between its first request and the decision.
type admission struct {
	stage          admissionStage
	submitter      *Caller
	callerKind     wire.CallerKind
	continuesChain bool
	// draft is the record to propose.
	draft *wire.LedgerRecord
	// version is the function's version at admission. The ledger may choose a later one.
	version *wire.Version
	// maxConcurrency is the cap under which the invocation gets its permit; zero without a cap.
	maxConcurrency uint32
	// backlogPosition is set if the invocation goes to the backlog.
	backlogPosition *wire.BacklogPosition
	// isIDNew and isLookupOnly come from wire.SubmitRequest.
	isIDNew, isLookupOnly bool
	// lacksClusterTime is set if the draft's arrival is by an unconfirmed clock, so that it cannot serve as a due time.
	lacksClusterTime bool
	// eventBytes is the size of the event, offered or sent.
	eventBytes int
	// releaseBytes is set while the invocation holds a part of the store's byte budget.
	releaseBytes func(isCommitted bool)
	// isOffer is set while the event is missing, and heldSlot while a slot waits for it.
	isOffer         bool
	heldSlot        *placement
	decisionTimeout time.Duration
	stopTimer       func() bool
}

func (inv *invocation) isAtStage(stage admissionStage) bool {
	return inv.admission != nil && inv.admission.stage == stage
}

func (inv *invocation) endAdmission() {
	if inv.admission == nil {
		return
	}
	if inv.admission.stopTimer != nil {
		inv.admission.stopTimer()
	}
	inv.admission.endReservation()
	inv.admission = nil
}

// Submit decides a request. The coordinator keeps request.Event but not request.
func (c *Coordinator) Submit(request *wire.SubmitRequest, caller *Caller) {
	if inv := c.findInvocation(caller.Key); inv != nil {
		if inv.isAtStage(stageEvent) && request.OfferedEventHash == nil && !request.IsLookupOnly && !caller.isMismatch(inv.admission.draft.EventHash) {
			c.completeOffer(inv, request, caller)
		} else {
			c.attachCaller(inv, caller)
		}
		return
	}
	if request.LacksClusterTime && c.env.HasClusterTime() {
		request.ArrivalUnixNs, request.LacksClusterTime = c.env.GetClusterTime().UnixNano(), false
	}
	inv := &invocation{key: caller.Key, state: stateAdmitting, isNested: request.CallDepth > 0, callers: []*Caller{caller}, event: request.Event}
	inv.admission = &admission{
		submitter:        caller,
		callerKind:       request.CallerKind,
		continuesChain:   request.CallContext != nil,
		isIDNew:          request.IsIdNew,
		isLookupOnly:     request.IsLookupOnly,
		lacksClusterTime: request.LacksClusterTime,
		eventBytes:       max(len(request.Event), int(request.OfferedEventBytes)),
		decisionTimeout:  cmp.Or(time.Duration(request.DecisionTimeoutUs)*time.Microsecond, defaultDecisionTimeout),
		isOffer:          request.OfferedEventHash != nil,
		draft:            c.buildDraft(request, caller),
		backlogPosition:  getBacklogPosition(request),
	}
	c.invocations[inv.key] = inv
	c.env.FindResult(inv.key, func(result *wire.LedgerResult) {
		if result != nil {
			c.metrics.attachments.Inc()
			c.finishInvocation(inv, result)
			return
		}
		c.admitInvocation(inv)
	})
}

func (c *Coordinator) buildDraft(request *wire.SubmitRequest, caller *Caller) *wire.LedgerRecord {
	callContext := request.CallContext
	if callContext == nil && request.CallDepth == 0 {
		callContext = &wire.CallContext{Nonce: uint64(request.ArrivalUnixNs)}
	}
	return &wire.LedgerRecord{
		Function:      request.Function,
		InvocationId:  request.InvocationId,
		EventHash:     caller.EventHash,
		EventBytes:    uint32(len(request.Event)),
		ClientContext: request.ClientContext,
		TraceId:       request.TraceId,
		ArrivalUnixNs: request.ArrivalUnixNs,
		IsAsync:       request.IsAsync,
		CallDepth:     request.CallDepth,
		CallContext:   callContext,
		Qualifier:     request.Qualifier,
		IsAnonymous:   request.CallerKind == wire.CallerKind_CALLER_KIND_ANONYMOUS_URL,
	}
}

// admitInvocation decides a new ID. The checks that need no other node come first.
func (c *Coordinator) admitInvocation(inv *invocation) {
	state := inv.admission
	state.version = c.config.Ledger.SelectVersion(state.draft, state.callerKind)
	switch shortage, backlogged := c.reserveSpace(inv), c.findLongQueue(inv.key.Function); {
	case len(inv.callers) == 0:
		c.abandonInvocation(inv)
	case state.version == nil:
		c.announceRefusal(inv, stateUnknownFunction)
	case shortage != "":
		c.refuseInvocation(inv, causeSpace, &wire.PlaceResponse{RefusalReason: shortage, RetryAfterMs: c.drawRetryAfterMs(spaceRetryAfterMs)})
	case state.isLookupOnly:
		c.refuseInvocation(inv, causeGateway, nil)
	case c.mustWaitInBacklog(inv):
		c.admitToBacklog(inv)
	case !inv.isNested && c.config.Ledger.IsPaused(inv.key.Function):
		c.refuseInvocation(inv, causePaused, &wire.PlaceResponse{RetryAfterMs: c.drawRetryAfterMs(spaceRetryAfterMs)})
	case !inv.isNested && c.isWaitingForCapacity(state.version): // A waiting rerun may need this caller to end.
		c.refuseInvocation(inv, causeBacklog, nil)
	case !inv.isNested && backlogged != "":
		c.refuseInvocation(inv, causeQueue, &wire.PlaceResponse{RefusalReason: "many accepted invocations of function " + backlogged + " are queued or wait for their calls"})
	case inv.isNested && c.getDepthLength(inv.key.Function, state.draft.CallDepth) >= c.maxQueueLength:
		c.refuseInvocation(inv, causeQueue, nil)
	case !c.reserveBytes(inv):
		c.refuseInvocation(inv, causeOverload, nil)
	default:
		c.startAdmissionTimer(inv)
		if state.version.GetConfig().GetMaxConcurrency() == 0 {
			c.placeArrival(inv)
		} else {
			c.requestPermit(inv)
		}
	}
}

// abandonInvocation drops an admission whose gateway has already answered 503. A store that is this far behind only catches up by starting less.
func (c *Coordinator) abandonInvocation(inv *invocation) {
	c.metrics.abandonments.Inc()
	c.removeInvocation(inv)
}

// reserveSpace returns why the stores have no room for the result of inv, or "".
func (c *Coordinator) reserveSpace(inv *invocation) string {
	use := SpaceForArrival
	if inv.isNested {
		use = getCallSpaceUse(inv.admission.backlogPosition != nil)
	}
	shortage := c.env.GetSpaceShortage(inv.key.Function, use)
	if shortage != "" || !inv.admission.draft.IsAnonymous || inv.admission.isLookupOnly {
		return shortage
	}
	c.setAnonymousBytes(inv, inv.admission.eventBytes)
	_, waitingBytes := c.config.Ledger.MeasureBacklog(inv.key.Function, backlogRequest)
	return c.env.GetAnonymousShortage(inv.key.Function, c.anonymousBytes[inv.key.Function]+int(waitingBytes))
}

func getCallSpaceUse(isQueued bool) SpaceUse {
	if isQueued {
		return SpaceForQueuedCall
	}
	return SpaceForCall
}

func (c *Coordinator) setAnonymousBytes(inv *invocation, byteCount int) {
	if inv.anonymousBytes == byteCount {
		return
	}
	if c.anonymousBytes[inv.key.Function] += byteCount - inv.anonymousBytes; c.anonymousBytes[inv.key.Function] == 0 {
		delete(c.anonymousBytes, inv.key.Function)
	}
	inv.anonymousBytes = byteCount
}

func (c *Coordinator) reserveBytes(inv *invocation) bool {
	state := inv.admission
	state.releaseBytes = c.env.ReserveBytes(inv.key.Function, state.eventBytes, inv.isNested)
	return state.releaseBytes != nil
}

// endReservation releases the bytes of reserveBytes, if there are any.
func (state *admission) endReservation() {
	if state.releaseBytes != nil {
		state.releaseBytes(state.stage == stageProposal)
		state.releaseBytes = nil
	}
}

func (c *Coordinator) placeArrival(inv *invocation) {
	inv.admission.stage = stagePlacement
	c.startPlacement(inv, &wire.PlaceRequest{Version: inv.admission.version, CallDepth: inv.admission.draft.CallDepth}, func(call *placement) {
		switch isRefused := call.getSlot() == nil && !inv.isNested; {
		case isRefused && call.response == nil:
			c.refuseInvocation(inv, causeScheduler, nil)
		case isRefused:
			c.refuseInvocation(inv, causeCapacity, call.response)
		default:
			c.acceptInvocation(inv, call)
		}
	})
}

// acceptInvocation takes a call that may be nil or a refusal.
func (c *Coordinator) acceptInvocation(inv *invocation, call *placement) {
	if inv.admission.isOffer {
		c.requestEvent(inv, call)
	} else {
		c.proposeAcceptance(inv, call)
	}
}

// proposeAcceptance commits the record, with the slot of call if it has one.
func (c *Coordinator) proposeAcceptance(inv *invocation, call *placement) {
	state := inv.admission
	state.stage = stageProposal
	state.stopTimer()
	if state.backlogPosition != nil {
		c.proposeEnqueue(inv, "", func() {})
		return
	}
	if state.draft.Slot = call.getSlot(); state.draft.Slot == nil {
		c.setUnplaced(inv, !inv.isNested)
		c.metrics.unplacedAcceptances.Inc()
	}
	accept := &wire.LedgerCommand_Accept{Record: state.draft, Event: inv.event, MaxConcurrency: state.maxConcurrency, CallerKind: state.callerKind, ContinuesChain: state.continuesChain}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: accept}}, func(outcome ledger.Outcome) {
		state.endReservation()
		c.cancelUnusedSlot(call, outcome)
		if outcome.Record != nil {
			c.acceptedCount++
			c.metrics.acceptances.Inc()
			inv.endAdmission()
			inv.run.isStartUnobserved = true
			c.startAssignment(inv, outcome.Record)
			c.announceAcceptance(inv, state.submitter)
			return
		}
		c.abandonPlacement(inv)
		if outcome.Result != nil {
			c.finishInvocation(inv, outcome.Result)
			return
		}
		// The function was deleted, or paused, or its cap or URL changed, between admission and the commit.
		c.setUnplaced(inv, false)
		c.leaveQueue(inv)
		state.maxConcurrency = 0
		c.admitInvocation(inv)
	})
}

// refuseInvocation prefers the reason and delay in the scheduler's response, which may be nil.
func (c *Coordinator) refuseInvocation(inv *invocation, cause refusalCause, response *wire.PlaceResponse) {
	if cause.isLackOfCapacity() && c.mayWaitInBacklog(inv) {
		c.admitToBacklog(inv)
		return
	}
	c.refusedCount++
	c.metrics.refusals.WithLabelValues(cause.label).Inc()
	c.announceRefusal(inv, &wire.InvocationState{
		Status:        wire.InvocationStatus_INVOCATION_STATUS_REFUSED,
		RefusalReason: cmp.Or(response.GetRefusalReason(), cause.reason),
		RetryAfterMs:  cmp.Or(response.GetRetryAfterMs(), c.drawRetryAfterMs(baseRetryAfterMs)),
	})
}

func (c *Coordinator) drawRetryAfterMs(minimumMs uint64) uint32 {
	return uint32(minimumMs + c.env.DrawRandom()%minimumMs)
}
