package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

// replayConcurrency hides the round trips of a long list without making a burst of it.
const replayConcurrency = 8

// replayDocument describes the replay of one failed invocation.
type replayDocument struct {
	FailedID string `json:"failed_id"`
	ID       string `json:"id,omitempty"`
	// State is that of the replay. It has finished only if an earlier command submitted it.
	State string `json:"state,omitempty"`
	Error string `json:"error,omitempty"`
}

func newReplayCommand() *cobra.Command {
	var since time.Duration
	var includesFailed, includesCancelled bool
	command := &cobra.Command{
		Use:   "replay NAME [ID...]",
		Short: "Submit the events of failed invocations again, once each",
		Long: `Submit the events of failed invocations again, once each, under new IDs and on the current version.

The command can be repeated: an invocation that has been replayed shows the state of its replay.
A replay that fails is a failed invocation of its own.`,
		Example: "  burst replay send-ticket --failed --since 10m",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			function, ids := arguments[0], arguments[1:]
			isByList := includesFailed || includesCancelled
			if isByList == (len(ids) > 0) || !isByList && since != 0 {
				return errors.New("expected either invocation IDs, or --failed or --cancelled with an optional --since")
			}
			if isByList {
				// The list is complete before the first replay, which may fail and join it.
				failed, _, err := listInvocations(ctx, c, function, client.ListOptions{OnlyFailed: true, Since: since}, 0)
				if err != nil {
					return err
				}
				for _, invocation := range slices.Backward(failed) {
					if isCancelled := invocation.ErrorType == api.ErrorCancelled; isCancelled && includesCancelled || !isCancelled && includesFailed {
						ids = append(ids, invocation.ID)
					}
				}
				if omittedCount := len(failed) - len(ids); omittedCount > 0 && !includesCancelled {
					fmt.Fprintf(os.Stderr, "Cancelled invocations left out: %d. --cancelled replays them.\n", omittedCount)
				}
			}
			replays, replayErr := replayInvocations(ctx, c, function, ids)
			return cmp.Or(printOutput(replays, func(w io.Writer) {
				fmt.Fprintln(w, "FAILED ID\tNEW ID\tSTATE")
				for _, replay := range replays {
					fmt.Fprintf(w, "%s\t%s\t%s\n", replay.FailedID, cmp.Or(replay.ID, "-"), cmp.Or(replay.State, replay.Error))
				}
			}), replayErr)
		}),
	}
	command.Flags().BoolVar(&includesFailed, "failed", false, "replay every invocation whose result is an error other than a cancellation")
	command.Flags().BoolVar(&includesCancelled, "cancelled", false, "replay every cancelled invocation")
	command.Flags().DurationVar(&since, "since", 0, "only those that got that result within this time, such as 10m")
	return command
}

// replayInvocations goes on after an invocation without an event or with a conflicting try, and stops at any other error.
func replayInvocations(ctx context.Context, c *client.Client, function string, ids []string) ([]replayDocument, error) {
	replays := make([]replayDocument, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(replayConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			invocation, err := c.Replay(ctx, function, id)
			if err != nil {
				replays[index] = replayDocument{FailedID: id, Error: err.Error()}
				if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && (problem.Status == http.StatusNotFound || problem.Status == http.StatusConflict) {
					return nil
				}
				return err
			}
			replays[index] = replayDocument{FailedID: id, ID: invocation.ID, State: api.StateUnfinished}
			getEvent := func() (event []byte) {
				event, err = c.GetEvent(ctx, function, id)
				return event
			}
			if invocation.FunctionError != "" || invocation.Completed && urlresponse.DescribeFailure(invocation.ID, invocation.Body, getEvent) != "" {
				replays[index].State = api.StateFailed
			} else if err != nil {
				return fmt.Errorf("read the event of %q to classify the result of its replay %q: %w", id, invocation.ID, err)
			} else if invocation.Completed {
				replays[index].State = api.StateSucceeded
			}
			return nil
		})
	}
	err := group.Wait()
	if err == nil && slices.ContainsFunc(replays, func(replay replayDocument) bool { return replay.Error != "" }) {
		err = errors.New("not every invocation was replayed")
	}
	return replays, err
}
