package coordinator

import "github.com/burst-runtime/burst/internal/wire"

var stateEventNeeded = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_EVENT_NEEDED}

// requestEvent answers an offer that has passed admission, and holds its slot and permit until the
// event arrives or the decision timeout has passed again.
func (c *Coordinator) requestEvent(inv *invocation, call *placement) {
	state := inv.admission
	state.stage, state.heldSlot = stageEvent, call
	state.submitter.replyState(stateEventNeeded)
	c.Detach(state.submitter)
	state.stopTimer()
	state.stopTimer = c.env.StartTimer(state.decisionTimeout, func() {
		if inv.isAtStage(stageEvent) {
			c.cancelReservation(call)
			c.abandonPlacement(inv)
			c.refuseInvocation(inv, causeEvent, nil)
		}
	})
}

// completeOffer continues the admission with the request that has brought the offered event.
func (c *Coordinator) completeOffer(inv *invocation, request *wire.SubmitRequest, caller *Caller) {
	state := inv.admission
	state.submitter, state.draft, state.isOffer = caller, c.buildDraft(request, caller), false
	state.isIDNew = request.IsIdNew
	inv.addCaller(caller)
	inv.event = request.Event
	c.proposeAcceptance(inv, state.heldSlot)
}
