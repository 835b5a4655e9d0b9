package coordinator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

func (l *simLeader) GetClusterTime() time.Time             { return time.Unix(0, int64(l.world.now)) }
func (*simLeader) HasClusterTime() bool                    { return true }
func (*simLeader) HasQuotaForEnding(int) bool              { return true }
func (l *simLeader) GetShardCount() int                    { return l.world.config.shardCount }
func (l *simLeader) IsOwnKey(key ledger.Key) bool          { return l.world.findShard(key) == l.shard }
func (*simLeader) CancelRun(*wire.LedgerSlot, *wire.RunID) {} // Every such message is lost.

func (l *simLeader) ReserveEventStart(isLate bool) time.Duration {
	if isLate {
		l.world.lateStartCount++
	}
	if l.world.drawChance(l.world.faults.longDelay) {
		return l.world.drawDelay(50 * time.Millisecond)
	}
	return 0
}

func (l *simLeader) ReserveEventEnding() time.Duration {
	return cmp.Or(l.world.endingInterval, l.ReserveEventStart(false))
}

func (l *simLeader) FindBacklogRecord(key ledger.Key) *wire.LedgerRecord {
	return l.ledger.FindBacklogRecord(l.state, key)
}

func (l *simLeader) ListBacklogItems(partition ledger.Partition, after ledger.BacklogItem, maxCount int, done func([]ledger.BacklogItem)) {
	l.schedule(l.world.drawLatency(), func() {
		items := ledger.ListBacklogItems(l.state, partition, after, maxCount)
		l.schedule(l.world.drawLatency(), func() { done(items) })
	})
}

// ExchangeWatermarks repeats the call for a second, as the router does.
func (l *simLeader) ExchangeWatermarks(request *wire.WatermarkRequest, done func(*wire.WatermarkResponse)) {
	deadline := l.world.now + MaxShardWait
	var callShard func()
	callShard = func() {
		callFromLeader(l, func(reply func(*wire.WatermarkResponse)) {
			if request.Shard != l.world.unreachableShard {
				l.world.shards[request.Shard-1].routeRequest(func(peer *simLeader) { peer.coordinator.ExchangeWatermarks(request, reply) })
			}
		}, func(response *wire.WatermarkResponse) {
			if response == nil && l.world.now < deadline {
				callShard()
			} else {
				done(response)
			}
		})
	}
	callShard()
}

// isEventOf allows for the event of a schedule, which unlike a client's does not stand in for its own hash.
func isEventOf(event []byte, record *wire.LedgerRecord) bool {
	return bytes.Equal(event, record.EventHash) || len(record.EventHash) == sha256.Size && sha256.Sum256(event) == [sha256.Size]byte(record.EventHash)
}

// backlogChecker holds what has been acknowledged to an operator.
type backlogChecker struct {
	isPaused    map[string]bool
	isCancelled map[ledger.Key]bool
	// routedGenerations holds, by function, those that the last acknowledged change and the one in progress route to.
	routedGenerations map[string][]uint64
	// promotions has the due time of each promoted record, in the order of the commits.
	promotions []time.Duration
}

