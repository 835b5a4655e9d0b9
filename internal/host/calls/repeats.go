package calls

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/wire"
)

// A call that follows the failure of an identical one is its repeat, whichever run makes it. A repeat is a new
// invocation, so no saved result changes, but it has the request ID of the first.
//
// Invariants:
//   - A request ID follows from the caller's identity, the series and the number of successes before it. It depends on
//     nothing that can expire or be lost with a run.
//   - A round is a run of an invocation and its reruns. A saved failure answers only the round that submitted it, and
//     every other goes on to the next repeat. A repeat that a replay has submitted belongs to no round.
//   - What a run reports or looks up only lets it pass failures that have expired. Without it, the callee would run
//     again under the same request ID.
//   - A report has the next index of each failed call, or an upper bound of it, up to which later runs look for a saved try.

// omittedCallsID takes the place of a request ID in the entry of a report that has repeats.maxOmittedIndex. It is part of the stored state.
const omittedCallsID = "omitted"

// GetRequestID returns the ID that the handler gets, which is equal in all repeats of a call.
func GetRequestID(release *wire.ReleaseRequest) string {
	return cmp.Or(release.CallContext.GetRequestId(), release.Run.InvocationId)
}

// repeats is what one run knows about failed calls. It is safe for concurrent use.
type repeats struct {
	// round is the value of wire.CallContext.CallerRound.
	round uint64
	// hasEarlierRun is set in a rerun, a retry and a repeat.
	hasEarlierRun bool
	// maxOmittedIndex is the highest next index among the calls that earlier reports have omitted, or zero.
	maxOmittedIndex int

	mu sync.Mutex
	// nextIndexes has the first repeat that is not known to have failed, by request ID.
	nextIndexes map[string]int
}

func newRepeats(release *wire.ReleaseRequest) *repeats {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %d", release.Run.InvocationId, release.ArrivalUnixNs, release.RetryCount))
	r := &repeats{round: binary.BigEndian.Uint64(digest[:]), nextIndexes: map[string]int{}}
	r.hasEarlierRun = release.Attempt > 1 || GetRequestID(release) != release.Run.InvocationId
	for _, id := range slices.Concat(release.CallIds, release.CallContext.CallIds) {
		requestID, repeatIndex := invoker.ParseRepeatID(id) // listNextIDs has written it
		if requestID == omittedCallsID {
			r.maxOmittedIndex, r.hasEarlierRun = max(r.maxOmittedIndex, repeatIndex), true
		} else {
			r.nextIndexes[requestID] = repeatIndex
		}
	}
	return r
}

func (r *repeats) getNextIndex(requestID string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nextIndexes[requestID]
}

func (r *repeats) recordFailure(requestID string, repeatIndex int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nextIndexes[requestID] = max(r.nextIndexes[requestID], repeatIndex+1)
}

// listNextIDs omits the calls with the fewest failures, so maxOmittedIndex is at most the number of failures divided by maxUsedIDCount.
func (r *repeats) listNextIDs() (ids []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	requestIDs := slices.SortedFunc(maps.Keys(r.nextIndexes), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.nextIndexes[b], r.nextIndexes[a]), cmp.Compare(a, b))
	})
	maxOmittedIndex := r.maxOmittedIndex
	for _, requestID := range requestIDs {
		if len(ids) < maxUsedIDCount {
			ids = append(ids, invoker.FormatRepeatID(requestID, r.nextIndexes[requestID]))
		} else {
			maxOmittedIndex = max(maxOmittedIndex, r.nextIndexes[requestID])
		}
	}
	if maxOmittedIndex > 0 {
		ids = append(ids, invoker.FormatRepeatID(omittedCallsID, maxOmittedIndex))
	}
	slices.Sort(ids)
	return ids
}

// step is the last invocation that has been submitted for an index of a series.
type step struct {
	successCount, repeatIndex int
	hasFailed                 bool
}

func (s *series) formatRequestID(successCount int) string {
	return formatID(s.formatPrefix(0), successCount)
}

