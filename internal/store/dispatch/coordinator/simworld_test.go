package coordinator

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

// The sim*_test.go files model everything around the production ledger and coordinator: Raft, the
// network, hosts, a scheduler, the catalog and clients. One seed fixes the whole execution.

// faultRates are probabilities for each message or run.
type faultRates struct {
	loss, duplication, longDelay, platformError, stalePlacement float64
	// latePayload delays a command with an event or a result, so that later proposals commit before it.
	latePayload float64
}

type worldConfig struct {
	seed                             uint64
	shardCount, hostCount, slotCount int
	maxAttempts                      uint32
	// These replace the constants, unless they are zero.
	maxQueueLength, headLength, maxActiveRerunCount int
}

type world struct {
	t      testing.TB
	config worldConfig
	random *rand.Rand
	faults faultRates

	now        time.Duration
	events     eventQueue
	eventCount int

	metrics *Metrics
	shards  []*simShard
	hosts   []*simHost
	// epochEndTimes is the catalog's state.
	epochEndTimes map[uint64]time.Duration
	lastEpoch     uint64
	// schedulerDelay and commitDelay are added to every placement and every commit.
	schedulerDelay, commitDelay time.Duration
	placeCount                  int
	// Each commit occupies the stores for commitCost, and they are busy until commitsEnd.
	commitCost, commitsEnd time.Duration
	// reportedFreeSlotCount is the result of CountFreeSlots, whatever the hosts have.
	reportedFreeSlotCount int
	// callCount counts the leaders' calls of other nodes.
	callCount int
	// No request for watermarks reaches unreachableShard.
	unreachableShard uint32
	// lateStartCount counts the reservations for events that risk expiry.
	lateStartCount int
	// endingInterval is the pace of the errors of queued events.
	endingInterval time.Duration
	// offerShare is the probability that a submit begins with an offer.
	offerShare float64
	// asyncShare is the probability that a submit is asynchronous. Handlers fail only if it is positive.
	asyncShare float64
	// linkBitsPerSecond sizes each leader's byte budget. While it is zero, every reservation succeeds.
	linkBitsPerSecond int64
	// Offers state extraEventBytes more than their event has, and results have resultPadding appended.
	extraEventBytes int
	resultPadding   []byte
	// drawRunTime returns the duration of a handler.
	drawRunTime func() time.Duration
	// runTimes replaces drawRunTime for some functions.
	runTimes map[string]time.Duration
	checker  *checker
	// queueShare is the probability that a submit is for the queue, with a delay below maxDelay.
	queueShare float64
	maxDelay   time.Duration
	// callDepth and callerKind are those of every request.
	callDepth  uint32
	callerKind wire.CallerKind
	// hasUnqueuedEvents makes handlers send their Events as the hosts of the previous release do.
	hasUnqueuedEvents bool
	// The handler of failingFunction always fails.
	failingFunction string
	// clusterVersion is the active one.
	clusterVersion uint32
	// Events leave keptSlotCount slots of each host free.
	keptSlotCount int
	// minPlacedDepth is the lowest call depth that gets a slot.
	minPlacedDepth uint32
	// spaceShortages is keyed by function, and arrivalShortage refuses only what is not accepted work.
	spaceShortages  map[string]string
	arrivalShortage string
	// handlers holds the functions that make calls or are called.
	handlers map[string]*simHandler
}

func newWorld(t testing.TB, config worldConfig, metrics *Metrics) *world {
	w := &world{
		t:             t,
		config:        config,
		random:        rand.New(rand.NewPCG(config.seed, 0)),
		metrics:       metrics,
		epochEndTimes: map[uint64]time.Duration{},

		clusterVersion: clusterversion.Latest,
	}
	w.checker = newChecker(w)
	w.drawRunTime = func() time.Duration { return w.drawDelay(100 * time.Millisecond) }
	for range config.hostCount {
		w.hosts = append(w.hosts, w.newHost())
	}
	for index := range config.shardCount {
		w.shards = append(w.shards, w.newShard(uint32(index+1)))
	}
	return w
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, run})
}

