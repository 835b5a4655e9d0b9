package coordinator

import (
	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// EndWithLostEvent saves an error for the invocation of a release whose host has asked for an event that no replica has.
// No attempt can start, so the invocation would keep its permit and stop a serial queue for ever.
func (c *Coordinator) EndWithLostEvent(release *wire.ReleaseRequest, lost kv.Payload) {
	inv := c.invocations[ledger.GetRunKey(release.Run)]
	if !c.IsCurrentRun(release.HostEpoch, release) || inv.state != stateRunning || inv.record.EventPayload.GetPayload() != lost {
		return
	}
	c.env.CancelRun(inv.record.Slot, release.Run)
	c.endInvocation(inv, api.ErrorAttemptsExhausted, "no further attempt can start, because every replica has lost the file of the event")
}
