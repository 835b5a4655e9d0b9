package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file accepts invocations into the backlog, and promotion.go takes them out. An invocation of the backlog is in
// the invocation table only while it has a caller, is selected for promotion, or has a command in flight. Without the last
// of these its stored state cannot change, so a lookup needs no ordering with the log.

const (
	backlogRequest = wire.BacklogClass_BACKLOG_CLASS_REQUEST
	backlogEvent   = wire.BacklogClass_BACKLOG_CLASS_EVENT

	// A handler's Event is accepted work, so it has callQuotaFactor times the quota, which other submits cannot use up.
	callQuotaFactor = 2
)

var (
	causeQuota  = refusalCause{"queue_quota", "the function's queue has reached its --queue-quota"}
	causePaused = refusalCause{"paused", "the function is paused"}
	causeClock  = refusalCause{"clock", "the stores have not yet agreed on the time since their start"}
)

// BacklogEnvironment is the part of Environment that the backlog needs.
type BacklogEnvironment interface {
	// GetClusterTime returns the clock of arrival times and due times.
	GetClusterTime() time.Time
	// HasClusterTime is false from the store's start until other clocks have confirmed that one. Nothing becomes due or overdue meanwhile.
	HasClusterTime() bool
	// HasQuotaForEnding reports whether the error of a queued event, which keeps that event, fits the stores' quota of results.
	HasQuotaForEnding(eventBytes int) bool
	// GetClusterVersion returns the active version, which no later proposal's is below.
	GetClusterVersion() uint32
	GetShardCount() int
	// GetLossTerm returns the first term after the shard's last accepted loss, or zero.
	GetLossTerm() uint64
	// IsOwnKey reports whether an invocation belongs to this shard.
	IsOwnKey(key ledger.Key) bool
	// FindBacklogRecord returns nil unless the invocation is in the backlog.
	FindBacklogRecord(key ledger.Key) *wire.LedgerRecord
	// ListBacklogItems is ledger.ListBacklogItems on a state that is not older than the call.
	ListBacklogItems(partition ledger.Partition, after ledger.BacklogItem, maxCount int, done func([]ledger.BacklogItem))
	// ReserveEventStart returns the time after which one more queued event may be selected. isLate is set if that event risks expiry.
	ReserveEventStart(isLate bool) time.Duration
	// ReserveEventEnding returns the time after which the error of one more queued event may be proposed.
	ReserveEventEnding() time.Duration
	// ExchangeWatermarks passes nil to done if request.Shard did not answer within MaxShardWait.
	ExchangeWatermarks(request *wire.WatermarkRequest, done func(*wire.WatermarkResponse))
	// CancelRun asks a host to end an assignment. The request may be lost.
	CancelRun(slot *wire.LedgerSlot, run *wire.RunID)
}

// findInvocation returns nil unless the ID is unfinished or under admission. It loads one of the backlog into the
// table, so the caller must end with unloadIfIdle or keep the invocation in use.
func (c *Coordinator) findInvocation(key ledger.Key) *invocation {
	if inv := c.invocations[key]; inv != nil {
		return inv
	}
	record := c.env.FindBacklogRecord(key)
	if record == nil {
		return nil
	}
	inv := &invocation{key: key, state: stateInBacklog, record: record}
	c.invocations[key] = inv
	return inv
}

func (c *Coordinator) unloadIfIdle(inv *invocation) {
	if inv.state == stateInBacklog && len(inv.callers) == 0 && inv.pinCount == 0 {
		c.removeInvocation(inv)
	}
}

// isUnfinished reads the ledger, which may be ahead of the callbacks. A promotion saves the record before it leaves the backlog.
// In stateDemoting neither may be readable.
func (c *Coordinator) isUnfinished(inv *invocation) bool {
	return inv.record != nil && (ledger.IsInBacklog(inv.record) && c.env.FindBacklogRecord(inv.key) != nil || c.config.Ledger.HasRecord(inv.key))
}