// checkBacklogCommit returns true if the other checks do not apply to the command.
func (c *checker) checkBacklogCommit(command *wire.LedgerCommand, outcome ledger.Outcome) bool {
	record, w := outcome.Record, c.world
	for _, cancelled := range outcome.CancelledRecords {
		c.noteCancellation(ledger.GetRecordKey(cancelled.Record), cancelled.Result)
	}
	if record != nil && c.isPaused[record.Function] && record.Slot != nil && record.Slot.ReservationId == command.GetMove().GetSlot().GetReservationId() &&
		record.Assignment == command.GetMove().Run.Assignment+1 && c.getHistory(ledger.GetRecordKey(record)).isWaiting {
		w.failf("%v got a slot during a pause", record)
	}
	if routed, isKnown := c.routedGenerations[record.GetFunction()]; isKnown && record.Version != nil && (command.GetAccept() != nil || command.GetPromote() != nil) &&
		!slices.Contains(routed, record.Version.Generation) {
		w.failf("%v got none of the generations %v", record, routed)
	}
	switch {
	case command.GetEnqueue() != nil && record != nil:
		past := c.getHistory(ledger.GetRecordKey(record))
		if past.record != nil || command.GetEnqueue().Schedule == "" && len(c.requests[record.ClientContext].replies) > 0 {
			w.failf("%v was enqueued after an acceptance or an answer", record)
		}
		past.record, past.isWaiting = record, true
	case command.GetPromote() != nil && record != nil && !ledger.IsInBacklog(record):
		key := ledger.GetRecordKey(record)
		past, due := c.getHistory(key), time.Duration(record.BacklogPosition.DueUnixNs)
		if !ledger.IsInBacklog(past.record) || w.now < due || c.isPaused[key.Function] || c.isCancelled[key] {
			w.failf("%v was promoted from %v; paused: %t, cancelled: %t", record, past.record, c.isPaused[key.Function], c.isCancelled[key])
		}
		past.record, past.isWaiting, c.promotions = record, false, append(c.promotions, due)
		c.countPermit(past, getCappedFunction(record))
	case command.GetDemote() != nil && ledger.IsInBacklog(record):
		past := c.getHistory(ledger.GetRecordKey(record))
		if len(past.runs) > 0 || past.isWaiting {
			w.failf("%v was demoted from %v after %d runs", record, past.current, len(past.runs))
		}
		past.demotionTimes[string(past.record.Version.Manifest)] = w.now
		past.record, past.current, past.isWaiting = record, record, true
		c.unfinishedCounts[past.counted]--
	case outcome.IsNewResult && len(outcome.Result.State.Manifest) == 0:
		past := c.getHistory(ledger.GetRunKey(command.GetComplete().Run))
		if past.result != nil || len(past.runs) > 0 || !ledger.IsInBacklog(past.record) {
			w.failf("%v ended in the backlog after %d runs", past.record, len(past.runs))
		}
		past.result = outcome.Result
	case outcome.IsNewResult && strings.Contains(string(outcome.Result.State.Result.Body), "the invocation was cancelled"):
		c.noteCancellation(ledger.GetRunKey(command.GetComplete().Run), outcome.Result)
	default:
		return ledger.IsInBacklog(record)
	}
	return true
}

func (c *checker) noteCancellation(key ledger.Key, result *wire.LedgerResult) {
	past := c.getHistory(key)
	if past.result != nil {
		c.world.failf("%v was cancelled after its result", past.record)
	}
	if past.result, past.isCancelled = result, true; !past.isWaiting {
		c.unfinishedCounts[past.counted]--
	}
}

// cancelQueue is the gateway. Once a shard has answered, it may promote nothing that it had acknowledged before the request.
func (w *world) cancelQueue(request *wire.CancelRequest) {
	request.ChangeId = uint64(w.eventCount)
	for _, shard := range w.shards {
		var covered []ledger.Key
		for key, past := range w.checker.histories {
			if past.isAcknowledged && key.Function == request.Function && w.findShard(key) == shard && (request.InvocationId == "" || request.InvocationId == key.InvocationID) {
				covered = append(covered, key)
			}
		}
		shard.routeRequest(func(l *simLeader) {
			l.coordinator.Cancel(request, func(*wire.CancelResponse) {
				for _, key := range covered {
					past := w.checker.getHistory(key)
					if w.checker.isCancelled[key] = true; past.result == nil && (request.InvocationId != "" || request.IncludesRunning && !ledger.IsInBacklog(past.record)) {
						w.failf("%v is unfinished after %v", past.record, request)
					}
				}
			})
		})
	}
}

// simCatalog makes one change of a function at a time.
type simCatalog struct {
	world    *world
	sequence uint64
	version  *wire.Version
	isPaused bool
	// canary may be nil.
	canary        *wire.Version
	cancellations *wire.Cancellations
}

// cancelWithNextChange returns the check that follows the acknowledgement of that change.
func (s *simCatalog) cancelWithNextChange(includesRunning bool) (checkCancelled func()) {
	w, function := s.world, s.version.Function
	changeID := uint64(w.eventCount)
	s.cancellations = &wire.Cancellations{
		WaitingSequence: s.sequence + 1, WaitingChangeId: changeID, RunningSequence: s.cancellations.GetRunningSequence(), RunningChangeId: s.cancellations.GetRunningChangeId(),
	}
	if includesRunning {
		s.cancellations.RunningSequence, s.cancellations.RunningChangeId = s.sequence+1, changeID
	}
	var covered []ledger.Key
	for key, past := range w.checker.histories {
		if past.isAcknowledged && key.Function == function {
			covered = append(covered, key)
		}
	}
	return func() {
		for _, key := range covered {
			past := w.checker.getHistory(key)
			if w.checker.isCancelled[key] = true; includesRunning && past.result == nil && !ledger.IsInBacklog(past.record) {
				w.failf("%v is unfinished after its cancellation", past.record)
			}
		}
	}
}

