package calls

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

// The ID of an unnamed call follows from its caller's ID and event, from its request, and from the number of identical
// calls that have succeeded before it. It depends on nothing that can expire or be lost, not even on the journal, which
// a backup may lack. A call that follows the failure of an identical one is its next try: a new invocation, whose
// handler gets the same request ID.
//
// The formats in this file are stored state.

// GetRequestID returns the ID that the handler gets, which is equal in all tries of a call.
func GetRequestID(release *wire.ReleaseRequest) string {
	return cmp.Or(release.CallContext.GetHandlerRequestId(), getFirstTryID(release))
}

func getFirstTryID(release *wire.ReleaseRequest) string {
	return cmp.Or(release.CallContext.GetRequestId(), release.Run.InvocationId)
}

// getChainID returns nil unless a release before cluster version 6 has begun the chain of calls.
func getChainID(release *wire.ReleaseRequest) *wire.ChainID {
	if release.CallContext == nil {
		return &wire.ChainID{RootArrivalUnixNs: cmp.Or(release.RootArrivalUnixNs, release.ArrivalUnixNs)}
	}
	return release.CallContext.ChainId
}

// hashRequest leaves out the client context, because tracing libraries put their IDs there.
func hashRequest(request *lambdaapi.NestedCall) requestHash {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %t %q %x", request.GetTarget(), request.IsAsync, request.Name, request.PayloadHash))
	return requestHash(digest[:])
}

// formatCallID takes a round other than zero only for the calls of releases before cluster version 5.
func (c *caller) formatCallID(callerID string, request *lambdaapi.NestedCall, round uint32, index int) string {
	identity := fmt.Sprintf("%s %q ", c.function, callerID)
	switch chainID := getChainID(c.release); {
	case chainID == nil:
		identity += fmt.Sprintf("%x", c.release.EventHash)
	case chainID.RootArrivalUnixNs != 0:
		identity += fmt.Sprint(chainID.RootArrivalUnixNs)
	default:
		identity += fmt.Sprintf("%x %d %d", c.release.EventHash, chainID.RootPeriod, chainID.OldestBucketId)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %t %x", identity, request.GetTarget(), request.IsAsync, request.PayloadHash))
	return fmt.Sprintf("call-%x-%d-%d", digest[:16], round, index)
}

// draftCall returns the entry of a call, in case it is not recorded yet.
func (c *caller) draftCall(ctx context.Context, request *lambdaapi.NestedCall, hash requestHash, occurrence uint32) (*wire.JournalCall, error) {
	draft := &wire.JournalCall{Function: request.Function, RequestHash: hash[:], Occurrence: occurrence, FirstTryId: request.Name}
	if request.Name != "" {
		return draft, nil
	}
	var successCount int
	c.readJournal(func(j *journal.Journal) {
		successCount = j.CountSuccesses(hash[:], occurrence)
		if previous := j.FindCall(hash[:], occurrence-1); previous != nil && previous.HasFailed() {
			draft.FirstTryId, draft.TryIndex = previous.FirstTryID, uint32(previous.TryIndex+1)
		}
	})
	if getChainID(c.release).GetRootArrivalUnixNs() != 0 {
		return draft, c.setLegacyID(ctx, draft, request, successCount)
	}
	draft.FirstTryId = cmp.Or(draft.FirstTryId, c.formatCallID(getFirstTryID(c.release), request, 0, successCount))
	return draft, nil
}

func (c *caller) buildCallContext(request *lambdaapi.NestedCall, call *journal.Call) *wire.CallContext {
	callContext := &wire.CallContext{Nonce: c.release.CallContext.GetNonce()}
	chainID := getChainID(c.release)
	if chainID != nil {
		callContext.ChainId = &wire.ChainID{RootPeriod: chainID.RootPeriod, RootArrivalUnixNs: chainID.RootArrivalUnixNs}
	}
	if request.Name != "" {
		return callContext
	}
	// A round is a run of an invocation and its reruns.
	round := sha256.Sum256(fmt.Appendf(nil, "%q %d %d", c.run.InvocationId, c.release.ArrivalUnixNs, c.release.RetryCount))
	callContext.RequestId, callContext.CallerRound = call.FirstTryID, binary.BigEndian.Uint64(round[:])
	callContext.CallerFunction, callContext.CallerId = c.function, c.run.InvocationId
	// Without an SDK's ID, a retry after a timeout looks like the next identical call. Both run, under one request ID.
	index := call.SuccessCount
	if !request.HasSDKID {
		index = 0
	}
	if id := c.formatCallID(GetRequestID(c.release), request, 0, index); id != call.FirstTryID && chainID == nil {
		callContext.HandlerRequestId = id
	}
	return callContext
}

// isForeignTry reports whether the invocation with id and state cannot answer the call that was submitted with callContext. It then
// belongs to an earlier use of an expired ID, or is the failure of an earlier round or of an operator's replay.
func (c *caller) isForeignTry(ctx context.Context, request *lambdaapi.NestedCall, callContext *wire.CallContext, id string, state *wire.InvocationState) (bool, error) {
	switch _, tryIndex := invoker.ParseRepeatID(id); {
	case request.Name != "" || lambdaapi.IsRejection(state):
		return false, nil
	case state.CallNonce != callContext.Nonce:
		return true, nil
	case request.IsAsync || state.Result.FunctionError == "": // An asynchronous call has retries of its own.
		return false, nil
	case state.CallerRound == 0 && tryIndex == 0: // Only a first try from before cluster version 5, and a replay, have no round.
		return c.isLegacyFailureOutdated(ctx, request, id)
	default:
		return state.CallerRound != callContext.CallerRound, nil
	}
}