// getBacklogPosition returns nil for a request that is not for the queue.
func getBacklogPosition(request *wire.SubmitRequest) *wire.BacklogPosition {
	if !request.IsQueued {
		return nil
	}
	return &wire.BacklogPosition{Class: backlogEvent, DueUnixNs: request.ArrivalUnixNs + request.DelayNs}
}

// mayWaitInBacklog reports whether an arrival that finds no capacity is queued instead of refused.
func (c *Coordinator) mayWaitInBacklog(inv *invocation) bool {
	return !inv.isNested && inv.admission.version.GetConfig().GetQueueTimeoutMs() > 0
}

// mustWaitInBacklog is true for a request for the queue, and for an arrival that might overtake waiting ones. Those of a serial
// function may be in any shard, and only the backlog keeps an order between shards.
func (c *Coordinator) mustWaitInBacklog(inv *invocation) bool {
	if inv.admission.backlogPosition != nil || !c.mayWaitInBacklog(inv) {
		return inv.admission.backlogPosition != nil
	}
	return c.hasWaitingRequest(inv.key.Function) || c.isSerial(inv.key.Function)
}

func (c *Coordinator) hasWaitingRequest(function string) bool {
	waitingCount, _ := c.config.Ledger.MeasureBacklog(function, backlogRequest)
	return waitingCount > 0
}

// isLackOfCapacity is false for a cause that a record in the backlog would make worse.
func (cause refusalCause) isLackOfCapacity() bool {
	switch cause {
	case causeConcurrency, causePermitQueue, causeBacklog, causeQueue, causeCapacity, causeScheduler, causePaused:
		return true
	}
	return false
}

func (c *Coordinator) getQuotaBytes(version *wire.Version) int64 {
	return int64(cmp.Or(version.GetConfig().GetQueueQuotaBytes(), api.DefaultQueueQuotaBytes)) / int64(c.env.GetShardCount())
}

// exceedsQuota reports whether the backlog of function is above factor times its quota. It is false for a recursive function,
// whose backlog drains only while its Events are accepted. Its share of the stores' space bounds those.
func (c *Coordinator) exceedsQuota(function string, factor int64) bool {
	_, byteCount := c.config.Ledger.MeasureBacklog(function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED)
	return byteCount/factor > c.getQuotaBytes(c.config.Ledger.GetVersion(function)) && !c.isRecursive(function)
}

// getEnqueueQuotaBytes sets no limit for a handler's Event, which exceedsQuota admits whatever its own size. It leaves room
// for the first waiting request of a serial function, which may be in the backlog only for its order.
func (c *Coordinator) getEnqueueQuotaBytes(inv *invocation) int64 {
	if inv.isNested {
		return math.MaxInt64
	}
	state, quotaBytes := inv.admission, c.getQuotaBytes(inv.admission.version)
	if state.backlogPosition.Class == backlogRequest && c.isSerial(inv.key.Function) && !c.hasWaitingRequest(inv.key.Function) {
		return max(quotaBytes, c.config.Ledger.MeasureBacklogWith(state.draft, state.eventBytes))
	}
	return quotaBytes
}

// admitToBacklog continues an admission without a permit and a slot.
func (c *Coordinator) admitToBacklog(inv *invocation) {
	state := inv.admission
	if state.backlogPosition == nil {
		state.backlogPosition = &wire.BacklogPosition{Class: backlogRequest, DueUnixNs: state.draft.ArrivalUnixNs}
		if c.isSerial(inv.key.Function) && c.env.HasClusterTime() { // It may have capacity, so its upload and routing must not use up its timeout.
			state.backlogPosition.DueUnixNs = max(state.draft.ArrivalUnixNs, c.env.GetClusterTime().UnixNano())
		}
	}
	if state.stopTimer == nil {
		state.stopTimer = func() bool { return false }
	}
	c.leaveQueue(inv)
	switch {
	case state.lacksClusterTime:
		c.refuseInvocation(inv, causeClock, nil)
	case !c.config.Ledger.FitsQuota(state.draft, state.eventBytes, c.getEnqueueQuotaBytes(inv)), inv.isNested && c.exceedsQuota(inv.key.Function, callQuotaFactor):
		c.refuseInvocation(inv, causeQuota, &wire.PlaceResponse{RetryAfterMs: c.drawRetryAfterMs(spaceRetryAfterMs)})
	case state.releaseBytes == nil && !c.reserveBytes(inv):
		c.refuseInvocation(inv, causeOverload, nil)
	default:
		c.acceptInvocation(inv, nil)
	}
}

