package coordinator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	statusAccepted          = wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED
	statusCompleted         = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	statusRefused           = wire.InvocationStatus_INVOCATION_STATUS_REFUSED
	statusUnknownFunction   = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION
	statusUnknownInvocation = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION
	statusEventMismatch     = wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH
)

// simRequest is one submit or read, as its client sees it.
type simRequest struct {
	// name is unique. It travels as the client context, so a host reveals which request was accepted.
	name string
	key  ledger.Key
	// event is nil for a read.
	event   []byte
	replies []*wire.InvocationState
	// These describe the committed state when the request was sent.
	wasAccepted, wasCompleted bool
	sendTime                  time.Duration
	// isIDNew is set for the first submit of an ID, and isLookupOnly by an overloaded gateway.
	isIDNew, isLookupOnly bool
	deployedGeneration    uint64
	// call has the type, depth and context of a handler's request, whose replies go to onReply.
	call    *wire.SubmitRequest
	onReply func(*wire.InvocationState)
	// isCall is set once the request has been sent with a call depth.
	isCall bool
}

func (r *simRequest) getLastReply() *wire.InvocationState {
	if len(r.replies) == 0 {
		return nil
	}
	return r.replies[len(r.replies)-1]
}

type simRun struct {
	host                        *simHost
	assignment                  uint32
	hasFailed, hasPlatformError bool
	// failureTime is set if the handler has failed.
	failureTime time.Duration
}

// history is everything that has happened to one invocation ID.
type history struct {
	// record is the acceptance.
	record *wire.LedgerRecord
	result *wire.LedgerResult
	runs   []*simRun
	retryHistory
	attemptHistory
	// outageCount counts the failed runs that use no attempt.
	outageCount    uint32
	completionTime time.Duration
	// isCancelled is set by an operator's cancellation, which a release in flight may outlast.
	isCancelled bool
	// isAcknowledged is set once a client has been told of the acceptance.
	isAcknowledged bool
	// demotionTimes holds, by manifest, when the invocation last gave up that version.
	demotionTimes map[string]time.Duration
}

// checker tests the promises at every commit, start and reply.
type checker struct {
	world               *world
	requests            map[string]*simRequest
	histories           map[ledger.Key]*history
	deployedGenerations map[string]uint64
	// unfinishedCounts counts the records of each function by the cap of their version.
	unfinishedCounts map[cappedFunction]uint32
	// awaiters holds the suspended record that each call belongs to.
	awaiters map[*wire.AwaitedCall]*wire.LedgerRecord
	backlogChecker
}

type cappedFunction struct {
	function       string
	maxConcurrency uint32
}

func newChecker(w *world) *checker {
	return &checker{
		world:               w,
		requests:            map[string]*simRequest{},
		histories:           map[ledger.Key]*history{},
		deployedGenerations: map[string]uint64{},
		unfinishedCounts:    map[cappedFunction]uint32{},
		awaiters:            map[*wire.AwaitedCall]*wire.LedgerRecord{},
		backlogChecker:      backlogChecker{isPaused: map[string]bool{}, isCancelled: map[ledger.Key]bool{}, routedGenerations: map[string][]uint64{}},
	}
}

func (c *checker) getHistory(key ledger.Key) *history {
	if c.histories[key] == nil {
		c.histories[key] = &history{demotionTimes: map[string]time.Duration{}}
	}
	return c.histories[key]
}

func (c *checker) noteDeploy(version *wire.Version) {
	c.deployedGenerations[version.Function] = max(c.deployedGenerations[version.Function], version.Generation)
}

// sendRequest submits event, or reads if it is nil. An event stands in for its own hash.
func (w *world) sendRequest(key ledger.Key, event []byte, wait bool) *simRequest {
	return w.sendRequestWithNewID(key, event, wait, false)
}

func (w *world) sendRequestWithNewID(key ledger.Key, event []byte, wait, isIDNew bool) *simRequest {
	request := w.newRequest(key, event)
	request.isIDNew, request.isLookupOnly = isIDNew, event != nil && w.offerShare > 0 && w.drawChance(w.faults.loss)
	w.deliverRequest(request, wait, event != nil && w.offerShare > 0 && w.drawChance(w.offerShare))
	return request
}

func (w *world) newRequest(key ledger.Key, event []byte) *simRequest {
	past := w.checker.getHistory(key)
	request := &simRequest{
		name:               fmt.Sprint("request ", len(w.checker.requests)),
		key:                key,
		event:              event,
		sendTime:           w.now,
		wasAccepted:        past.record != nil,
		wasCompleted:       past.result != nil,
		deployedGeneration: w.checker.deployedGenerations[key.Function],
	}
	w.checker.requests[request.name] = request
	return request
}

