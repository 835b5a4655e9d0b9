package journal

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// This file simulates the runs of one invocation in virtual time. Threads are coroutines, so a seed determines the history.

const (
	tick = 50 * time.Millisecond
	// handlerTimer is a handler's own timeout for its payment, and runTimeout that of the function.
	handlerTimer = 10 * tick
	runTimeout   = 600 * tick
)

// rules are the deviations from the production rules. The zero value has none.
type rules struct {
	// admitsCall lets a new call pass during a replay.
	admitsCall func(j *Journal, draft *wire.JournalCall) bool
	// isWithheld replaces Journal.WithholdAnswer, apart from its probes for writes.
	isWithheld                                                  func(j *Journal, call *Call) bool
	hasNoJournal, hasNoHistory, skipsCachedCalls                bool
	ignoresWrites, recordsEarlyWrites, holdsNoWrite, hasNoProbe bool
	hasNoExtension, hasNoPacing                                 bool
	hasNoFingerprints, admitsEveryOutput, isBeforeV8            bool
}

type sandbox struct {
	history History
	// hasCache and counter are the handler's global variables.
	hasCache, hasConnection bool
	counter                 int
}

// invocation is one try of a call.
type invocation struct {
	round             int
	isDone, hasFailed bool
}

type thread struct {
	resume func() (struct{}, bool)
	stop   func()
	// run is nil for a callee, which outlasts its caller.
	run *run
}

type world struct {
	rules
	random  *rand.Rand
	now     time.Time
	threads []*thread
	yield   func(struct{}) bool

	order string
	// failingOperation fails once. The first payment takes paymentTime.
	failingOperation string
	paymentTime      time.Duration
	round            int
	// runCount includes the current run.
	runCount    int
	entries     []*wire.JournalEntry
	invocations map[string]*invocation
	// effects holds the operation of each idempotency key.
	effects map[string]string
}

type killedError struct{}

func (w *world) startThread(r *run, body func()) {
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (killedError{}) {
				panic(cause)
			}
		}()
		w.yield = yield
		body()
	})
	w.threads = append(w.threads, &thread{resume, stop, r})
}

func (w *world) waitUntil(condition func() bool) {
	for yield := w.yield; !condition(); w.yield = yield {
		if !yield(struct{}{}) {
			panic(killedError{})
		}
	}
}

func (w *world) sleep(duration time.Duration) {
	end := w.now.Add(duration)
	w.waitUntil(func() bool { return !w.now.Before(end) })
}

func (w *world) advanceTime() {
	threads := w.threads
	w.threads, w.now = nil, w.now.Add(tick)
	w.random.Shuffle(len(threads), func(a, b int) { threads[a], threads[b] = threads[b], threads[a] })
	for _, current := range threads {
		if _, isAlive := current.resume(); isAlive {
			w.threads = append(w.threads, current)
		}
	}
}

// startOperation takes a request of the form "FUNCTION OPERATION ARGUMENTS". A last argument such as "takes=2s" fixes its duration.
func (w *world) startOperation(request, key string) *invocation {
	operation, result, duration := strings.Fields(request)[1], &invocation{round: w.round}, tick*time.Duration(1+w.random.IntN(3))
	if text, hasDuration := strings.CutPrefix(request[strings.LastIndexByte(request, ' ')+1:], "takes="); hasDuration {
		duration, _ = time.ParseDuration(text)
	} else if operation == "charge" {
		duration, w.paymentTime = max(duration, w.paymentTime), 0
	}
	w.startThread(nil, func() {
		w.sleep(duration)
		if result.isDone, result.hasFailed = true, operation == w.failingOperation; result.hasFailed {
			w.failingOperation = ""
		} else {
			w.effects[key] = operation
		}
	})
	return result
}

// run does what the host does with a Journal.
type run struct {
	*world
	*sandbox
	journal *Journal
	// inputAt is the time of the last reply from the network.
	inputAt time.Time
	// isInputLast is set if no write has followed it, which the time does not show within a tick.
	isInputLast bool
}

// commit can be cut short by a kill, before or after the entries are stored.
func (r *run) commit(entryCount int) {
	if entryCount > len(r.entries) {
		r.sleep(tick * time.Duration(r.random.IntN(8)/7))
		r.entries = r.journal.ListEntries()
		r.sleep(tick * time.Duration(r.random.IntN(8)/7))
	}
}

