package coordinator

import (
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// Each due time of a schedule has one ID, and so one shard. Every leader walks through all due times and enqueues its own,
// in a command that also advances the shard's cursor. No due time is therefore enqueued twice, even after its result has
// expired, and a new leader makes up for those that passed without one.

// maxSkippedCount bounds the due times of other shards that one round of the loop passes.
const maxSkippedCount = 1024

// scheduleWalk is obsolete once Coordinator.schedules has another one.
type scheduleWalk struct {
	function, expression string
	schedule             api.Schedule
	// cursor is the last due time that needs no command.
	cursor time.Time
	// nextDueUnixNs is not after any due time that this shard has yet to enqueue. Later events wait for it (dueorder.go).
	nextDueUnixNs int64
}

// getEarliestScheduledDue returns noDueTime unless key is that of a schedule's events.
func (c *Coordinator) getEarliestScheduledDue(key dueOrderKey) int64 {
	if walk := c.schedules[key.function]; walk != nil && key.class == backlogEvent {
		return walk.nextDueUnixNs
	}
	return noDueTime
}

// startSchedule does nothing if the function's schedule is unchanged.
func (c *Coordinator) startSchedule(function string) {
	expression := c.config.Ledger.GetVersion(function).GetConfig().GetSchedule()
	if walk := c.schedules[function]; walk != nil && walk.expression == expression {
		return
	}
	delete(c.schedules, function)
	if schedule, err := api.ParseSchedule(expression); err == nil { // A deploy has checked any but the empty one.
		c.schedules[function] = &scheduleWalk{function: function, expression: expression, schedule: schedule}
		c.continueSchedule(c.schedules[function])
	}
}

// prepareScheduleChange calls propose once entry may commit. A new schedule begins at the entry's time of receipt, so that must be
// by a confirmed clock. Up to cluster version 7 the ledger keeps no replaced schedule, whose due times must therefore be enqueued first.
func (c *Coordinator) prepareScheduleChange(entry *wire.SetFunctionRequest, propose func(*wire.SetFunctionRequest)) {
	function, expression := entry.Version.GetFunction(), entry.Version.GetConfig().GetSchedule()
	isKept := c.env.GetClusterVersion() >= clusterversion.V8
	proposeMarked := func(entry *wire.SetFunctionRequest) {
		if isKept && c.getEarliestScheduledDue(dueOrderKey{function, backlogEvent}) <= entry.ReceivedUnixNs {
			entry = proto.CloneOf(entry)
			entry.HasMissedDueTimes = true
		}
		propose(entry)
	}
	switch {
	case entry.Deleted || expression == "" || expression == c.config.Ledger.GetVersion(function).GetConfig().GetSchedule():
		proposeMarked(entry) // It may follow another change of the schedule that is not applied yet.
	case !c.env.HasClusterTime():
		c.env.StartTimer(backlogPollInterval, func() { c.prepareScheduleChange(entry, propose) })
	default:
		stamped := proto.CloneOf(entry)
		if stamped.ReceivedUnixNs = c.env.GetClusterTime().UnixNano(); isKept {
			proposeMarked(stamped)
		} else {
			c.awaitDueTimes(function, stamped.ReceivedUnixNs, func() { propose(stamped) })
		}
	}
}

// awaitDueTimes calls done once this shard has enqueued its due times of function up to unixNs.
func (c *Coordinator) awaitDueTimes(function string, unixNs int64, done func()) {
	if c.getEarliestScheduledDue(dueOrderKey{function, backlogEvent}) > unixNs {
		done()
	} else {
		c.env.StartTimer(backlogPollInterval, func() { c.awaitDueTimes(function, unixNs, done) })
	}
}

// findNextDue returns the first due time after the cursor of walk, which may be zero, and the schedule that has it.
func (c *Coordinator) findNextDue(walk *scheduleWalk) (_ time.Time, expression string) {
	after := walk.cursor
	for _, replaced := range c.config.Ledger.GetBacklogAccount(walk.function).GetReplacedSchedules() {
		end := time.Unix(0, replaced.EndUnixNs)
		if !end.After(after) {
			continue
		}
		if schedule, err := api.ParseSchedule(replaced.Expression); err == nil { // A deploy has checked it.
			if due := schedule.FindNext(after); !due.IsZero() && !due.After(end) {
				return due, replaced.Expression
			}
		}
		after = end
	}
	return walk.schedule.FindNext(after), walk.expression
}

func (c *Coordinator) continueSchedule(walk *scheduleWalk) {
	if c.schedules[walk.function] != walk {
		return
	}
	resume, delay := func() {
		c.continueSchedule(walk)
		if order := c.dueOrders[dueOrderKey{walk.function, backlogEvent}]; order != nil {
			c.serveDueOrder(order)
		}
	}, time.Duration(0)
	if !c.env.HasClusterTime() {
		c.env.StartTimer(backlogPollInterval, resume)
		return
	}
	if walk.cursor.IsZero() { // Earlier due times would expire under every setting, and a restore of an old backup can have millions.
		walk.cursor = c.env.GetClusterTime().Add(-api.MaxQueueAgeLimit)
	}
	if committed := time.Unix(0, c.config.Ledger.GetBacklogAccount(walk.function).GetScheduleCursorUnixNs()); committed.After(walk.cursor) {
		walk.cursor = committed
	}
	for range maxSkippedCount {
		due, expression := c.findNextDue(walk)
		key := ledger.Key{Function: walk.function, InvocationID: api.FormatScheduledID(due)}
		if due.IsZero() {
			walk.cursor, walk.nextDueUnixNs = walk.cursor.AddDate(1, 0, 0), noDueTime
		} else if walk.nextDueUnixNs = due.UnixNano(); !c.env.IsOwnKey(key) {
			walk.cursor = due
		} else if delay = due.Sub(c.env.GetClusterTime()); delay > 0 {
			break
		} else if inv := c.findInvocation(key); inv != nil && inv.record == nil {
			delay = backlogPollInterval // A caller has submitted the ID, and may yet be refused.
			break
		} else if inv != nil {
			c.unloadIfIdle(inv)
			walk.cursor = due
		} else {
			c.enqueueDueTime(expression, key, due, func() {
				walk.cursor = due
				resume()
			})
			return
		}
	}
	c.env.StartTimer(min(delay, maxTimerDelay), resume)
}

// enqueueDueTime sends the event of an EventBridge schedule, which handlers for Lambda expect.
func (c *Coordinator) enqueueDueTime(expression string, key ledger.Key, due time.Time, done func()) {
	event := fmt.Appendf(nil, `{"version":"0","id":%q,"detail-type":"Scheduled Event","source":"aws.events","time":%q,"resources":[],"detail":{}}`,
		key.InvocationID, due.Format(time.RFC3339))
	eventHash := sha256.Sum256(event)
	request := &wire.SubmitRequest{Function: key.Function, InvocationId: key.InvocationID, Event: event, ArrivalUnixNs: due.UnixNano(), IsAsync: true, IsQueued: true}
	inv := &invocation{key: key, state: stateAdmitting, event: event, admission: &admission{
		stage: stageProposal, draft: c.buildDraft(request, &Caller{EventHash: eventHash[:]}), backlogPosition: getBacklogPosition(request),
	}}
	c.invocations[key] = inv
	c.proposeEnqueue(inv, expression, done)
}
