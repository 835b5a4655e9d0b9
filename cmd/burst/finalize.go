package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newFinalizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "finalize",
		Short: "End an upgrade: enable the new formats, after which no node can be rolled back",
		Long: `End an upgrade: enable the new formats, after which no node can be rolled back.

It fails, and changes nothing, while a node runs the earlier release or a store is down.`,
		RunE: withOutput(func(ctx context.Context, c *client.Client, _ []string) (api.Finalization, error) {
			return c.FinalizeUpgrade(ctx)
		},
			func(w io.Writer, result api.Finalization) {
				fmt.Fprintf(w, "The cluster runs at version %d.\n", result.ClusterVersion)
			}),
	}
}
