package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/client"
)

func newAcceptLossCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "accept-loss SHARD...",
		Short: "Start shards again whose replicas are all lost",
		Long: `Start shards again whose replicas are all lost. burst status names them.

They get every function, but no invocation or result. A read of one of their IDs then gets 404, and a retry runs again.
A shard of which any store has the data is never changed.`,
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			var shards []uint32
			for _, argument := range arguments {
				shard, err := strconv.ParseUint(argument, 10, 32)
				if err != nil {
					return fmt.Errorf("SHARD is %q, expected a number that burst status names", argument)
				}
				shards = append(shards, uint32(shard))
			}
			if err := c.AcceptLoss(ctx, shards); err != nil {
				return err
			}
			printNotice("These shards serve again: %s.", strings.Join(arguments, ", "))
			return nil
		}),
	}
}
