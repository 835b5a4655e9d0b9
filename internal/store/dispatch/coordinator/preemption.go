package coordinator

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// An event takes a permit before it asks for a slot, and a scheduler may keep that request waiting. It goes behind
// synchronous requests, as does a retry once it has been refused a slot. So an arrival takes the permit of one that has had no answer for minProbeDelay.

// notePreemptible follows the start of inv's placement.
func (c *Coordinator) notePreemptible(inv *invocation, request *wire.PlaceRequest) {
	if !inv.hasPermit || !inv.yieldsPermit || request.BacklogPosition.GetClass() != backlogEvent || inv.state != stateSelected && inv.state != stateStarting || inv.run.isRejectedEvent {
		return
	}
	queue, call := c.getQueue(inv.key.Function), inv.placement
	queue.preemptible = append(slices.DeleteFunc(queue.preemptible, preemptiblePlacement.hasEnded), preemptiblePlacement{inv, call, c.env.Now()})
}

type preemptiblePlacement struct {
	inv       *invocation
	call      *placement
	startTime time.Time
}

func (p preemptiblePlacement) hasEnded() bool { return p.inv.placement != p.call || !p.inv.hasPermit }

// hasPreemptibleEvent reports whether preemptEvent may be called.
func (c *Coordinator) hasPreemptibleEvent(queue *functionQueue) bool {
	queue.preemptible = slices.DeleteFunc(queue.preemptible, preemptiblePlacement.hasEnded)
	return len(queue.preemptible) > 0 && c.env.Now().Sub(queue.preemptible[0].startTime) >= minProbeDelay
}

// preemptEvent ends the oldest such placement as a refusal would, which returns its permit.
func (c *Coordinator) preemptEvent(queue *functionQueue) {
	oldest := queue.preemptible[0]
	done := oldest.call.done
	c.abandonPlacement(oldest.inv)
	done(&placement{isAnswered: true, response: &wire.PlaceResponse{}})
}
