package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// Each shard asks for the first few invocations of its backlog, one request each. They wait here, where the shards' orders merge.
const (
	// Queued events leave one slot in queuedEventDivisor free, so that an arrival need not wait for one of them to end.
	queuedEventDivisor = 8
	// queuedEventCPUFactor stops them at half of a host's CPU limit.
	queuedEventCPUFactor = 0.5
)

// backlogQueue holds the waiting requests of one function and class, by due time.
type backlogQueue struct {
	function *function
	class    wire.BacklogClass
	requests []queuedRequest
}

func isQueuedEvent(request *wire.CreditRequest) bool {
	return request.BacklogPosition.GetClass() == wire.BacklogClass_BACKLOG_CLASS_EVENT
}

func (c *Cell) requestForBacklog(request *wire.CreditRequest, reply func(*wire.CreditGrant), now time.Time) {
	f, position := c.shares.getFunction(request.Version.Function), request.BacklogPosition
	index := slices.IndexFunc(c.backlogs, func(queue *backlogQueue) bool { return queue.function == f && queue.class == position.Class })
	if index < 0 {
		index, c.backlogs = len(c.backlogs), append(c.backlogs, &backlogQueue{function: f, class: position.Class})
	}
	queue, isAnswered := c.backlogs[index], false
	precedingCount, _ := slices.BinarySearchFunc(queue.requests, position.DueUnixNs, func(q queuedRequest, dueUnixNs int64) int {
		return cmp.Compare(q.request.BacklogPosition.DueUnixNs, dueUnixNs)
	})
	timeout := QueueTimeout
	if request.RestoreRole != wire.RestoreRole_RESTORE_ROLE_UNRESTRICTED { // OtherSandboxCount would become stale.
		timeout = sandboxWaitTimeout
	}
	queue.requests = slices.Insert(queue.requests, precedingCount, queuedRequest{request, func(answer *wire.CreditGrant) {
		isAnswered = true
		reply(answer)
	}, now.Add(timeout)})
	// The other queues have been served since the last change of the capacity.
	if c.grantToBacklogs([]*backlogQueue{queue}, now); len(queue.requests) == 0 {
		c.backlogs = slices.Delete(c.backlogs, index, index+1)
	}
	if !isAnswered {
		c.noteWaitingRequest(request, now)
		reply(&wire.CreditGrant{RequestId: request.Id, IsQueued: true})
	}
}

// noteWaitingRequest makes mayOvertake true while request waits, and for as long again, in which its shard or the next in order asks anew.
func (c *Cell) noteWaitingRequest(request *wire.CreditRequest, now time.Time) {
	if !isQueuedEvent(request) {
		c.waitingUntil[request.Version.Function], c.isChanged = now.Add(2*QueueTimeout), true
		c.waitingFunctions.setCount(request.Version.Function, 1)
	}
}

func (c *Cell) expireWaitingFunctions(now time.Time) {
	for function, until := range c.waitingUntil {
		if !now.Before(until) {
			delete(c.waitingUntil, function)
			c.waitingFunctions.setCount(function, 0)
			c.isChanged = true
		}
	}
}

// mayOvertake is true for an arrival that must join the backlog, which orders the shards' requests. A request waits in one cell,
// and an arrival of another shard would take a slot that any other cell frees.
func (f *Fleet) mayOvertake(request *wire.PlaceRequest) bool {
	return request.Version.GetConfig().GetQueueTimeoutMs() > 0 && request.BacklogPosition == nil && getPriority(request) == wire.Priority_PRIORITY_ARRIVAL &&
		slices.ContainsFunc(f.routes, func(cell *cellEstimate) bool { return cell.waitingFunctions.counts[request.Version.Function] > 0 })
}

// compareBacklogs puts waiting requests before events, and then the function that has fewest slots first.
func compareBacklogs(a, b *backlogQueue) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.function.busyCount, b.function.busyCount),
		cmp.Compare(a.requests[0].request.BacklogPosition.DueUnixNs, b.requests[0].request.BacklogPosition.DueUnixNs))
}

// grantToBacklogs gives each free slot to the first of the queues that can use it. It modifies open, which must be sorted.
func (c *Cell) grantToBacklogs(open []*backlogQueue, now time.Time) {
	for len(open) > 0 && c.total.freeSlots > 0 {
		next, first := open[0], open[0].requests[0]
		open = open[1:]
		answer := c.grantCredits(first.request, now)
		if len(answer.Credits) == 0 {
			continue
		}
		next.requests = next.requests[1:]
		if first.reply(answer); len(next.requests) > 0 {
			index, _ := slices.BinarySearchFunc(open, next, compareBacklogs)
			open = slices.Insert(open, index, next)
		}
	}
}

func (c *Cell) serveBacklogs(now time.Time) {
	if c.total.freeSlots > 0 {
		slices.SortFunc(c.backlogs, compareBacklogs)
		c.grantToBacklogs(slices.Clone(c.backlogs), now)
	}
	c.backlogs = slices.DeleteFunc(c.backlogs, func(queue *backlogQueue) bool {
		queue.requests = slices.DeleteFunc(queue.requests, func(q queuedRequest) bool {
			isExpired := !now.Before(q.expiresAt)
			if isExpired {
				q.reply(&wire.CreditGrant{RequestId: q.request.Id, RefusalReason: ReasonNoSlot})
			}
			return isExpired
		})
		return len(queue.requests) == 0
	})
}

// noteRefusal stops queued events for a moment if they may have caused answer.
func (c *Cell) noteRefusal(answer *wire.CreditGrant, now time.Time) {
	if reason := answer.RefusalReason; reason == ReasonNoSlot || reason == ReasonFairShare || reason == ReasonNoCPU {
		c.refusedAt = now
	}
}

// leavesRoomForArrivals is true for any request but that of a queued event. A function may always use its reservation.
func (g *grant) leavesRoomForArrivals() bool {
	if !isQueuedEvent(g.request) || g.function.busyCount < g.function.reservedCount {
		return true
	}
	free := g.getTotalCapacity()
	keptCount := (free.slots + queuedEventDivisor - 1) / queuedEventDivisor
	hasRoom := g.now.Sub(g.refusedAt) >= QueueTimeout && free.freeSlots-g.shares.unusedSlots > keptCount &&
		free.freeBytes-g.bytes >= int64(g.function.busyCount)*g.bytes/(queuedEventDivisor-1)
	return hasRoom || g.function.busyCount == 0 && g.takeExemption(max(1, keptCount/2))
}

// isExemptFromCPULimit is false for any request but that of a queued event. The runs with an exemption are at most one for
// each core, so that they and the other events stay below the least limit of arrivals.
func (g *grant) isExemptFromCPULimit() bool {
	if charge := &g.cpuCharge; charge.isExempt == nil {
		f := g.function
		charge.isExempt = new(isQueuedEvent(g.request) && (f.busyCount < f.reservedCount || f.busyCount == 0 && g.takeExemption(charge.coreCount)))
	}
	return *g.cpuCharge.isExempt
}

// takeExemption lets a function without a slot have one although arrivals lack room, so that its events do not expire in a long
// overload. Only maxCount functions have one at a time, or enough of them would fill the cell.
func (g *grant) takeExemption(maxCount int) bool {
	g.exemptFunctions = slices.DeleteFunc(g.exemptFunctions, func(f *function) bool { return f.busyCount != 1 })
	if len(g.exemptFunctions) >= maxCount {
		return false
	}
	g.exemptFunctions = append(g.exemptFunctions, g.function)
	return true
}
