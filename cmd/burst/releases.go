package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newPromoteCommand() *cobra.Command {
	var percent float64
	command := &cobra.Command{
		Use:     "promote NAME VERSION",
		Short:   "Make a retained version current, or give it a share of the traffic",
		Example: "  burst promote shop $VERSION --percent 5\n  burst promote shop $VERSION",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			writeVersion := func(w io.Writer, version api.Version) {
				fmt.Fprintf(w, "Version %s gets %v%% of the invocations of %s\n", version.Version, percent, version.Function)
			}
			return runTrafficChange(ctx, c, arguments[0], percent, writeVersion, func() (api.Version, error) { return c.Promote(ctx, arguments[0], arguments[1], percent) })
		}),
	}
	command.Flags().Float64Var(&percent, "percent", 100, "share of the invocations without a qualifier; 0 ends the canary")
	return command
}

func newAliasCommand() *cobra.Command {
	command := &cobra.Command{Use: "alias", Short: "Name a version, to invoke it as NAME:ALIAS; \"burst versions\" lists the aliases"}
	command.AddCommand(&cobra.Command{
		Use:   "set NAME ALIAS VERSION",
		Short: "Create an alias, or move it to another retained version",
		RunE: withOutput(func(ctx context.Context, c *client.Client, arguments []string) (api.Version, error) {
			return c.SetAlias(ctx, arguments[0], arguments[1], arguments[2])
		}, func(w io.Writer, version api.Version) { writeVersions(w, []api.Version{version}) }),
	}, &cobra.Command{
		Use:   "delete NAME ALIAS",
		Short: "Delete an alias",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return c.DeleteAlias(ctx, arguments[0], arguments[1])
		}),
	})
	return command
}

func writeReleases(w io.Writer, versions []api.Version) {
	fmt.Fprintln(w, "FUNCTION\tVERSION\tRUNTIME\tSNAPSHOT\tSTORED\tCREATED\tMODE\tTRAFFIC\tALIASES\tFAILED IN 1 MIN")
	for _, version := range versions {
		traffic, failures := fmt.Sprintf("%v%%", version.Percent), "unknown"
		if version.Percent == 0 && version.IsStaged {
			traffic = "staged"
		} else if version.Percent > 0 && version.IsPaused {
			traffic += ", paused"
		}
		if counts := version.Activity; counts != nil {
			failures = fmt.Sprintf("%d of %d", counts.FailureCount, counts.FailureCount+counts.SuccessCount)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", version.Function, version.Version, version.Config.Runtime, humanize.Bytes(version.SnapshotBytes),
			humanize.Bytes(version.StoredBytes), version.CreatedAt.Format(time.RFC3339), version.SnapshotMode, traffic, cmp.Or(strings.Join(version.Aliases, ","), "-"), failures)
	}
}