func (s *simCatalog) propagate(done func()) {
	s.sequence++
	checker, version, isPaused := s.world.checker, s.version, s.isPaused
	checker.isPaused[version.Function] = checker.isPaused[version.Function] && isPaused
	routing, generations := &wire.FunctionRouting{Sequence: s.sequence, IsPaused: isPaused, Cancellations: s.cancellations}, []uint64{version.Generation}
	if s.canary != nil {
		routing.Versions, routing.Canary = []*wire.Version{s.canary}, &wire.Canary{Manifest: s.canary.Manifest, BasisPoints: 3000}
		generations = append(generations, s.canary.Generation)
	}
	checker.routedGenerations[version.Function] = append(checker.routedGenerations[version.Function], generations...)
	s.world.setFunction(&wire.SetFunctionRequest{Version: version, Routing: routing}, func() {
		checker.noteDeploy(version)
		checker.routedGenerations[version.Function] = generations
		checker.isPaused[version.Function] = isPaused
		done()
	})
}

func (s *simCatalog) makeRandomChanges(caps []uint32) {
	w := s.world
	if s.isPaused = !s.isPaused && w.now < simLoadTime && w.drawChance(0.2); s.sequence == 0 || w.drawChance(0.5) {
		s.version = buildVersion(s.version.Function, s.sequence+1, caps[w.random.IntN(len(caps))])
		s.version.Config.QueueTimeoutMs = []uint32{0, 300, 5000}[w.random.IntN(3)]
		s.version.Config.MaxQueueAgeMs = []uint32{500, 60_000}[w.random.IntN(2)]
		s.version.Config.QueueQuotaBytes = []uint64{10_000, 0, 0}[w.random.IntN(3)]
	}
	if s.canary = nil; w.drawChance(0.5) {
		s.canary = buildVersion(s.version.Function, 1000+s.sequence, 0)
		s.canary.Config = s.version.Config
	}
	checkCancelled := func() {}
	if w.drawChance(0.15) {
		checkCancelled = s.cancelWithNextChange(w.drawChance(0.5))
	}
	s.propagate(func() {
		if checkCancelled(); w.now < simLoadTime || s.isPaused {
			w.schedule(w.drawDelay(time.Second), func() { s.makeRandomChanges(caps) })
		}
	})
}

func TestSimulationOfTheBacklog(t *testing.T) {
	t.Parallel()
	errorCounts, promotedCount := map[string]int{}, 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 1 + int(seed%4), hostCount: 4, slotCount: 2 + int(seed%7), maxAttempts: 3, headLength: 2 + int(seed%5)*8}, NewMetrics(nil))
		w.queueShare, w.maxDelay, w.offerShare = 0.6, time.Duration(seed%3)*time.Second, float64(seed%2)/2
		w.drawFaultRates()
		for _, function := range simFunctions {
			(&simCatalog{world: w, version: buildVersion(function.name, 0, 0)}).makeRandomChanges(function.caps)
			w.schedule(w.drawDelay(2*simLoadTime), func() {
				w.cancelQueue(&wire.CancelRequest{Function: function.name, IncludesRunning: w.drawChance(0.5)})
			})
			for range 100 {
				w.schedule(w.drawDelay(simLoadTime), func() {
					w.cancelQueue(&wire.CancelRequest{Function: function.name, InvocationId: fmt.Sprint(w.random.IntN(simRequestCount))})
				})
			}
		}
		w.scheduleRequests()
		w.scheduleFaults()
		w.advanceTime(simLoadTime)
		w.faults = faultRates{}
		w.advanceTime(2 * time.Minute)
		w.checker.checkQuiescence()
		for _, shard := range w.shards {
			for key := range shard.committed.state {
				require.NotEqual(t, byte('q'), key[0], "seed %d: the backlog has leaked key %q", seed, key)
			}
		}
		for _, past := range w.checker.histories {
			errorCounts[past.result.GetState().GetResult().GetFunctionError()]++
		}
		promotedCount += len(w.checker.promotions)
	}
	t.Logf("%d promotions, errors: %v", promotedCount, errorCounts)
	for _, errorType := range []string{api.ErrorCancelled, api.ErrorExpired, api.ErrorQueueTimeout} {
		require.Positive(t, errorCounts[errorType], errorType)
	}
	require.Positive(t, promotedCount)
}

