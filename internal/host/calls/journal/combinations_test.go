package journal

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// This file draws handlers from parts, because each list of chosen ones has lacked the next tester's.

func doNothing(*run) bool { return true }

func buildSeriesOfQueries(r *run) bool {
	for index := range 12 {
		r.query("select row"+strings.Repeat(" ", index%3), r.drawLatency(tick, 2*tick, 4*tick))
	}
	return true
}

func queryWithRandomLength(r *run) bool {
	r.query("select buyer", 6*tick)
	r.query("select"+strings.Repeat(" ", 20+r.random.IntN(20)), 0)
	return true
}

func queryAfterASleep(r *run) bool {
	r.sleep(6 * tick)
	r.query("select buyer", tick)
	return true
}

func runWorkersWithQueries(r *run) bool {
	nextIndex := 0
	work := func() bool {
		for nextIndex < 4 {
			request := fmt.Sprint("seats hold ", r.order, nextIndex, " takes=300ms")
			nextIndex++
			r.query("select seat", r.drawLatency(0, tick, 3*tick))
			r.call(request)
		}
		return true
	}
	return r.runWithTimeout(time.Hour, work, work)
}

var (
	// earlierSteps take up to 1.5 s.
	earlierSteps = map[string]func(*run) bool{
		"no step": doNothing, "slow call": holdSlowly, "steady query": buildSteadyQueries(20 * tick),
		"uneven query": buildQueries(0, 30*tick), "workers": runWorkersWithQueries,
	}
	branches = map[string]func(*run) bool{
		"no branch": doNothing, "uneven queries": unevenQueries, "cold queries": withColdStart(fastQueries),
		"series of queries": buildSeriesOfQueries, "query of random length": queryWithRandomLength, "query after a sleep": queryAfterASleep,
		"queries and calls": withParallelCalls(fastQueries),
	}
	releases = map[string]sender{"release by egress": byEgress, "release by a call": byCall, "release like a query": releaseLikeAQuery}
	mails    = map[string]sender{"mail by egress": byEgress, "mail by a call": byCall}
	timers   = map[string]sender{"no timer": byCall, "SDK timeout": payWithSDKTimeout, "open timeout": byCall, "long timer": byCall}
)

func drawPart[Part any](random *rand.Rand, parts map[string]Part, names *[]string) Part {
	name := slices.Sorted(maps.Keys(parts))[random.IntN(len(parts))]
	*names = append(*names, name)
	return parts[name]
}

// drawnHandler pays beside two branches. A long timer also covers the earlier step. No operation fails.
type drawnHandler struct {
	// names has those of the parts. The first two are the timer and the payment.
	names                      []string
	pay, release, mail         sender
	step, branch, secondBranch func(*run) bool
	paymentTime                string
	hasColdClient              bool
	// The SDK takes firstSendTime or rerunSendTime to send the payment, after its timer has begun.
	firstSendTime, rerunSendTime time.Duration
	// hasUnseenUndo is set if an answer has arrived between the timer and the first output of the release. That output then looks
	// like one that acts on the answer, which is a limit in docs/calls.md.
	hasUnseenUndo bool
}

func drawHandler(random *rand.Rand) *drawnHandler {
	h := &drawnHandler{}
	h.pay, h.paymentTime = drawPart(random, timers, &h.names), drawPart(random, map[string]string{"fast payment": "600ms", "slow payment": "4s"}, &h.names)
	h.step, h.branch = drawPart(random, earlierSteps, &h.names), drawPart(random, branches, &h.names)
	h.secondBranch = drawPart(random, map[string]func(*run) bool{"no metrics": doNothing, "metrics": sendMetricsIfWarm}, &h.names)
	h.release, h.mail = drawPart(random, releases, &h.names), drawPart(random, mails, &h.names)
	h.hasColdClient = drawPart(random, map[string]bool{"warm client": false, "cold client": true}, &h.names)
	return h
}

