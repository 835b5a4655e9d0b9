package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newPrewarmCommand() *cobra.Command {
	var request api.PrewarmRequest
	var hold time.Duration
	command := &cobra.Command{
		Use:   "prewarm NAME --concurrency N [--at TIME]",
		Short: "Restore idle sandboxes ahead of a known burst",
		Long: `Restore idle sandboxes of a function's current version ahead of a known burst.

With --at, the cluster stores the request and runs it a minute before that time.
A later --at replaces it, and --concurrency 0 cancels it.`,
		Example: "  burst prewarm seat-hold --concurrency 5000 --at 2030-06-01T10:00:00+02:00",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			if hold < time.Second {
				return fmt.Errorf("--hold is %s, but must be at least 1s", hold)
			}
			request.HoldMs = uint32(min(hold.Milliseconds(), math.MaxUint32))
			result, err := c.Prewarm(ctx, arguments[0], request)
			if err != nil {
				return err
			}
			return printPrewarmResult(request, result)
		}),
	}
	flags := command.Flags()
	flags.Uint32Var(&request.Concurrency, "concurrency", 0, "number of sandboxes")
	flags.TimeVar(&request.At, "at", time.Time{}, []string{time.RFC3339}, "when they must be ready, in RFC 3339 format (default now)")
	flags.DurationVar(&hold, "hold", api.DefaultPrewarmHold, "how long after that time unused sandboxes are kept")
	cobra.CheckErr(command.MarkFlagRequired("concurrency"))
	return command
}

// printPrewarmResult fails if fewer sandboxes are ready than were requested.
func printPrewarmResult(request api.PrewarmRequest, result api.PrewarmResult) error {
	err := printOutput(result, func(w io.Writer) {
		switch {
		case request.Concurrency == 0:
			fmt.Fprintln(w, "No prewarm is scheduled.")
		case result.Scheduled:
			fmt.Fprintf(w, "Scheduled %d sandboxes for %s.\n", request.Concurrency, request.At.Format(time.RFC3339))
		default:
			fmt.Fprintf(w, "%d sandboxes are ready on %d hosts.\n", result.Sandboxes, result.Hosts)
		}
	})
	if err == nil && !result.Scheduled && result.Sandboxes < request.Concurrency {
		return fmt.Errorf("only %d of %d sandboxes are ready; look for free slots with `burst status`, and for a failing after-restore hook with `burst invoke`", result.Sandboxes, request.Concurrency)
	}
	return err
}
