// Package coordinator decides what the leader of a ledger shard does during one Raft term. It
// performs no I/O: it asks an Environment for each effect and continues in a callback, so the same
// code runs under the production driver and in a seeded simulation.
//
// An invocation passes through admission (admission.go), which ends in a refusal or a committed
// record, and then through the states of state.go until a result commits. The invariants are:
//
//   - The invocation table holds every unfinished record outside the backlog, and every ID under admission.
//     An ID leaves it only when it is refused or its result is readable, so a second request for the
//     ID attaches to the first and never takes a slot.
//   - A request is refused only if no proposal for its ID is in flight.
//   - An answer that a later leader could contradict (refused, unknown, still unfinished, superseded)
//     waits for a leadership confirmation that began after the request arrived.
//   - An event goes only to the slot in the committed record. The record moves only when that host
//     has rejected the release, has reported a platform error, or has lost its epoch.
//   - An invocation that waits for a permit, a due time or its calls holds no permit and no slot.
//
// A Coordinator is not safe for concurrent use: the environment serializes methods and callbacks.
package coordinator

import (
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// Environment performs a coordinator's effects. No method blocks or calls its callback before it
// returns. Each callback is called exactly once, in any order, unless the term ends first.
type Environment interface {
	BacklogEnvironment

	// Now returns monotonic time.
	Now() time.Time
	// StartTimer calls expire after delay. After stop, expire may still be called.
	StartTimer(delay time.Duration, expire func()) (stop func() bool)
	DrawRandom() uint64
	IsEpochEnded(epoch uint64) bool

	// Propose commits command and calls done when its writes are readable. One with an event or a result may commit after later ones.
	Propose(command *wire.LedgerCommand, done func(ledger.Outcome))
	// ConfirmLeader calls done once a quorum has confirmed the term at some time after the call,
	// and the ledger has applied what was committed by then.
	ConfirmLeader(done func())
	// FindResult passes nil to done if the invocation has no result.
	FindResult(key ledger.Key, done func(*wire.LedgerResult))

	// GetSpaceShortage returns why the stores have no room for more results of function, or "" if they have.
	GetSpaceShortage(function string, use SpaceUse) string
	// GetAnonymousShortage returns why the unfinished requests of a public URL may not have events of this total
	// size in the shard, or "". Each is kept if its handler fails.
	GetAnonymousShortage(function string, eventBytes int) string
	// ReserveBytes admits an event to the store's byte budget, or returns nil. The end of the term releases
	// what the coordinator has not.
	ReserveBytes(function string, eventBytes int, isNested bool) (release func(isCommitted bool))

	// Place passes nil to done if no scheduler answered.
	Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse))
	CancelReservation(credit *wire.Credit)
	// CountFreeSlots returns the shard's share of the slots that the schedulers last reported as free for arrivals of version.
	CountFreeSlots(version *wire.Version) int
	// Release first reads storedEventBytes of request.Event from storage, unless that is zero. It
	// passes nil to done if the host did not answer.
	Release(address string, request *wire.ReleaseRequest, storedEventBytes int, done func(*wire.ReleaseResponse))

	// AcquirePermits sets request.OwnerShard and calls that shard. It passes nil to done on failure.
	AcquirePermits(request *wire.AcquirePermitsRequest, done func(*wire.PermitGrant))
	// RecallPermits passes nil to done if the shard did not answer.
	RecallPermits(request *wire.RecallPermitsRequest, done func(*wire.PermitHolding))
	// CheckCall calls request.Shard, which it sets to that of the call if it is zero. It passes nil to done on failure.
	CheckCall(request *wire.CheckCallRequest, done func(*wire.CallStatus))
}

// SpaceUse selects the limits of the stores' space that apply.
type SpaceUse int

const (
	// SpaceForArrival leaves room for the invocations that are accepted already.
	SpaceForArrival SpaceUse = iota
	// SpaceForCall may use that room. It is for a call.
	SpaceForCall
	// SpaceForQueuedCall is SpaceForCall for a handler's Event, which the function's backlog also counts against.
	SpaceForQueuedCall
	// SpaceForStart is SpaceForCall for a record of the backlog or a retry, which the function's expected results also count against.
	SpaceForStart
)

// Config configures a Coordinator. All fields are required.
type Config struct {
	Shard uint32
	Term  uint64
	// Ledger has applied every entry of earlier terms.
	Ledger      *ledger.Ledger
	Environment Environment
	Metrics     *Metrics
	// MaxAttempts is the number of failed runs after which a platform error is the result.
	MaxAttempts uint32
}