// drawHandlerWithColdSDK leaves the timers little time to spare. No rerun's SDK alone outlasts the timer of its call.
func drawHandlerWithColdSDK(random *rand.Rand) *drawnHandler {
	h := drawHandler(random)
	for h.names[0] == "SDK timeout" {
		h = drawHandler(random)
	}
	if h.paymentTime == "600ms" {
		h.paymentTime = drawPart(random, map[string]string{"0.6 s": "600ms", "0.8 s": "800ms"}, &h.names)
	}
	h.firstSendTime = drawPart(random, map[string]time.Duration{"warm": 0, "warm again": 0, "cold": 6 * tick, "at the timer": 19 * tick, "after the timer": 23 * tick}, &h.names)
	h.rerunSendTime = drawPart(random, map[string]time.Duration{"fast rerun": 2 * tick, "slow rerun": 8 * tick, "slower rerun": 14 * tick}, &h.names)
	return h
}

func (h *drawnHandler) handle(r *run) bool {
	r.failingOperation = ""
	timeout, isBranchDone, isAnswered := time.Hour, false, false
	if h.names[0] == "long timer" {
		timeout = 2500 * time.Millisecond
	}
	charge := func() bool {
		if r.runCount == 1 {
			r.sleep(h.firstSendTime)
		} else {
			r.sleep(h.rerunSendTime)
		}
		isAnswered = h.pay(r, "payment charge "+r.order+" takes="+h.paymentTime)
		return isAnswered
	}
	isPaid := r.runWithTimeout(timeout, func() bool {
		h.step(r)
		r.startThread(r, func() { isBranchDone = h.branch(r) })
		r.startThread(r, func() { h.secondBranch(r) })
		if h.names[0] == "open timeout" {
			return r.runWithTimeout(paymentTimeout, charge)
		}
		return charge()
	})
	if isPaid {
		h.mail(r, "mailer mail "+r.order)
	} else {
		if h.hasColdClient && r.runCount > 1 {
			r.sleep(15 * tick)
			r.write("handshake")
		}
		h.hasUnseenUndo = h.hasUnseenUndo || isAnswered && r.order == "order"
		h.release(r, "returns release seat-12")
	}
	r.waitUntil(func() bool { return isBranchDone })
	r.query("store the order", time.Second)
	return isPaid
}

// countDrawnOutcomes groups the outcomes by timer and payment. It leaves out the wrong ones that follow an unseen undo.
func countDrawnOutcomes(draw func(*rand.Rand) *drawnHandler, variant rules) (counts map[string]outcomeCounts, unseenUndoCount int) {
	counts = map[string]outcomeCounts{}
	for seed := range 20 * *seedCount {
		h := draw(rand.New(rand.NewPCG(seed, 1)))
		result, group := executeInvocation(h.handle, timedKillTime, variant, seed), h.names[0]+", "+h.names[1]
		if result == wrong && h.hasUnseenUndo {
			unseenUndoCount++
			continue
		}
		groupCounts := counts[group]
		groupCounts[result]++
		counts[group] = groupCounts
	}
	return counts, unseenUndoCount
}

func hasWrongDrawnOutcome(variant rules) bool {
	counts, _ := countDrawnOutcomes(drawHandler, variant)
	return slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(group outcomeCounts) bool { return group[wrong] > 0 })
}

func TestDrawnHandlersNeverConfirmAReleasedSeat(t *testing.T) {
	t.Parallel()
	counts, unseenUndoCount := countDrawnOutcomes(drawHandler, rules{})
	t.Logf("wrong after an unseen undo: %d", unseenUndoCount)
	assert.Less(t, unseenUndoCount, int(*seedCount)/20)
	for _, group := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s: confirmed, failed, diverged and wrong: %v", group, counts[group])
		assert.Zero(t, counts[group][wrong], group)
		if strings.HasPrefix(group, "no timer") {
			assert.Less(t, 200*counts[group][diverged], counts[group][confirmed], group)
		}
	}
}
