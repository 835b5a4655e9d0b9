package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
)

// addArgumentChecks makes every command below parent refuse an empty argument, which is usually an
// unset shell variable, and show its usage with any error about arguments.
func addArgumentChecks(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() {
			// Cobra answers an unknown subcommand of a command that cannot run with exit status 0.
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
			addArgumentChecks(command)
		} else if command.Args != nil {
			command.Args = addUsage(cobra.MatchAll(command.Args, refuseEmptyArguments))
		}
	}
}

func refuseEmptyArguments(_ *cobra.Command, arguments []string) error {
	if slices.Contains(arguments, "") {
		return errors.New("an argument is empty")
	}
	return nil
}

func addUsage(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := check(command, arguments); err != nil {
			return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
		}
		return nil
	}
}
