// Command burst runs the nodes of a function runtime, and is its command-line client.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	serveIfExample()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printNotice("burst: %v", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "burst",
		Short: "A function runtime that starts thousands of sandboxes from snapshots in seconds",
		Long: `A function runtime that starts thousands of sandboxes from snapshots in seconds.

Client commands read BURST_ENDPOINT (comma-separated gateway URLs) and BURST_TOKEN,
or else use the local cluster that "burst cluster up" started last.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = info.Main.Version
	}
	root.PersistentFlags().BoolVar(&isJSONOutput, "json", false, "print JSON")

	addGroup(root, "Functions", newDeployCommand(), newUpdateCommand(), newInvokeCommand(), newInvocationsCommand(), newResultCommand(), newLogsCommand(), newEventCommand(), newReplayCommand(),
		newFunctionsCommand(), newVersionsCommand(), newPromoteCommand(), newAliasCommand(), newRollbackCommand(), newDeleteCommand(), newPrewarmCommand(), newReadyCommand(),
		newPauseCommand(true), newPauseCommand(false), newCancelCommand(), newRuntimeCommand())
	addGroup(root, "Clusters", newStatusCommand(), newDrainCommand(), newForgetCommand(), newAcceptLossCommand(), newFinalizeCommand(),
		newBackupCommand(), newTokenCommand(), newCertCommand())
	addNodeCommands(root)
	addArgumentChecks(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	if !root.ContainsGroup(title) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	}
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
