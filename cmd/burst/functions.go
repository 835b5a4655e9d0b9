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

func newFunctionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "functions",
		Short: "List functions with their current versions",
		RunE: withOutput(func(ctx context.Context, c *client.Client, _ []string) ([]api.Version, error) {
			return c.ListFunctions(ctx)
		}, writeVersions),
	}
}

func newVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "versions NAME",
		Short: "List a function's retained versions, the current one first, with their traffic and their errors of the last minute",
		RunE: withOutput(func(ctx context.Context, c *client.Client, arguments []string) ([]api.Version, error) {
			return c.ListVersionActivity(ctx, arguments[0])
		}, writeReleases),
	}
}

func writeVersions(w io.Writer, versions []api.Version) {
	fmt.Fprintln(w, "FUNCTION\tVERSION\tRUNTIME\tSNAPSHOT\tSTORED\tCREATED\tMODE")
	for _, version := range versions {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", version.Function, version.Version, version.Config.Runtime,
			humanize.Bytes(version.SnapshotBytes), humanize.Bytes(version.StoredBytes), version.CreatedAt.Format(time.RFC3339), version.SnapshotMode)
	}
}

func newRollbackCommand() *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:   "rollback NAME [VERSION]",
		Short: "End a canary or undo the last deploy or update, or make a retained version current with its settings",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			function, versionID := arguments[0], strings.Join(arguments[1:], "")
			writeVersion := func(w io.Writer, version api.Version) { writeVersions(w, []api.Version{version}) }
			return runVersionChange(ctx, c, function, writeVersion, func() (api.Version, error) {
				if isDryRun {
					return findRollbackTarget(ctx, c, function, versionID)
				}
				return c.Rollback(ctx, function, versionID)
			})
		}),
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the version and the settings that would change")
	return command
}

func findRollbackTarget(ctx context.Context, c *client.Client, function, versionID string) (api.Version, error) {
	if versionID != "" {
		return c.GetVersion(ctx, function, versionID)
	}
	versions, err := c.ListVersions(ctx, function)
	if len(versions) > 0 && versions[0].Percent < 100 {
		return versions[0], nil
	} else if len(versions) > 0 && versions[0].PreviousConfig != nil {
		versions[0].Config, versions[0].PreviousConfig = *versions[0].PreviousConfig, nil
		return versions[0], nil
	} else if len(versions) < 2 || versions[1].IsStaged {
		return api.Version{}, cmp.Or(err, fmt.Errorf("function %q has no previous version", function))
	}
	return versions[1], nil
}

func newDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a function; its queued invocations are cancelled, and running ones finish",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return c.DeleteFunction(ctx, arguments[0])
		}),
	}
}