// deliverRequest is the gateway. It follows an offer with the event if the leader asks for it.
func (w *world) deliverRequest(request *simRequest, wait, isOffer bool) {
	key := request.key
	caller := &Caller{Key: key, EventHash: request.event, Wait: wait, Reply: func(state *wire.InvocationState) {
		if isOffer && state == stateEventNeeded {
			w.deliverRequest(request, wait, false)
			return
		}
		w.checker.checkReply(request, state)
	}}
	submit := &wire.SubmitRequest{
		Function: key.Function, InvocationId: key.InvocationID, Event: request.event, ClientContext: request.name, ArrivalUnixNs: int64(w.now), CallerKind: w.callerKind,
	}
	submit.IsAsync = w.asyncShare > 0 && w.drawChance(w.asyncShare)
	submit.IsIdNew, submit.IsLookupOnly, submit.CallDepth = request.isIDNew, request.isLookupOnly, w.callDepth
	if w.queueShare > 0 && w.drawChance(w.queueShare) {
		submit.IsQueued, submit.DelayNs = true, int64(w.drawDelay(w.maxDelay+1))
	}
	if call := request.call; call != nil {
		submit.IsAsync, submit.IsQueued, submit.CallDepth, submit.CallContext = call.IsAsync, call.IsQueued, call.CallDepth, call.CallContext
		if !call.IsQueued {
			submit.ArrivalUnixNs = w.getTime().UnixNano()
		}
	}
	if request.isCall = submit.CallDepth > 0; isOffer || request.isLookupOnly {
		submit.Event, submit.OfferedEventHash = nil, request.event
		submit.OfferedEventBytes = uint32(len(request.event) + w.extraEventBytes)
	}
	w.sendMessage(func() {
		w.findShard(key).routeRequest(func(l *simLeader) {
			if request.event == nil {
				l.coordinator.Get(caller)
			} else {
				l.coordinator.Submit(submit, caller)
			}
			if w.drawChance(w.faults.loss) {
				l.schedule(w.drawDelay(10*time.Millisecond), func() { l.coordinator.Detach(caller) })
			}
		})
	})
}

func (c *checker) checkReply(request *simRequest, state *wire.InvocationState) {
	past := c.getHistory(request.key)
	isMatch := request.event == nil || bytes.Equal(request.event, past.record.GetEventHash())
	var isValid bool
	switch state.Status {
	case statusAccepted:
		isValid = past.record != nil && isMatch && !request.wasCompleted && len(request.replies) == 0 &&
			(bytes.Equal(state.Manifest, past.record.Version.GetManifest()) || state.Manifest == nil && past.record.BacklogPosition != nil ||
				past.demotionTimes[string(state.Manifest)] > request.sendTime)
	case statusCompleted:
		isValid = past.result != nil && isMatch && proto.Equal(state, past.result.State)
	case statusEventMismatch:
		isValid = past.record != nil && !isMatch
	case statusRefused:
		isValid = !request.wasAccepted && past.record.GetClientContext() != request.name && state.RetryAfterMs > 0
	case statusUnknownFunction:
		isValid = !request.wasAccepted && past.record.GetClientContext() != request.name && request.deployedGeneration == 0
	case statusUnknownInvocation:
		isValid = !request.wasAccepted && request.event == nil
	}
	if last := request.getLastReply(); !isValid || last != nil && last.Status != statusAccepted {
		c.world.failf("%+v got %v; the ledger has record %v and result %v", *request, state, past.record, past.result)
	}
	request.replies, past.isAcknowledged = append(request.replies, state), past.isAcknowledged || state.Status == statusAccepted
	if request.onReply != nil {
		c.world.sendMessage(func() { request.onReply(state) })
	}
}

func (c *checker) checkCommit(command *wire.LedgerCommand, outcome ledger.Outcome) {
	if accept := command.GetAccept(); accept != nil && outcome.Record != nil {
		c.checkAcceptance(outcome.Record)
	}
	if command.GetPromote() != nil && outcome.Record != nil {
		c.getHistory(ledger.GetRecordKey(outcome.Record)).current = outcome.Record
	}
	if c.checkBacklogCommit(command, outcome) {
		return
	}
	if record := outcome.Record; record != nil && record.Assignment > c.getHistory(ledger.GetRecordKey(record)).current.Assignment {
		c.checkMove(command.GetMove(), record)
	}
	if complete := command.GetComplete(); complete != nil && outcome.Result != nil {
		c.checkCompletion(c.getHistory(ledger.GetRunKey(complete.Run)), outcome.Result)
	}
}

