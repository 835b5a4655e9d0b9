package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newDeployCommand() *cobra.Command {
	var deployment client.Deployment
	var settings settingFlags
	command := &cobra.Command{
		Use:     "deploy NAME PATH --runtime RUNTIME",
		Short:   "Snapshot a function from a directory or zip file, and make it current",
		Example: "  burst deploy hello ./hello --runtime python --handler app.handler",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) (err error) {
			deployment.Function, deployment.Path = arguments[0], arguments[1]
			if deployment.DeploySpec, err = settings.buildSpec(); err != nil {
				return err
			}
			if err := errors.Join(api.ValidateFunctionName(deployment.Function), deployment.Normalize()); err != nil {
				return err
			}
			return runVersionChange(ctx, c, deployment.Function, writeDeployed, func() (api.Version, error) {
				bar := newByteProgressBar("Uploading and snapshotting " + deployment.Function)
				defer bar.Finish() //nolint:errcheck // only erases the bar
				deployment.Progress = bar
				return c.Deploy(ctx, deployment)
			})
		}),
	}
	settings.addTo(command)
	flags := command.Flags()
	flags.StringVar(&settings.config.Runtime, "runtime", "", "python, nodejs or provided")
	flags.StringVar(&deployment.Interpreter, "interpreter", "", "python or node executable to include (default: the one on PATH)")
	cobra.CheckErr(command.MarkFlagRequired("runtime"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("runtime",
		cobra.FixedCompletions([]string{api.RuntimePython, api.RuntimeNodeJS, api.RuntimeProvided}, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

func writeDeployed(w io.Writer, version api.Version) {
	fmt.Fprintf(w, "Deployed %s\nVersion:\t%s\n", version.Function, version.Version)
	if version.Report != nil {
		fmt.Fprintf(w, "Snapshot mode:\t%s; a sandbox started in %.1f ms\n", version.SnapshotMode, version.Report.StartMs)
	}
	fmt.Fprintf(w, "Snapshot:\t%s, stored in %s, of which %s new\n",
		humanize.Bytes(version.SnapshotBytes), humanize.Bytes(version.StoredBytes), humanize.Bytes(*version.NewBytes))
	fmt.Fprintf(w, "Working set:\t%s\n", humanize.Bytes(version.WorkingSetBytes))
	if version.Config.HasURL() {
		fmt.Fprintf(w, "URL:\t%s%s/ on every gateway (%s)\n", api.URLPathPrefix, version.Function, version.Config.URL)
	}
	printDeployReport(w, version.Report)
}
