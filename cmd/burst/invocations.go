package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newInvocationsCommand() *cobra.Command {
	var options client.ListOptions
	var limit uint32
	command := &cobra.Command{
		Use:               "invocations NAME",
		Short:             "List a function's invocations, newest first",
		Example:           "  burst invocations checkout --failed --since 10m",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeFunctionName,
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			invocations := []api.InvocationSummary{}
			for hasMore := true; hasMore; {
				options.Limit = api.MaxListLimit
				if limit > 0 {
					options.Limit = min(options.Limit, int(limit)-len(invocations))
				}
				if options.Limit == 0 {
					defer printNotice("These are the newest %d. --limit 0 lists all.", limit)
					break
				}
				page, err := c.ListInvocations(ctx, arguments[0], options)
				if err != nil {
					return err
				}
				invocations = append(invocations, page.Invocations...)
				options.Cursor, hasMore = page.NextCursor, page.NextCursor != ""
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
	command.Flags().DurationVar(&options.Since, "since", 0, "list only invocations that arrived within this time, such as 10m")
	command.Flags().Uint32Var(&limit, "limit", api.MaxListLimit, "the most invocations to list; 0 is no limit")
	return command
}