func (r *run) beginCall(draft *wire.JournalCall) *Call {
	j, history := r.journal, &r.history
	if r.hasNoHistory {
		history = nil
	}
	if unrepeated := j.unrepeated; j.HasDiverged() && j.FindCall(draft.RequestHash, 0) == nil && r.admitsCall != nil && r.admitsCall(j, draft) {
		j.unrepeated = nil
		defer func() { j.unrepeated = unrepeated }()
	}
	call, _ := j.BeginCall(draft, history, r.now)
	return call
}

func (r *run) call(request string) (hasSucceeded bool) { return r.callWithTimeout(request, time.Hour) }

// callWithTimeout closes its request at the timeout, as an SDK does.
func (r *run) callWithTimeout(request string, timeout time.Duration) (hasSucceeded bool) {
	hash, deadline := sha256.Sum256([]byte(request)), r.now.Add(timeout)
	draft := &wire.JournalCall{Function: strings.Fields(request)[0], RequestHash: hash[:], FirstTryId: request}
	waitInTime := func(condition func() bool) bool {
		r.waitUntil(func() bool { return r.now.After(deadline) || condition() })
		return !r.now.After(deadline)
	}
	var call *Call
	if !waitInTime(func() bool { call = r.beginCall(draft); return call != nil }) {
		r.journal.AbandonNewCall()
		return false
	}
	isDeliverable := func() bool {
		call.skipsExtension = call.skipsExtension || r.hasNoExtension
		if r.hasNoPacing {
			r.journal.pacedTime = 1
		}
		if r.hasNoProbe {
			call.openWrites = nil
		} else if r.admitsEveryOutput {
			defer func() { call.probeState = probeState{} }()
		} else if r.isWithheld != nil {
			age, writes := r.now.Sub(call.startedAt), call.openWrites
			return !r.isWithheld(r.journal, call) && (len(writes) == 0 || age >= call.addMargin(toDuration(writes[len(writes)-1].CallAgeMs)))
		}
		return r.journal.WithholdAnswer(call, r.now) == 0
	}
	for {
		try := &invocation{round: r.round, isDone: true, hasFailed: call.HasFailed()}
		if id := fmt.Sprint(request, " try ", call.TryIndex); call.Answer == nil {
			if r.commit(len(r.journal.ListEntries())); r.invocations[id] == nil {
				r.invocations[id] = r.startOperation(request, request)
			}
			try = r.invocations[id]
		}
		switch answer := (&wire.JournalAnswer{Status: int32(wire.InvocationStatus_INVOCATION_STATUS_COMPLETED)}); {
		case !waitInTime(func() bool { return try.isDone && isDeliverable() }):
			r.journal.AbandonCall(call, r.now)
			return false
		case try.hasFailed && try.round != r.round:
			r.journal.SkipTry(call, call.TryIndex)
		default:
			if try.hasFailed {
				answer.FunctionError = "Error"
			}
			r.journal.RecordAnswer(call, answer, r.now)
			return !try.hasFailed
		}
	}
}

// callWithRetries repeats its request after each timeout and a random backoff, as an SDK does.
func (r *run) callWithRetries(request string, timeout time.Duration, tryCount int) (hasSucceeded bool) {
	for ; tryCount > 0 && !hasSucceeded; tryCount-- {
		if hasSucceeded = r.callWithTimeout(request, timeout); !hasSucceeded && tryCount > 1 {
			r.sleep(tick * time.Duration(r.random.IntN(20)))
		}
	}
	return hasSucceeded
}

// query sends statement to a database. A sandbox connects once, so a rerun writes more than a warm first run.
func (r *run) query(statement string, latency time.Duration) {
	if !r.hasConnection {
		r.hasConnection = true
		r.write("")
		r.write("handshake")
		r.receiveReply()
	}
	r.write(statement)
	r.sleep(latency)
	r.receiveReply()
}

func (r *run) receiveReply() { r.inputAt, r.isInputLast = r.now, true }

// sendBytes is a network write that needs no reply.
func (r *run) sendBytes() { r.write("bytes") }

// write takes no text for a connection attempt.
func (r *run) write(text string) {
	if r.ignoresWrites {
		return
	}
	write := Write{ByteCount: len(text), SinceInput: r.now.Sub(r.inputAt)}
	if r.isInputLast && write.SinceInput == 0 {
		write.SinceInput--
	}
	r.isInputLast = r.isInputLast && text == ""
	if r.hasNoFingerprints {
		defer clear(r.journal.writeCounts)
	}
	r.waitUntil(func() bool { return r.journal.AdmitWrite(write, r.now) })
	now := r.now
	if r.recordsEarlyWrites {
		now = now.Add(minTimeout)
	}
	entryCount := r.journal.BeginWrite(write, now)
	r.waitUntil(func() bool { return r.holdsNoWrite || r.journal.MayWrite() })
	r.commit(entryCount)
}

