package main

import (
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

// deployFlags are the flags that need conversion before they enter a deployment.
type deployFlags struct {
	env         []string
	warmupPaths []string
	timeout     time.Duration
}

func newDeployCommand() *cobra.Command {
	var deployment client.Deployment
	var raw deployFlags
	command := &cobra.Command{
		Use:     "deploy NAME PATH --runtime RUNTIME",
		Short:   "Snapshot a function from a directory or zip file, and make it current",
		Example: "  burst deploy hello ./hello --runtime python --handler app.handler",
		Args:    cobra.ExactArgs(2),
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			deployment.Function, deployment.Path = arguments[0], arguments[1]
			if err := raw.applyTo(&deployment.DeploySpec); err != nil {
				return err
			}
			bar := newByteProgressBar("Uploading and snapshotting " + deployment.Function)
			deployment.Progress = bar
			version, err := c.Deploy(ctx, deployment)
			_ = bar.Finish() // only erases the bar
			if err != nil {
				return err
			}
			return printOutput(version, func(w io.Writer) {
				fmt.Fprintf(w, "Deployed %s\nVersion:\t%s\n", version.Function, version.Version)
				fmt.Fprintf(w, "Snapshot:\t%s, stored in %s, of which %s new\n",
					humanize.Bytes(version.SnapshotBytes), humanize.Bytes(version.StoredBytes), humanize.Bytes(*version.NewBytes))
				fmt.Fprintf(w, "Working set:\t%s\n", humanize.Bytes(version.WorkingSetBytes))
				printDeployReport(w, version.Report)
			})
		}),
	}
	flags := command.Flags()
	flags.StringVar(&deployment.Runtime, "runtime", "", "python, nodejs or provided")
	flags.StringVar(&deployment.Handler, "handler", "", "MODULE.FUNCTION, for python and nodejs")
	flags.StringVar(&deployment.Interpreter, "interpreter", "", "python or node executable to include (default: the one on PATH)")
	flags.StringArrayVar(&raw.env, "env", nil, "environment variable as `KEY=VALUE` (repeatable)")
	flags.Uint32Var(&deployment.MemoryMB, "memory", api.DefaultMemoryMB, "memory limit in MB")
	flags.DurationVar(&raw.timeout, "timeout", api.DefaultTimeout, "time limit of one invocation")
	flags.Uint32Var(&deployment.MaxConcurrency, "max-concurrency", 0, "cluster-wide cap on running invocations")
	flags.StringArrayVar(&deployment.AllowEgress, "allow-egress", nil, "`HOST:PORT` that the function may connect to (repeatable)")
	flags.BoolVar(&deployment.NoReuse, "no-reuse", false, "restore a fresh sandbox for every invocation")
	flags.BoolVar(&deployment.NoPreseed, "no-preseed", false, "put no chunk on any host ahead of demand")
	flags.StringArrayVar(&raw.warmupPaths, "warmup-event", nil, "`FILE` with a sample event that is safe to run at deploy (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("runtime"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("runtime",
		cobra.FixedCompletions([]string{api.RuntimePython, api.RuntimeNodeJS, api.RuntimeProvided}, cobra.ShellCompDirectiveNoFileComp)))
	return command
}

func (f deployFlags) applyTo(spec *api.DeploySpec) error {
	if f.timeout < time.Millisecond || f.timeout > api.MaxTimeout {
		return fmt.Errorf("--timeout %s must be between 1ms and %s", f.timeout, api.MaxTimeout)
	}
	spec.TimeoutMs = uint32(f.timeout.Milliseconds())
	spec.Env = map[string]string{}
	for _, entry := range f.env {
		key, value, ok := strings.Cut(entry, "=")
		if !ok {
			return fmt.Errorf("--env %q must be KEY=VALUE", entry)
		}
		spec.Env[key] = value
	}
	for _, path := range f.warmupPaths {
		event, err := readEventFile(path)
		if err != nil {
			return err
		}
		spec.WarmupEvents = append(spec.WarmupEvents, event)
	}
	return nil
}