// findStep requires that all indexes before index have been answered.
func (s *series) findStep(index int, known *repeats) step {
	s.mu.Lock()
	defer s.mu.Unlock()
	if index == len(s.steps) {
		var next step
		if index > 0 {
			if previous := s.steps[index-1]; previous.hasFailed {
				next = step{successCount: previous.successCount, repeatIndex: previous.repeatIndex + 1}
			} else {
				next.successCount = previous.successCount + 1
			}
		}
		next.repeatIndex = max(next.repeatIndex, known.getNextIndex(s.formatRequestID(next.successCount)))
		s.steps = append(s.steps, next)
	}
	return s.steps[index]
}

// saveStep ignores a step that a parallel try of the same call has passed.
func (s *series) saveStep(index int, current step) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current.repeatIndex >= s.steps[index].repeatIndex {
		s.steps[index] = current
	}
}

func (c *caller) completeRepeatableCall(ctx context.Context, w http.ResponseWriter, call *lambdaapi.NestedCall, try *try, onAnswer func()) error {
	current := try.series.findStep(try.index, c.repeats)
	requestID := try.series.formatRequestID(current.successCount)
	for ; ; current.repeatIndex++ {
		var err error
		if current.repeatIndex, err = c.skipExpiredFailures(ctx, call, requestID, current.repeatIndex); err != nil {
			return err
		}
		isSkipped := false
		callContext, err := c.buildCallContext(ctx, call, requestID, current.repeatIndex)
		if err == nil {
			err = c.completeCall(ctx, w, call, submission{
				id: invoker.FormatRepeatID(requestID, current.repeatIndex), callContext: callContext, onAnswer: onAnswer,
				checkOutcome: func(state *wire.InvocationState, err error) bool {
					if err != nil {
						return false
					}
					// An asynchronous call has retries of its own.
					if current.hasFailed = !call.IsAsync && state.Result.GetFunctionError() != ""; current.hasFailed {
						c.repeats.recordFailure(requestID, current.repeatIndex)
					}
					try.series.saveStep(try.index, current)
					isSkipped = current.hasFailed && state.CallerRound != c.repeats.round
					return isSkipped
				},
			})
		}
		if err != nil || !isSkipped {
			return err
		}
	}
}

// skipExpiredFailures returns the index of the next saved try if that of repeatIndex has expired, and otherwise repeatIndex.
// It looks one try past what the reports cover, because a lost run may have made that.
func (c *caller) skipExpiredFailures(ctx context.Context, call *lambdaapi.NestedCall, requestID string, repeatIndex int) (_ int, err error) {
	if !c.repeats.hasEarlierRun || call.IsAsync {
		return repeatIndex, nil
	}
	isUnknown := func(index int) bool {
		var state *wire.InvocationState
		state, err = c.readState(ctx, call.Function, invoker.FormatRepeatID(requestID, index))
		return err == nil && state.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION
	}
	for laterIndex := repeatIndex + 1; laterIndex <= max(repeatIndex, c.repeats.maxOmittedIndex)+1; laterIndex++ {
		if isUnknown(laterIndex) {
			continue
		}
		if err == nil && isUnknown(repeatIndex) {
			c.repeats.recordFailure(requestID, laterIndex-1)
			return laterIndex, nil
		}
		break
	}
	return repeatIndex, err
}

func (c *caller) buildCallContext(ctx context.Context, call *lambdaapi.NestedCall, requestID string, repeatIndex int) (_ *wire.CallContext, err error) {
	var previous *wire.InvocationState
	if repeatIndex > 0 {
		previous, err = c.readState(ctx, call.Function, invoker.FormatRepeatID(requestID, repeatIndex-1))
	}
	return &wire.CallContext{CallerFunction: c.function, CallerId: c.run.InvocationId, RequestId: requestID, CallerRound: c.repeats.round, ChainId: c.chainID, CallIds: previous.GetResult().GetCallIds()}, err
}

// readState does not wait for a result, so all of its time is the platform's.
func (c *caller) readState(ctx context.Context, function, id string) (state *wire.InvocationState, err error) {
	wait := c.stalls.beginWait(function+"/state", id, true)
	defer func() { c.endWait(wait, ctx.Err() != nil) }()
	err = repeatUntilFinal(ctx, func() (_ *wire.InvocationState, err error) {
		state, err = c.invoker.Get(ctx, function, id, 0)
		return state, err
	})
	if err == nil {
		wait.settle(nil)
	}
	return state, err
}
