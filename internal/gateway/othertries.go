package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

const refusedReplayRemedy = "if its side effects are still missing, read its event with `burst event` and submit that with `burst invoke`"

// legacyCallIDPattern captures the series, the caller's round and the index of an unnamed call.
var legacyCallIDPattern = regexp.MustCompile(`^(call-[0-9a-f]{32})-([0-9]{1,2})-([0-9]{1,4})$`)

// findUnrecordedTry returns the ID of a try that has followed failed without marking it, or "" if replayID may be submitted.
// It fails if such a try cannot be ruled out.
func (g *Gateway) findUnrecordedTry(w http.ResponseWriter, r *http.Request, failed *wire.FailedEvent, replayID string) (string, error) {
	function, failedID := r.PathValue("function"), r.PathValue("id")
	legacySeries := getLegacySeries(failedID, failed)
	if _, isPossible := getUnrecordedTryTime(failedID, failed); !isPossible {
		return "", nil
	}
	state, err := g.invoker.Get(r.Context(), function, replayID, 0)
	if err != nil || state.Status != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION {
		return replayID, invoker.DescribeUnconfirmed(w, replayID, err)
	}
	if legacySeries != "" {
		if laterID, err := g.findLaterLegacyTry(r.Context(), function, failedID); err != nil || laterID != "" {
			return laterID, invoker.DescribeUnconfirmed(w, replayID, err)
		}
	}
	unprefixedID := strings.TrimPrefix(replayID, urlresponse.IDPrefix)
	checks, ctx := errgroup.WithContext(r.Context())
	for shard := uint32(1); int(shard) <= g.Router.ShardCount(); shard++ {
		if legacySeries != "" || shard == g.Router.ShardFor(function, replayID) || shard == g.Router.ShardFor(function, unprefixedID) {
			checks.Go(func() error {
				return checkShardHasNoTry(ctx, g.newShardClient(shard), shard, function, failedID, failed)
			})
		}
	}
	return "", checks.Wait()
}

// getUnrecordedTryTime returns a time before the submit of any try that has not marked failed. A caller's repeat marks
// no event, and neither did a replay before cluster version 4. An interrupted replay leaves only its intent.
func getUnrecordedTryTime(failedID string, failed *wire.FailedEvent) (earliestUnixNs int64, isPossible bool) {
	if failed.IsReplayed == nil || failed.CallContext.GetRequestId() != "" || getLegacySeries(failedID, failed) != "" {
		return failed.EarliestCompletionUnixNs, true
	}
	return failed.ReplayIntentUnixNs, failed.ReplayIntentUnixNs != 0
}

// getLegacySeries returns "" unless failed is a synchronous unnamed call in a chain that began before cluster version 5.
func getLegacySeries(failedID string, failed *wire.FailedEvent) string {
	if match := legacyCallIDPattern.FindStringSubmatch(failedID); match != nil && failed.CallContext == nil && !failed.IsAsync {
		return match[1]
	}
	return ""
}

// checkShardHasNoTry covers the tries that a lookup by ID misses: those in another series, and those that have expired.
// It reads the watermark last, so that an expiry during the lookups counts.
func checkShardHasNoTry(ctx context.Context, client wire.LedgerClient, shard uint32, function, failedID string, failed *wire.FailedEvent) error {
	if series := getLegacySeries(failedID, failed); series != "" {
		eventHash := sha256.Sum256(failed.Event)
		equal, err := client.FindEqualCall(ctx, &wire.FindEqualCallRequest{
			Shard: shard, Function: function, Series: series, EventHash: eventHash[:], ArrivalUnixNs: failed.ArrivalUnixNs,
		})
		if err != nil {
			return err
		} else if equal.InvocationId != "" {
			return problem.New(http.StatusConflict, "invocation %q of an earlier release is not replayed, because %q has the same event and may be another try of that call; %s",
				failedID, equal.InvocationId, refusedReplayRemedy)
		}
	}
	watermark, err := client.GetExpiryWatermark(ctx, &wire.ShardStatusRequest{Shard: shard})
	if earliestUnixNs, _ := getUnrecordedTryTime(failedID, failed); err == nil && earliestUnixNs < watermark.UnixNs {
		return problem.New(http.StatusNotFound, "invocation %q is not replayed, because a later try may have succeeded and expired; %s", failedID, refusedReplayRemedy)
	}
	return err
}

// findLaterLegacyTry returns the ID of an identical call that followed the failure of failedID in a chain of calls of a release
// before cluster version 5, or "". That is the round's next index, or one of a later round, which begins after the successes.
func (g *Gateway) findLaterLegacyTry(ctx context.Context, function, failedID string) (string, error) {
	match := legacyCallIDPattern.FindStringSubmatch(failedID)
	if match == nil {
		return "", nil
	}
	failedRound, _ := strconv.Atoi(match[2]) // the pattern admits only digits
	failedIndex, _ := strconv.Atoi(match[3])
	for round := failedRound; round <= api.MaxAsyncRetries; round++ {
		firstIndex, lastIndex := 0, failedIndex
		if round == failedRound {
			firstIndex, lastIndex = failedIndex+1, failedIndex+1
		}
		for index := firstIndex; index <= lastIndex; index++ {
			id := fmt.Sprintf("%s-%d-%d", match[1], round, index)
			if state, err := g.invoker.Get(ctx, function, id, 0); err != nil {
				return "", err
			} else if state.Status != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION {
				return id, nil
			}
		}
	}
	return "", nil
}