// proposeEnqueue takes an empty schedule unless inv is for one of its due times.
func (c *Coordinator) proposeEnqueue(inv *invocation, schedule string, done func()) {
	state := inv.admission
	if state.draft.BacklogPosition = state.backlogPosition; c.env.GetClusterVersion() >= clusterversion.V8 {
		state.draft.CallerKind = state.callerKind
	}
	enqueue := &wire.LedgerCommand_Enqueue{Record: state.draft, Event: inv.event, CallerKind: state.callerKind, QuotaBytes: c.getEnqueueQuotaBytes(inv), Schedule: schedule}
	c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: enqueue}}, func(outcome ledger.Outcome) {
		defer done()
		state.endReservation()
		c.leaveQueue(inv) // A first cap may have counted the proposal.
		switch {
		case outcome.Record != nil:
			c.acceptedCount++
			c.metrics.acceptances.Inc()
			inv.endAdmission()
			inv.record, inv.event = outcome.Record, nil
			c.setState(inv, stateInBacklog)
			c.setAnonymousBytes(inv, 0)
			c.announceAcceptance(inv, state.submitter)
			c.unloadIfIdle(inv)
			c.addToBacklog(outcome.Record)
		case outcome.Result != nil:
			c.finishInvocation(inv, outcome.Result)
		case schedule != "":
			c.announceRefusal(inv, &wire.InvocationState{
				Status: wire.InvocationStatus_INVOCATION_STATUS_REFUSED, RetryAfterMs: baseRetryAfterMs,
				RefusalReason: fmt.Sprintf("schedule %q was replaced while it used the ID", schedule),
			})
		default: // The function, its URL or its room has changed between admission and the commit.
			c.admitInvocation(inv)
		}
	})
}

// ObserveFunction follows a committed change of a function or of its backlog's epoch.
func (c *Coordinator) ObserveFunction(function string) {
	c.startSchedule(function)
	for _, partition := range c.config.Ledger.ListPartitions(function) {
		c.servePartition(c.getPartition(partition))
	}
	// The ledger lists no empty partition, but its head may have cancelled items, which hold back the other shards.
	for _, class := range []wire.BacklogClass{backlogRequest, backlogEvent} {
		if p := c.findPartition(dueOrderKey{function, class}); p != nil && len(p.head) > 0 {
			c.servePartition(p)
		}
	}
	if order := c.dueOrders[dueOrderKey{function, backlogEvent}]; order != nil { // The function may no longer be serial, or have a schedule.
		c.reportWatermarks(order)
	}
	if queue := c.queues[function]; queue != nil {
		queue.isThrottled = false
		c.serveQueue(queue)
	}
}

// DescribeBacklogs returns the status of each function that has queued invocations.
func (c *Coordinator) DescribeBacklogs() map[string]*wire.BacklogStatus {
	statuses := map[string]*wire.BacklogStatus{}
	for _, function := range c.config.Ledger.ListBacklogFunctions() {
		if recordCount, byteCount := c.config.Ledger.MeasureBacklog(function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED); recordCount > 0 {
			statuses[function] = &wire.BacklogStatus{RecordCount: recordCount, ByteCount: byteCount}
		}
	}
	for _, p := range c.partitions {
		if status, due := statuses[p.Function], p.getEarliestDue(); status != nil && due != noDueTime && !c.isCancelled(p) {
			status.EarliestDueUnixNs = min(cmp.Or(status.EarliestDueUnixNs, due), due)
		}
	}
	return statuses
}
