package calls

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

type runEnd string

const (
	endNone         runEnd = ""
	endHandlerFails runEnd = "the handler fails"
	endHostDies     runEnd = "the host dies"
	endRerunFails   runEnd = "the host dies, and the rerun fails before its calls"
)

// callStep is what happens to one call. outcome is saved if its ID is new, and outcomeUnknown means that no shard accepts it.
type callStep struct {
	outcome    outcome
	isAnswered bool
	end        runEnd
}

func drawCallStep(random *rand.Rand) callStep {
	step, ends := callStep{outcome: outcome(random.IntN(3))}, []runEnd{endHandlerFails, endHostDies, endRerunFails}
	if step.isAnswered = step.outcome != outcomeUnknown && random.IntN(2) == 0; step.isAnswered {
		ends = append(ends, endNone, endNone)
	}
	step.end = ends[random.IntN(len(ends))]
	return step
}

// legacyChain is the record of a caller from before cluster version 5, and the shard of its callee.
type legacyChain struct {
	fakeCluster
	saved map[string]outcome
	// rounds has the wire.CallContext.CallerRound of each invocation that this release has submitted.
	rounds  map[string]uint64
	round   uint32
	callIDs []string
	// step applies to the open call, which abandon ends.
	step    callStep
	abandon func()
}

func newLegacyChain(saved map[string]outcome, round uint32, callIDs ...string) *legacyChain {
	c := &legacyChain{saved: saved, rounds: map[string]uint64{}, round: round, callIDs: callIDs}
	c.server = &Server{invoker: invoker.New(invoker.Config{Router: c, Ledger: c}), journals: &c.journals, getClusterVersion: getLatestVersion, connect: func() {}}
	return c
}

func (c *legacyChain) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	id := call.Submit.GetInvocationId() + call.Get.GetInvocationId()
	if call.Submit != nil {
		if c.saved[id] == outcomeUnknown {
			c.saved[id], c.rounds[id] = c.step.outcome, call.Submit.CallContext.CallerRound
		}
		if !c.step.isAnswered {
			c.abandon()
			return func() {}
		}
	}
	state := &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_COMPLETED, Result: &wire.Result{Body: []byte(id)}, CallerRound: c.rounds[id]}
	switch c.saved[id] {
	case outcomeUnknown:
		state = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION}
	case outcomeFailed:
		state.Result = &wire.Result{Body: []byte("{}"), FunctionError: "Error"}
	case outcomeSucceeded:
	}
	replies <- state
	return func() {}
}

// legacyRun is a run of either release. call returns the ID of a successful answer, or "".
type legacyRun struct {
	call func(callStep) (successID string)
	// fail is the end of a run whose handler has failed.
	fail func()
}

func (c *legacyChain) startEarlierRun(hasLostRun bool) legacyRun {
	run := earlierRun{round: c.round, entries: map[string]bool{}, saved: c.saved}
	for _, entry := range c.callIDs {
		run.entries[entry] = true
	}
	if hasLostRun {
		run.entries[fmt.Sprint("lost-", c.round)] = true
	}
	var findID func(int) string
	index := 0
	return legacyRun{
		call: func(step callStep) string {
			if findID == nil {
				findID = run.planIDs()
			}
			id := findID(index)
			if run.entries[id], index = true, index+1; c.saved[id] == outcomeUnknown {
				c.saved[id] = step.outcome
			}
			if step.isAnswered && c.saved[id] == outcomeSucceeded {
				run.entries["succeeded-"+id] = true
				return id
			} else if step.isAnswered {
				run.markFailed(id)
			}
			return ""
		},
		fail: func() { c.callIDs = slices.Sorted(maps.Keys(run.entries)) },
	}
}

func (c *legacyChain) startCurrentRun(t *testing.T) legacyRun {
	c.runCount++ // Any run may have a journal.
	run := c.startRun(t, c.round, c.callIDs)
	return legacyRun{
		call: func(step callStep) string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			c.step, c.abandon = step, cancel
			response := sendCall(ctx, run, "")
			synctest.Wait() // for the measurement of an abandoned call, which reads c.saved
			require.NotErrorIs(t, ctx.Err(), context.DeadlineExceeded, "the call has waited for a recorded one")
			if ctx.Err() != nil || response.Header().Get("X-Amz-Function-Error") != "" {
				return ""
			}
			return response.Body.String()
		},
		fail: func() { finishRun(t, run, nil) },
	}
}

