package calls

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

// Before cluster version 5, an ID had the number of the asynchronous retry that first made the call, and each try of a call had
// its own ID. Their callers have no journal, so a run looks for the IDs that it continues. Those of round r begin at the
// number of earlier IDs that r has continued, of which any may have failed since. The record lists some of them, alone or after
// "failed-" or "succeeded-", and "lost-r" after a lost run.

// setLegacyID gives draft the first ID that is not in the journal and has not failed in an earlier round. Without one,
// it prefers the next try of a failure to an unused ID.
func (c *caller) setLegacyID(ctx context.Context, draft *wire.JournalCall, request *lambdaapi.NestedCall, successCount int) error {
	isRecorded := map[string]bool{}
	c.readJournal(func(j *journal.Journal) {
		for _, call := range j.ListCalls() {
			isRecorded[call.FirstTryID] = true
		}
	})
	isListed := func(entry string) bool { return slices.Contains(c.release.CallIds, entry) }
	failedID, unusedID, lastRound := "", "", c.release.RetryCount
	passedCount := 0
	for round, index := uint32(0), 0; round <= lastRound; index++ {
		id := c.formatCallID(getFirstTryID(c.release), request, round, index)
		if isRecorded[id] {
			failedID, passedCount = "", passedCount+1
			continue
		}
		state, err := c.readState(ctx, request.Function, id)
		isKnown := state.GetStatus() != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION
		hasFailed := isListed("failed-"+id) || !request.IsAsync && state.GetResult().GetFunctionError() != "" && !isListed("succeeded-"+id)
		// A failure that has expired shows only in the later round that has replaced it.
		for later := round + 1; later <= lastRound && err == nil && !isKnown && !hasFailed && isListed(id) && !isListed("succeeded-"+id); later++ {
			hasFailed, err = c.isLegacyIDKnown(ctx, request, later, successCount)
		}
		switch {
		case err != nil:
			return err
		case hasFailed && round < lastRound:
			failedID, passedCount = id, passedCount+1
		case isKnown || isListed(id):
			draft.FirstTryId, draft.TryIndex = id, 0
			return nil
		case index >= successCount:
			if round == lastRound || isListed(fmt.Sprint("lost-", round)) {
				unusedID = cmp.Or(unusedID, id)
			}
			if index >= passedCount {
				round, index = round+1, -1
			}
		}
	}
	draft.FirstTryId = cmp.Or(draft.FirstTryId, failedID, unusedID)
	return nil
}

// isLegacyFailureOutdated reports whether the failure of id is of an earlier round that has not called again. If it has, the handler
// must get this failure, because its next call continues the next ID, which may have succeeded.
func (c *caller) isLegacyFailureOutdated(ctx context.Context, request *lambdaapi.NestedCall, id string) (bool, error) {
	var round uint32
	var index int
	if _, err := fmt.Sscanf(id, "call-%32s-%d-%d", new(string), &round, &index); err != nil || round == c.release.RetryCount {
		return false, err
	}
	hasCalledAgain, err := c.isLegacyIDKnown(ctx, request, round, index+1)
	return !hasCalledAgain, err
}

func (c *caller) isLegacyIDKnown(ctx context.Context, request *lambdaapi.NestedCall, round uint32, index int) (bool, error) {
	state, err := c.readState(ctx, request.Function, c.formatCallID(getFirstTryID(c.release), request, round, index))
	return state.GetStatus() != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION, err
}
