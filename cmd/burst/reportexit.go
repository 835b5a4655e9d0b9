//go:build linux && amd64

package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/node"
)

func newReportExitCommand() *cobra.Command {
	var config node.Config
	command := &cobra.Command{
		Use:   node.ReportExitCommand + " --instance-id ID NODE_FLAGS...",
		Short: "Wait for the end of standard input, then tell the cluster that a host has exited",
		Long: `Wait for the end of standard input, then tell the cluster that a host has exited.

A host starts this command itself. A supervisor that kills the host's children with it should run the command
after the host's exit, with the host's flags. Never run it while the host runs.`,
		Hidden:             true,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(command *cobra.Command, _ []string) error {
			// A signal that stops the host may be sent to this process too, and the report must still follow.
			signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			return node.ReportExit(context.WithoutCancel(command.Context()), config, os.Stdin)
		},
	}
	command.Flags().AddFlagSet(newNodeFlags(&config, new(slog.Level)))
	return command
}