// A handler repeats one call until it has a number of successes. Its run can end at any call, before or after the answer,
// and the call may not have been accepted. The upgrade precedes any of its runs.
func TestRerunsAcrossTheUpgradeSucceedOncePerNeededCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(1500) {
			random, chain := rand.New(rand.NewPCG(seed, 0)), newLegacyChain(map[string]outcome{}, 0)
			neededCount, faultCount, earlierRunCount := 1+random.IntN(3), random.IntN(16), random.IntN(8)
			hasLostRun, history := false, []string{fmt.Sprint("seed ", seed)}
			var received []string
			startRun := func() legacyRun {
				received = nil
				if earlierRunCount--; earlierRunCount >= 0 {
					history = append(history, fmt.Sprint("earlier run of round ", chain.round, chain.callIDs))
					return chain.startEarlierRun(hasLostRun)
				}
				history = append(history, fmt.Sprint("current run of round ", chain.round, chain.callIDs))
				return chain.startCurrentRun(t)
			}
			for run := startRun(); len(received) < neededCount; faultCount-- {
				step := callStep{outcome: outcomeSucceeded, isAnswered: true}
				if faultCount > 0 {
					step = drawCallStep(random)
				}
				id := run.call(step)
				if history = append(history, fmt.Sprintf("%+v got %q; saved %v", step, id, chain.saved)); id != "" {
					require.NotContains(t, received, id, "two calls got one result: %q", history)
					received = append(received, id)
				}
				if hasLostRun = hasLostRun || step.end == endHostDies || step.end == endRerunFails; step.end == endRerunFails {
					run = startRun()
				}
				if step.end == endHandlerFails || step.end == endRerunFails {
					run.fail()
					chain.round++
				}
				if step.end != endNone {
					run = startRun()
				}
				require.Greater(t, faultCount, -100, "the calls make no progress: %q", history)
			}
			for id, found := range chain.saved {
				require.Equal(t, found == outcomeSucceeded, slices.Contains(received, id), "%s: %q", id, history)
			}
		}
	})
}

// The record and the shard are what the earlier release has left. The result of an ID may have expired.
func TestRetryContinuesTheIDsOfAnEarlierRelease(t *testing.T) {
	firstID, secondRoundID := formatStoredID(0, 0), formatStoredID(1, 0)
	for name, test := range map[string]struct {
		round      uint32
		callIDs    []string
		saved      map[string]outcome
		expectedID string
	}{
		"a success has expired":                  {2, []string{firstID, "succeeded-" + firstID}, map[string]outcome{}, firstID},
		"a success has expired, and then failed": {2, []string{firstID, "succeeded-" + firstID}, map[string]outcome{firstID: outcomeFailed}, firstID + "-r1"},
		"a lost run has skipped a failure":       {1, []string{firstID}, map[string]outcome{firstID: outcomeFailed, secondRoundID: outcomeSucceeded}, secondRoundID},
		"that failure has expired":               {1, []string{firstID}, map[string]outcome{secondRoundID: outcomeSucceeded}, secondRoundID},
		"a lost run has continued a failure": {
			2, []string{firstID, "lost-1"}, map[string]outcome{firstID: outcomeFailed, formatStoredID(1, 1): outcomeSucceeded}, formatStoredID(1, 1),
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				run := newLegacyChain(test.saved, test.round, test.callIDs...).startCurrentRun(t)
				require.Equal(t, test.expectedID, run.call(callStep{outcome: outcomeSucceeded, isAnswered: true}))
			})
		})
	}
}

func TestRetryGetsAnEarlierFailureThatASuccessHasFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, success := newLegacyChain(map[string]outcome{formatStoredID(0, 0): outcomeFailed, formatStoredID(0, 1): outcomeSucceeded}, 0), callStep{outcome: outcomeSucceeded, isAnswered: true}
		first := chain.startCurrentRun(t)
		require.Empty(t, first.call(callStep{}))
		first.fail()
		chain.round++
		retry := chain.startCurrentRun(t)
		require.Equal(t, []string{"", formatStoredID(0, 1)}, []string{retry.call(success), retry.call(success)})
	})
}
