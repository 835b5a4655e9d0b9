package coordinator

import (
	"bytes"
	"slices"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

var (
	stateUnknownFunction   = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION}
	stateUnknownInvocation = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	stateEventMismatch     = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH}
)

// Caller is one request about an invocation.
type Caller struct {
	Key ledger.Key
	// EventHash is the hash of a submitted event, and nil for a read.
	EventHash []byte
	// Wait asks for the result to follow an answer of ACCEPTED.
	Wait bool
	// Reply receives at most two states, which it must not modify. It must not block.
	Reply func(*wire.InvocationState)

	// isConfirmed is set once the leader has been confirmed after the request arrived.
	isDone, isConfirmed bool
	// index is the caller's position among the callers of its invocation, if it is one of them.
	index int
}

// IsFinal reports whether no reply follows state.
func (caller *Caller) IsFinal(state *wire.InvocationState) bool {
	return !caller.Wait || state.Status != wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
}

func (caller *Caller) replyState(state *wire.InvocationState) {
	if !caller.isDone {
		caller.isDone = caller.IsFinal(state)
		caller.Reply(state)
	}
}

// replyConfirmed sends a final state. A deposed leader's may be that of an earlier use of the ID.
func (c *Coordinator) replyConfirmed(caller *Caller, state *wire.InvocationState) {
	if caller.isConfirmed {
		caller.replyState(state)
	} else {
		c.env.ConfirmLeader(func() { caller.replyState(state) })
	}
}

// DescribeResult returns the answer for a finished invocation, or for none if result is nil.
func (caller *Caller) DescribeResult(result *wire.LedgerResult) *wire.InvocationState {
	switch {
	case result == nil:
		return stateUnknownInvocation
	case caller.isMismatch(result.EventHash):
		return stateEventMismatch
	default:
		return result.State
	}
}

func (caller *Caller) isMismatch(eventHash []byte) bool {
	return caller.EventHash != nil && !bytes.Equal(caller.EventHash, eventHash)
}

// Get answers a read. A read of an ID under admission waits for the decision.
func (c *Coordinator) Get(caller *Caller) {
	if inv := c.findInvocation(caller.Key); inv != nil {
		c.attachCaller(inv, caller)
		return
	}
	c.env.FindResult(caller.Key, func(result *wire.LedgerResult) { c.replyConfirmed(caller, caller.DescribeResult(result)) })
}

// Detach stops the replies to a caller. An invocation whose lookup ends without a caller is
// dropped; any other goes on.
func (c *Coordinator) Detach(caller *Caller) {
	caller.isDone = true
	// One ID can have 100,000 callers that leave at once, so this must not search.
	if inv := c.invocations[caller.Key]; inv != nil && caller.index < len(inv.callers) && inv.callers[caller.index] == caller {
		last := inv.callers[len(inv.callers)-1]
		inv.callers[caller.index], last.index = last, caller.index
		inv.callers = slices.Delete(inv.callers, len(inv.callers)-1, len(inv.callers))
		c.unloadIfIdle(inv)
	}
}

func (inv *invocation) addCaller(caller *Caller) {
	caller.index, inv.callers = len(inv.callers), append(inv.callers, caller)
}

// attachCaller adds a request for an ID that is already in the invocation table.
func (c *Coordinator) attachCaller(inv *invocation, caller *Caller) {
	record := inv.record
	if record != nil && caller.isMismatch(record.EventHash) {
		c.replyConfirmed(caller, stateEventMismatch)
		c.unloadIfIdle(inv)
		return
	}
	inv.addCaller(caller)
	if record == nil {
		return
	}
	c.metrics.attachments.Inc()
	// A deposed leader must not report as unfinished what its successor has completed.
	c.env.ConfirmLeader(func() {
		caller.isConfirmed = true
		c.replyUnfinished(inv, caller)
	})
}

// replyUnfinished does nothing if the result has committed, because the callback of its proposal answers the caller.
func (c *Coordinator) replyUnfinished(inv *invocation, caller *Caller) {
	if c.isUnfinished(inv) {
		state := ledger.DescribeRecord(inv.record)
		state.HostAddress = inv.record.Slot.GetAddress()
		if caller.replyState(state); caller.isDone {
			c.Detach(caller)
		}
	} else if inv.state == stateDemoting {
		c.env.StartTimer(minRetryDelay, func() { c.replyUnfinished(inv, caller) })
	}
}

// announceAcceptance answers the callers that waited for the decision. The commit has confirmed the
// leader only for the submitter, whose request preceded the proposal.
func (c *Coordinator) announceAcceptance(inv *invocation, submitter *Caller) {
	callers := inv.callers
	inv.callers = nil
	inv.pinCount++
	defer func() { inv.pinCount-- }()
	for _, caller := range callers {
		if caller != submitter || caller.isMismatch(inv.record.EventHash) {
			c.attachCaller(inv, caller)
			continue
		}
		caller.isConfirmed = true
		caller.replyState(ledger.DescribeRecord(inv.record))
		if !caller.isDone {
			inv.addCaller(caller)
		}
	}
}

// announceRefusal forgets an invocation that has no record and no proposal in flight.
func (c *Coordinator) announceRefusal(inv *invocation, state *wire.InvocationState) {
	submitter, isIDNew := inv.admission.submitter, inv.admission.isIDNew
	callers := c.removeInvocation(inv)
	if isIDNew && state != stateUnknownFunction && len(callers) == 1 && callers[0] == submitter {
		// While this call waits, no other leader can have heard of the ID. It may have heard of a deploy.
		submitter.replyState(state)
		return
	}
	c.env.ConfirmLeader(func() {
		for _, caller := range callers {
			if caller.EventHash == nil {
				caller.replyState(stateUnknownInvocation)
			} else {
				caller.replyState(state)
			}
		}
	})
}
