package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newRuntimeCommand() *cobra.Command {
	command := &cobra.Command{Use: "runtime", Short: "Manage the interpreters on which the cluster builds packages"}
	command.AddCommand(newAddRuntimeCommand(), &cobra.Command{
		Use:   "list",
		Short: "List the cluster's runtimes",
		RunE: withOutput(func(ctx context.Context, c *client.Client, _ []string) ([]api.Runtime, error) {
			return c.ListRuntimes(ctx)
		}, writeRuntimes),
	}, &cobra.Command{
		Use:   "remove RUNTIME",
		Short: "Remove a runtime; deployed functions keep their copy",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return c.RemoveRuntime(ctx, arguments[0])
		}),
	})
	return command
}

func newAddRuntimeCommand() *cobra.Command {
	var source client.RuntimeSource
	var isFromMachine bool
	command := &cobra.Command{
		Use:   "add RUNTIME [IMAGE]",
		Short: "Store a runtime, or replace one",
		Long: `Store a runtime, or replace one. Deployed functions keep the runtime that they have.

The name is python, nodejs, java or provided, optionally with a version. IMAGE is a name in a
registry, an OCI layout directory or an archive of "docker save", with python3, node or java on its PATH.`,
		Example: "  burst runtime add python3.13 public.ecr.aws/lambda/python:3.13\n  burst runtime add python --copy-of python3.13",
		RunE: withOutput(func(ctx context.Context, c *client.Client, arguments []string) (api.Runtime, error) {
			if len(arguments) > 1 {
				source.Image = arguments[1]
			}
			if (isFromMachine || source.Interpreter != "") == (source.Image+source.CopyOf != "") {
				return api.Runtime{}, errors.New("name exactly one source: an IMAGE, --copy-of, or this machine with --from-machine or --interpreter")
			}
			bar := newByteProgressBar("Storing " + arguments[0])
			defer bar.Finish() //nolint:errcheck // only erases the bar
			source.Progress = bar
			return c.AddRuntime(ctx, arguments[0], source)
		}, func(w io.Writer, runtime api.Runtime) { writeRuntimes(w, []api.Runtime{runtime}) }),
	}
	flags := command.Flags()
	flags.StringVar(&source.CopyOf, "copy-of", "", "`RUNTIME` whose present content gets this name too")
	flags.BoolVar(&isFromMachine, "from-machine", false, "store this machine's interpreter and basic tools")
	flags.StringVar(&source.Interpreter, "interpreter", "", "as --from-machine, with this python, node or java executable")
	return command
}

func writeRuntimes(w io.Writer, runtimes []api.Runtime) {
	fmt.Fprintln(w, "RUNTIME\tID\tSTORED\tADDED\tIMAGE")
	for _, runtime := range runtimes {
		fmt.Fprintf(w, "%s\t%.12s\t%s\t%s\t%s\n", runtime.Name, runtime.ID, humanize.Bytes(runtime.StoredBytes),
			runtime.CreatedAt.Local().Format(time.DateTime), cmp.Or(runtime.Image, "(a machine's files)"))
	}
}

// completeRuntimeName also offers the languages, which need no runtime in the cluster.
func completeRuntimeName(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	names := []string{api.RuntimePython, api.RuntimeNodeJS, api.RuntimeJava, api.RuntimeProvided}
	if c, err := connect(); err == nil {
		runtimes, _ := c.ListRuntimes(command.Context()) // no cluster, no candidates
		for _, runtime := range runtimes {
			if runtime.Name != api.GetRuntimeLanguage(runtime.Name) {
				names = append(names, runtime.Name)
			}
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
