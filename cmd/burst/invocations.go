package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newInvocationsCommand() *cobra.Command {
	var options client.ListOptions
	var limit uint32
	command := &cobra.Command{
		Use:     "invocations NAME",
		Short:   "List a function's invocations, newest first",
		Example: "  burst invocations checkout --failed --since 10m",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			invocations, hasMore, err := listInvocations(ctx, c, arguments[0], options, int(limit))
			if err != nil {
				return err
			} else if hasMore {
				defer printNotice("These are the newest %d. --limit 0 lists all.", limit)
			}
			return printOutput(invocations, func(w io.Writer) {
				fmt.Fprintln(w, "ID\tTIME\tVERSION\tSTATE\tERROR TYPE")
				for _, invocation := range invocations {
					fmt.Fprintf(w, "%s\t%s\t%.12s\t%s\t%s\n", invocation.ID, invocation.Time.Local().Format("2006-01-02T15:04:05.000Z07:00"),
						invocation.Version, invocation.State, cmp.Or(invocation.ErrorType, "-"))
				}
			})
		}),
	}
	command.Flags().BoolVar(&options.OnlyFailed, "failed", false, "list only invocations whose result is an error")
	command.Flags().DurationVar(&options.Since, "since", 0, "list only invocations that arrived, or with --failed that failed, within this time, such as 10m")
	command.Flags().Uint32Var(&limit, "limit", api.MaxListLimit, "the most invocations to list; 0 is no limit")
	return command
}

// listInvocations reads pages until it has limit invocations. Zero is no limit.
func listInvocations(ctx context.Context, c *client.Client, function string, options client.ListOptions, limit int) (_ []api.InvocationSummary, hasMore bool, _ error) {
	invocations, limit := []api.InvocationSummary{}, cmp.Or(limit, math.MaxInt)
	for hasMore = true; hasMore && len(invocations) < limit; hasMore = options.Cursor != "" {
		options.Limit = min(api.MaxListLimit, limit-len(invocations))
		page, err := c.ListInvocations(ctx, function, options)
		if err != nil {
			return nil, false, err
		}
		invocations, options.Cursor = append(invocations, page.Invocations...), page.NextCursor
	}
	return invocations, hasMore, nil
}