// sendRequest performs an operation by egress.
func (r *run) sendRequest(request string) (hasSucceeded bool) {
	r.write(request)
	result := r.startOperation(request, request)
	r.waitUntil(func() bool { return result.isDone })
	r.receiveReply()
	return !result.hasFailed
}

// runWithTimeout leaves task running at the timeout, as future.result(timeout) does.
func (r *run) runWithTimeout(timeout time.Duration, tasks ...func() bool) (haveAllSucceeded bool) {
	deadline, doneCount, successCount := r.now.Add(timeout), 0, 0
	for _, task := range tasks {
		r.startThread(r, func() {
			if task() {
				successCount++
			}
			doneCount++
		})
	}
	r.waitUntil(func() bool { return doneCount == len(tasks) || r.now.After(deadline) })
	return successCount == len(tasks)
}

type outcome int

const (
	confirmed outcome = iota
	failed
	diverged
	wrong
	killed
)

func (w *world) executeRun(handler func(*run) bool, box *sandbox, killTime time.Duration) outcome {
	if w.hasNoJournal {
		w.entries = nil
	}
	return w.followJournal(New(w.entries), handler, box, killTime)
}

func (w *world) followJournal(j *Journal, handler func(*run) bool, box *sandbox, killTime time.Duration) outcome {
	w.runCount++
	r := &run{world: w, sandbox: box, journal: j}
	if j.StartedAt, j.MayRecordV8 = w.now, !w.isBeforeV8; w.skipsCachedCalls {
		r.journal.unrepeated = slices.DeleteFunc(r.journal.unrepeated, func(index int) bool {
			call := w.entries[index].GetCall()
			return call != nil && slices.Contains(w.entries[0].GetHistory().GetRequestHashes(), shortenHash(call))
		})
	}
	result, startedAt := killed, w.now
	w.startThread(r, func() { result = map[bool]outcome{true: confirmed, false: failed}[handler(r)] })
	for result == killed && w.now.Sub(startedAt) < min(killTime, runTimeout) && !j.MustEnd() {
		w.advanceTime()
	}
	isKilled := result == killed && killTime < runTimeout && !j.MustEnd()
	j.EndRun()
	for _, current := range w.threads {
		if current.run == r {
			current.stop()
		}
	}
	for len(w.threads) > 0 {
		w.advanceTime()
	}
	switch {
	case isKilled:
		return killed
	case j.NeedsRestart():
		return w.followJournal(j.Restart(), handler, new(sandbox), killTime)
	case r.journal.HasDiverged():
		return diverged
	case result == confirmed:
		return confirmed
	default:
		return failed
	}
}

// executeInvocation draws a sandbox, a failure, a payment time, up to two kills and up to two retries from seed.
func executeInvocation(handler func(*run) bool, maxKillTime time.Duration, variant rules, seed uint64) outcome {
	scenario := rand.New(rand.NewPCG(seed, 0))
	newWorld := func(order string) *world {
		return &world{
			rules: variant, random: rand.New(rand.NewPCG(seed, scenario.Uint64())), now: time.Unix(1, 0), order: order,
			invocations: map[string]*invocation{}, effects: map[string]string{},
			failingOperation: []string{"", "charge", "mail"}[scenario.IntN(3)], paymentTime: time.Duration(scenario.IntN(2)*(8+scenario.IntN(12))) * tick,
		}
	}
	box := &sandbox{}
	for index := range scenario.IntN(3) {
		newWorld(fmt.Sprint("earlier-", index)).executeRun(handler, box, runTimeout)
	}
	w, retryCount := newWorld("order"), 2*scenario.IntN(2)
	var killTimes []time.Duration
	for range 1 + scenario.IntN(2) {
		killTimes = append(killTimes, time.Duration(1+scenario.IntN(int(maxKillTime/tick)))*tick)
	}
	result := killed
	for runCount := 0; result != confirmed && w.round <= retryCount; runCount, box = runCount+1, new(sandbox) {
		killTime := runTimeout
		if runCount < len(killTimes) {
			killTime = killTimes[runCount]
		}
		if result = w.executeRun(handler, box, killTime); result != killed {
			w.round++
		}
	}
	counts := map[string]int{}
	for _, operation := range w.effects {
		counts[operation]++
	}
	if isUndone := counts["release"]+counts["refund"] > 0; counts["charge"] > 1 || isUndone && (result == confirmed || counts["mail"] > 0) {
		return wrong
	}
	return result
}