func (w *world) getTime() time.Time { return time.Unix(1e9, int64(w.now)) }

func (w *world) advanceTime(duration time.Duration) {
	end := w.now + duration
	for len(w.events) > 0 && w.events[0].time <= end {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.run()
	}
	w.now = end
}

func (w *world) failf(format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d at %v: %s", w.config.seed, w.now, fmt.Sprintf(format, arguments...))
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawLatency is usually below a millisecond. Independent draws reorder messages.
func (w *world) drawLatency() time.Duration {
	if w.drawChance(w.faults.longDelay) {
		return w.drawDelay(400 * time.Millisecond)
	}
	return w.drawDelay(time.Millisecond)
}

// sendMessage delivers a message at most once.
func (w *world) sendMessage(deliver func()) {
	if !w.drawChance(w.faults.loss) {
		w.schedule(w.drawLatency(), deliver)
	}
}

// callRemote calls done once, with nil after timeout. The server may see the request twice, and
// after the timeout.
func callRemote[T any](w *world, timeout time.Duration, serve func(reply func(*T)), done func(*T)) {
	isDone := false
	finish := func(response *T) {
		if !isDone {
			isDone = true
			done(response)
		}
	}
	deliver := func() { serve(func(response *T) { w.sendMessage(func() { finish(response) }) }) }
	w.sendMessage(deliver)
	if w.drawChance(w.faults.duplication) {
		w.sendMessage(deliver)
	}
	w.schedule(timeout, func() { finish(nil) })
}

// placeInvocation is the scheduler. A stale view makes it name a host without reserving a slot.
func (w *world) placeInvocation(request *wire.PlaceRequest) *wire.PlaceResponse {
	w.placeCount++
	reservationID := uint64(w.placeCount)
	hasOtherHost := len(request.ExcludedAddresses) < len(w.hosts)
	for _, index := range w.random.Perm(len(w.hosts)) {
		host := w.hosts[index]
		if request.CallDepth < w.minPlacedDepth || slices.Contains(request.AvoidEpochs, host.epoch) || hasOtherHost && slices.Contains(request.ExcludedAddresses, fmt.Sprint(index)) {
			continue
		}
		if request.BacklogPosition.GetClass() == backlogEvent && host.runningCount+len(host.reservations) >= w.config.slotCount-w.keptSlotCount && w.keptSlotCount > 0 {
			continue
		}
		if w.drawChance(w.faults.stalePlacement) || host.reserveSlot(reservationID) {
			return &wire.PlaceResponse{Credit: &wire.Credit{Address: fmt.Sprint(index), HostEpoch: host.epoch, ReservationId: reservationID}}
		}
	}
	return &wire.PlaceResponse{RetryAfterMs: 30, RefusalReason: "the fleet is full"}
}

// deployVersion is the catalog: it repeats SetFunction on each shard until all have committed it.
func (w *world) deployVersion(version *wire.Version) {
	w.setFunction(&wire.SetFunctionRequest{Version: version}, func() { w.checker.noteDeploy(version) })
}

func (w *world) setFunction(entry *wire.SetFunctionRequest, done func()) {
	entry.ReceivedUnixNs = int64(w.now)
	pendingCount := len(w.shards)
	for _, shard := range w.shards {
		shard.commitWithRetries(entry, func() {
			if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}

func buildVersion(function string, generation uint64, maxConcurrency uint32) *wire.Version {
	return &wire.Version{
		Function:   function,
		Manifest:   fmt.Appendf(nil, "%s@%d", function, generation),
		Generation: generation,
		Config:     &wire.FunctionConfig{MaxConcurrency: maxConcurrency, AsyncRetryDelayMs: uint32(simRetryDelay.Milliseconds())},
	}
}