// Coordinator is the decision logic of one shard leader.
type Coordinator struct {
	config  Config
	env     Environment
	metrics *Metrics

	invocations map[ledger.Key]*invocation
	slotQueues  map[slotQueueKey]*slotQueue
	reruns      rerunWindow
	// queues is keyed by function. longQueueCount counts those of longQueueLength or more.
	queues         map[string]*functionQueue
	longQueueCount int
	// maxQueueLength is the constant of that name, which a simulation lowers.
	maxQueueLength int
	permitSequence uint64

	partitions map[ledger.Partition]*partition
	// headLength is the constant of that name, which a simulation lowers.
	headLength int
	dueOrders  map[dueOrderKey]*dueOrder
	// peers is keyed by shard.
	peers   map[uint32]*peerShard
	endings endingBudget
	// These bound the work for the backlogs of all functions together.
	eventStarts, blockPolls, requestSlotPolls, eventSlotPolls, callPermitPolls, eventPermitPolls, recentPermitPolls throttle
	// schedules is keyed by function.
	schedules map[string]*scheduleWalk

	// unplacedCount is the number of arrivals with isUnplaced set.
	unplacedCount int
	// anonymousBytes sums invocation.anonymousBytes by function.
	anonymousBytes map[string]int
	// lastFullTime is when a scheduler last refused a placement.
	lastFullTime time.Time
	// resultSizes is keyed by function.
	resultSizes map[string]resultSizes

	acceptedCount, refusedCount, completedCount uint64
}

// invocation is the leader's state for one ID.
type invocation struct {
	key   ledger.Key
	state invocationState
	// counter is the count of its function's queue that includes the invocation.
	counter queueCounter
	// isNested is set for a call by a running invocation.
	isNested bool
	// anonymousBytes is the size of the event if it is from a public URL.
	anonymousBytes int
	// callers wait for the decision while record is nil, and afterwards for the result.
	callers []*Caller
	// event is cached from arrival until the first assignment, so the byte budget bounds it.
	event []byte
	// admission is nil once the invocation is refused or recorded.
	admission *admission
	// record is the committed record. It is nil in stateAdmitting and stateRemoved.
	record *wire.LedgerRecord
	// rank is set while the invocation is among the waiters of its function's queue, and hasPermit after that.
	rank      *wire.QueueRank
	hasPermit bool
	// yieldsPermit is set if the last permit was taken with the rank of an event.
	yieldsPermit bool
	// placement is a scheduler call whose answer has not been used yet.
	placement *placement
	// isUnplaced is set from an arrival's acceptance without a slot until the first slot.
	isUnplaced bool
	// partition is set in stateSelected. While pinCount is positive, an invocation of the backlog stays in the table.
	partition *partition
	pinCount  int
	run       runState
}

// New returns a coordinator that has begun to adopt the unfinished invocations of earlier terms.
func New(config Config) *Coordinator {
	c := &Coordinator{
		config:      config,
		env:         config.Environment,
		metrics:     config.Metrics,
		invocations: map[ledger.Key]*invocation{},
		slotQueues:  map[slotQueueKey]*slotQueue{},
		queues:      map[string]*functionQueue{},
		resultSizes: map[string]resultSizes{},

		maxQueueLength:   maxQueueLength,
		anonymousBytes:   map[string]int{},
		partitions:       map[ledger.Partition]*partition{},
		dueOrders:        map[dueOrderKey]*dueOrder{},
		peers:            map[uint32]*peerShard{},
		eventSlotPolls:   throttle{maxSpacing: maxEventPollSpacing},
		eventPermitPolls: throttle{maxSpacing: maxEventPollSpacing},
		headLength:       headLength,
		reruns:           rerunWindow{maxActiveCount: maxActiveRerunCount},
		schedules:        map[string]*scheduleWalk{},
	}
	c.adoptRecords()
	for _, function := range config.Ledger.ListBacklogFunctions() {
		c.ObserveFunction(function)
	}
	return c
}

// CopyTotals sets the totals of this term, and the present demand for slots, in status.
func (c *Coordinator) CopyTotals(status *wire.ShardStatus) {
	status.AcceptedCount, status.RefusedCount, status.CompletedCount = c.acceptedCount, c.refusedCount, c.completedCount
	status.SlotDemands = c.describeSlotDemands()
}

// observeOutcome follows the ledger after a move or a completion. Callbacks may run out of log
// order, so it ignores an outcome that is older than what the coordinator knows.
func (c *Coordinator) observeOutcome(inv *invocation, outcome ledger.Outcome) {
	switch {
	case inv.record == nil:
	case outcome.Record == nil:
		c.completedCount++
		c.metrics.observeCompletion(outcome.Result.GetState())
		if latencyNs := outcome.Result.GetState().GetStartLatencyNs(); latencyNs > 0 {
			c.observeStartLatency(inv, latencyNs)
		}
		c.finishInvocation(inv, outcome.Result)
	case outcome.Record.Assignment > inv.record.Assignment:
		c.startAssignment(inv, outcome.Record)
	}
}

// finishInvocation forgets an invocation and gives its result to every caller.
func (c *Coordinator) finishInvocation(inv *invocation, result *wire.LedgerResult) {
	for _, caller := range c.removeInvocation(inv) {
		c.replyConfirmed(caller, caller.DescribeResult(result))
	}
}

// removeInvocation frees everything that inv holds, and returns its callers.
func (c *Coordinator) removeInvocation(inv *invocation) []*Caller {
	delete(c.invocations, inv.key)
	c.setState(inv, stateRemoved)
	if inv.partition != nil {
		c.wakePartition(inv.partition, 0)
	}
	c.deselectRecord(inv)
	inv.endAdmission()
	inv.record = nil
	inv.event = nil
	c.setUnplaced(inv, false)
	c.setAnonymousBytes(inv, 0)
	c.leaveQueue(inv)
	callers := inv.callers
	inv.callers = nil
	return callers
}
