package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newDeployCommand() *cobra.Command {
	var deployment client.Deployment
	var settings settingFlags
	var isStaged bool
	command := &cobra.Command{
		Use:     "deploy NAME [PATH] --runtime RUNTIME | --image IMAGE",
		Short:   "Snapshot a function from a directory, a zip file or an image, and make it current",
		Example: "  burst deploy hello ./hello --runtime python --handler app.handler\n  burst deploy shop --image registry.example.com/shop:7",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) (err error) {
			deployment.Function, deployment.Path = arguments[0], strings.Join(arguments[1:], "")
			if deployment.DeploySpec, err = settings.buildSpec(); err != nil {
				return err
			}
			deployment.NoPromote = isStaged
			if err := deployment.Validate(); err != nil {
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
	flags.StringVar(&settings.config.Runtime, "runtime", "", "python, nodejs, java, provided or another name of \"burst runtime list\"")
	flags.StringVar(&settings.config.Image, "image", "", "name in a registry, OCI layout directory or archive of \"docker save\", in place of PATH")
	flags.StringArrayVar(&deployment.Layers, "layer", nil, "`PATH` of a directory or zip file to merge into /opt (repeatable)")
	flags.StringVar(&deployment.Interpreter, "interpreter", "", "python, node or java executable of this machine, to upload in place of the cluster's runtime")
	flags.BoolVar(&isStaged, "no-promote", false, "stage the version, which gets no traffic until \"burst promote\"")
	command.MarkFlagsOneRequired("runtime", "image")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("runtime", completeRuntimeName))
	return command
}

func writeDeployed(w io.Writer, version api.Version) {
	fmt.Fprintf(w, "Deployed %s\nVersion:\t%s\n", version.Function, version.Version)
	if version.IsStaged {
		fmt.Fprintln(w, "Traffic:\tnone until \"burst promote\"")
	}
	if version.Config.Image != "" {
		fmt.Fprintf(w, "Image:\t%s\n", version.Config.Image)
	}
	if version.Report != nil {
		fmt.Fprintf(w, "Snapshot mode:\t%s; a sandbox started in %.1f ms\n", version.SnapshotMode, version.Report.StartMs)
	}
	fmt.Fprintf(w, "Snapshot:\t%s, stored in %s, of which %s new\n",
		humanize.Bytes(version.SnapshotBytes), humanize.Bytes(version.StoredBytes), humanize.Bytes(*version.NewBytes))
	fmt.Fprintf(w, "Working set:\t%s\n", humanize.Bytes(version.WorkingSetBytes))
	if version.Config.HasURL() {
		fmt.Fprintf(w, "URL:\t%s%s/ on every gateway (%s)\n", api.URLPathPrefix, version.Function, version.Config.URL)
	}
	printDeployReport(w, version.SnapshotMode, version.Report)
}