func getCappedFunction(record *wire.LedgerRecord) cappedFunction {
	return cappedFunction{record.Function, record.Version.Config.MaxConcurrency}
}

func (c *checker) checkAcceptance(record *wire.LedgerRecord) {
	request, past := c.requests[record.ClientContext], c.getHistory(ledger.GetRecordKey(record))
	if past.record != nil {
		c.world.failf("%v was proposed again", record)
	}
	if len(request.replies) > 0 {
		c.world.failf("%v was accepted after the answer %v", record, request.replies[0])
	}
	if record.Version.Generation < request.deployedGeneration {
		c.world.failf("%v was sent after generation %d was deployed", record, request.deployedGeneration)
	}
	past.record, past.current = record, record
	// Only a call may be accepted without a permit, and then it has no slot.
	if past.isWaiting = request.isCall && record.Slot == nil; !past.isWaiting {
		c.countPermit(past, getCappedFunction(record))
	}
}

func (c *checker) countPermit(past *history, capped cappedFunction) {
	past.counted = capped
	if c.unfinishedCounts[capped]++; capped.maxConcurrency > 0 && c.unfinishedCounts[capped] > capped.maxConcurrency {
		c.world.failf("%+v has %d unfinished invocations", capped, c.unfinishedCounts[capped])
	}
}

func (c *checker) checkCompletion(past *history, result *wire.LedgerResult) {
	if past.result != nil {
		require.True(c.world.t, proto.Equal(past.result, result), "seed %d: result changed", c.world.config.seed)
		return
	}
	if past.result, past.completionTime = result, c.world.now; !past.isWaiting {
		c.unfinishedCounts[past.counted]--
	}
	if result.State.Result.FunctionError == CancelledError {
		c.checkCancellation(past)
	}
	c.checkRetriesUsed(past, result.State.Result)
	c.checkRunsEnded(past, result.State.Result.FunctionError == "")
	c.checkAttemptsOfResult(past, result.State.Result)
}

// checkRunsEnded fails if a run on a healthy host was given up.
func (c *checker) checkRunsEnded(past *history, exceptLast bool) {
	for index, run := range past.runs {
		if !run.hasFailed && !run.host.isDead && (!exceptLast || index < len(past.runs)-1) {
			c.world.failf("run %d of %v is healthy but was superseded", index+1, past.record)
		}
	}
}

func (c *checker) checkStart(host *simHost, release *wire.ReleaseRequest) *simRun {
	past := c.getHistory(ledger.GetRunKey(release.Run))
	if past.record == nil || past.result != nil && !past.isCancelled || !isEventOf(release.Event, past.record) ||
		!proto.Equal(release.Version, past.record.Version) {
		c.world.failf("%v started; the ledger has record %v and result %v", release, past.record, past.result)
	}
	c.checkRunsEnded(past, false)
	if c.world.now < past.earliestStart || release.RetryCount != past.retryCount {
		c.world.failf("%v started, but retry %d is due at %v", release, past.retryCount, past.earliestStart)
	}
	c.checkAttemptOfStart(past, release)
	past.runs = append(past.runs, &simRun{host: host, assignment: release.Run.Assignment})
	return past.runs[len(past.runs)-1]
}

// checkQuiescence fails if an invocation is lost, a leader has leaked state, or replicas differ.
func (c *checker) checkQuiescence() {
	for _, past := range c.histories {
		if past.record != nil && past.result == nil {
			c.world.failf("%v never completed", past.record)
		}
	}
	for _, shard := range c.world.shards {
		l := shard.getCurrentLeader()
		final := l.coordinator
		if len(final.invocations)+len(final.slotQueues)+final.unplacedCount+final.longQueueCount != 0 {
			c.world.failf("shard %d leaked state: %+v", shard.id, *final)
		}
		if l.reservationCount != 0 {
			c.world.failf("shard %d leaked %d reservations of bytes: %+v", shard.id, l.reservationCount, *final)
		}
		for _, queue := range final.queues {
			if queue.usedCount != 0 || len(queue.waiters) != 0 || queue.length != 0 {
				c.world.failf("shard %d leaked permits: %+v", shard.id, *queue)
			}
		}
		require.Equal(c.world.t, shard.committed.state, l.state, "seed %d", c.world.config.seed)
	}
}
