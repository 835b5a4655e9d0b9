package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/client"
)

func newForgetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget NODE...",
		Short: "Stop listing hosts, schedulers or gateways that are down for good",
		Long: `Stop listing hosts, schedulers or gateways that are down for good.

A forgotten node that starts again joins as a new one, and is not draining. To remove a store, use drain.`,
		RunE: withClient(func(ctx context.Context, c *client.Client, names []string) error {
			for _, name := range names {
				if err := c.ForgetNode(ctx, name); err != nil {
					return err
				}
				printNotice("%s is forgotten.", name)
			}
			return nil
		}),
	}
}
