package coordinator

import (
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// An event that a host rejects before its first run may have to wait for hours. It returns to the backlog, so that a cancellation,
// a deploy and the queue's age limit apply to it as to any other event that has not started.

// demoteEvent requires cluster version 8.
func (c *Coordinator) demoteEvent(inv *invocation) {
	c.setState(inv, stateDemoting)
	inv.run.avoidEpoch = inv.record.Slot.HostEpoch
	demote := &wire.LedgerCommand_Demote{Run: c.buildRunID(inv.record)}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Demote_{Demote: demote}}, func(outcome ledger.Outcome) { c.observeOutcome(inv, outcome) })
}

// finishDemotion takes an invocation whose record is in the backlog again.
func (c *Coordinator) finishDemotion(inv *invocation) {
	inv.pinCount++ // It keeps its avoidEpoch if it is selected at once.
	c.setState(inv, stateInBacklog)
	c.leaveQueue(inv)
	c.addToBacklog(inv.record)
	inv.pinCount--
	c.unloadIfIdle(inv)
}

// startSelected continues a newly selected record. One that hosts keep rejecting backs off as a repeated move does.
func (c *Coordinator) startSelected(inv *invocation) {
	record := inv.record
	if record.DemotionCount > immediateMoveCount {
		c.env.StartTimer(computeBackoff(int(record.DemotionCount-immediateMoveCount), maxMoveDelay), func() { c.resumeSelected(inv, record) })
	} else {
		c.requestSelectedPermit(inv)
	}
}
