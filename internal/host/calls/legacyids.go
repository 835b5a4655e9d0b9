package calls

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

// Before cluster version 5, an ID had the number of the asynchronous retry that first made the call, and each try of a call had
// its own ID. Their callers have no journal, so a run looks for the IDs that it continues. Those of round r begin at the
// number of successes before r. The record lists some of them, alone or after "failed-" or "succeeded-", and "lost-r" after a lost run.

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
	for round, index := uint32(0), 0; round <= lastRound; index++ {
		id := c.formatCallID(getFirstTryID(c.release), request, round, index)
		if isRecorded[id] {
			failedID = ""
			continue
		}
		state, err := c.readState(ctx, request.Function, id)
		if err != nil {
			return err
		}
		hasFailed := isListed("failed-"+id) || !request.IsAsync && state.Result.GetFunctionError() != "" && !isListed("succeeded-"+id)
		switch {
		case hasFailed && round < lastRound:
			failedID = id
		case state.Status != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION || isListed(id):
			draft.FirstTryId, draft.TryIndex = id, 0
			return nil
		case index >= successCount:
			if round == lastRound || isListed(fmt.Sprint("lost-", round)) {
				unusedID = cmp.Or(unusedID, id)
			}
			round, index = round+1, -1
		}
	}
	draft.FirstTryId = cmp.Or(draft.FirstTryId, failedID, unusedID)
	return nil
}

func (c *caller) isLegacyIDOfThisRound(id string) bool {
	return strings.Split(id, "-")[2] == fmt.Sprint(c.release.RetryCount)
}
