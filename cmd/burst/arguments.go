package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// addArgumentChecks gives every command below parent the checks and the completion that follow from its usage line.
func addArgumentChecks(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() {
			// Cobra answers an unknown subcommand of a command that cannot run with exit status 0.
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
			addArgumentChecks(command)
		} else if command.Args == nil {
			command.Args = checkArguments
		}
		if names := listArgumentNames(command); slices.Contains(names, "NAME") && !slices.Contains(names, "[PATH]") {
			command.ValidArgsFunction = completeFunctionName
		}
	}
}

// listArgumentNames returns the words between a command's name and its first flag: REQUIRED, [OPTIONAL] or REPEATED...
func listArgumentNames(command *cobra.Command) []string {
	positional, _, _ := strings.Cut(command.Use, " --")
	return strings.Fields(positional)[1:]
}

// checkArguments also refuses an empty argument, which is usually an unset shell variable.
func checkArguments(command *cobra.Command, arguments []string) (err error) {
	switch names := listArgumentNames(command); {
	case len(arguments) < len(names) && !strings.HasPrefix(names[len(arguments)], "["):
		err = fmt.Errorf("%s is missing", strings.TrimSuffix(names[len(arguments)], "..."))
	case len(arguments) > len(names) && !strings.Contains(strings.Join(names, ""), "..."):
		err = fmt.Errorf("unexpected argument %q", arguments[len(names)])
	case slices.Contains(arguments, ""):
		err = errors.New("an argument is empty")
	default:
		return nil
	}
	return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
}