func TestBacklogStartsInOrderOfDueTimeWithBoundedMemory(t *testing.T) {
	for _, config := range []struct {
		shardCount     int
		maxConcurrency uint32
	}{{1, 1}, {4, 2}} {
		w := newQuietWorld(t, worldConfig{shardCount: config.shardCount, hostCount: 1, slotCount: 4, headLength: 8}, config.maxConcurrency, 50*time.Millisecond)
		w.queueShare, w.maxDelay = 1, time.Second
		for index := range 300 {
			w.sendRequest(ledger.Key{Function: testFunction, InvocationID: fmt.Sprint(index)}, smallEvent, false)
		}
		for range 200 {
			w.advanceTime(100 * time.Millisecond)
			for _, shard := range w.shards {
				c := shard.getCurrentLeader().coordinator
				require.LessOrEqual(t, len(c.invocations), maxSelectedCount+int(config.maxConcurrency))
				for _, p := range c.partitions {
					require.LessOrEqual(t, len(p.head), 2*c.headLength)
				}
			}
		}
		require.Len(t, w.checker.promotions, 300)
		for index, due := range w.checker.promotions {
			require.Less(t, slices.Max(w.checker.promotions[:index+1])-due, 100*time.Millisecond, "%d shards", config.shardCount)
		}
	}
}

func TestArrivalGetsTheNextPermitAheadOfQueuedEvents(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 4}, 1, 5*time.Millisecond)
	w.queueShare = 1
	w.submitEvents(100, smallEvent)
	w.advanceTime(decisionLimit)
	w.queueShare = 0
	require.Equal(t, statusCounts{statusCompleted: 1}, w.submitAndDecide(1, smallEvent))
	require.Less(t, len(w.checker.promotions), 50)
}

func TestScheduleEnqueuesEachDueTimeOnceWhateverTheLeaders(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, worldConfig{seed: seed, shardCount: 3, hostCount: 2, slotCount: 4, maxAttempts: 3}, NewMetrics(nil))
		version := buildVersion(testFunction, 1, 0)
		version.Config.Schedule = "* * * * * *"
		w.deployVersion(version)
		w.advanceTime(decisionLimit)
		w.faults = faultRates{duplication: 0.1, longDelay: 0.1}
		for range 40 {
			w.advanceTime(w.drawDelay(2 * time.Second))
			shard := w.shards[w.random.IntN(len(w.shards))]
			if w.drawChance(0.2) { // The shard has no leader for a while.
				shard.getCurrentLeader().isStopped = true
				w.advanceTime(5 * time.Second)
			}
			shard.replaceLeader(w.drawDelay(time.Second))
		}
		w.faults = faultRates{}
		w.advanceTime(10*time.Second + time.Second/2 - w.now%time.Second)
		dueCount := int(w.now / time.Second)
		w.deployVersion(buildVersion(testFunction, 2, 0))
		w.advanceTime(time.Minute)
		w.checker.checkQuiescence()
		require.Len(t, w.checker.histories, dueCount, "seed %d", seed)
		for second := range dueCount {
			require.Len(t, w.checker.getHistory(ledger.Key{Function: testFunction, InvocationID: api.FormatScheduledID(time.Unix(int64(second+1), 0))}).runs, 1)
		}
	}
}

func TestDelayedTryOfACancellationSparesLaterInvocations(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	w.queueShare = 1
	var requests []*simRequest
	for range 2 {
		requests = append(requests, w.submitEvents(3, smallEvent)...)
		w.advanceTime(decisionLimit)
		w.shards[0].getCurrentLeader().coordinator.Cancel(&wire.CancelRequest{Function: testFunction, ChangeId: 7, IncludesRunning: true}, func(*wire.CancelResponse) {})
		w.advanceTime(10 * time.Second)
	}
	for index, request := range requests {
		require.Equal(t, index < 3, request.getLastReply().Result.FunctionError == CancelledError, index)
	}
}
