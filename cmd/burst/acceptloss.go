package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newAcceptLossCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "accept-loss GROUP...",
		Short: "Let groups serve again that have lost most or all of their replicas",
		Long: `Let groups serve again that have lost most or all of their replicas. GROUP is a shard's number, catalog or directory. burst status names them.

A group continues from the replicas that it has left, which may lack its last writes. A shard that has none gets every function,
but no invocation or result. A read of a lost ID then gets 404, and a retry runs again. A group that has a leader is never changed.`,
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			var request api.AcceptLossRequest
			for _, argument := range arguments {
				switch shard, err := strconv.ParseUint(argument, 10, 32); {
				case argument == "catalog":
					request.Catalog = true
				case argument == "directory":
					request.Directory = true
				case err != nil:
					return fmt.Errorf("GROUP is %q, expected catalog, directory or a shard's number that burst status names", argument)
				default:
					request.Shards = append(request.Shards, uint32(shard))
				}
			}
			if err := c.AcceptLoss(ctx, request); err != nil {
				return err
			}
			printNotice("These groups serve again: %s.", strings.Join(arguments, ", "))
			return nil
		}),
	}
}
