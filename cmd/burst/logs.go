package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newLogsCommand() *cobra.Command {
	command := newPayloadCommand("logs", "Print the end of a finished invocation's output, or follow a function's", (*client.Client).GetLogs,
		func(logs []byte) any { return string(logs) })
	command.Use = "logs NAME [ID]"
	isFollowing := command.Flags().BoolP("follow", "f", false, "print the output of every run, or of those with ID, as it is written")
	printSaved := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case *isFollowing:
			return withClient(followLogs)(command, arguments)
		case len(arguments) == 1:
			return errors.New("ID is missing; name an invocation, or use --follow")
		}
		return printSaved(command, arguments)
	}
	return command
}

func followLogs(ctx context.Context, c *client.Client, arguments []string) error {
	err := c.FollowLogs(ctx, arguments[0], func(line api.LogLine) (err error) {
		text := strings.TrimSuffix(line.Text, "\r")
		switch {
		case len(arguments) > 1 && line.ID != "" && line.ID != arguments[1]:
		case isJSONOutput:
			err = json.NewEncoder(getDataOutput()).Encode(line)
		case line.IsNotice:
			printNotice("%s", strings.TrimPrefix(strings.TrimSpace(line.Host+" "+line.ID)+": "+text, ": "))
		default:
			_, err = fmt.Fprintf(escapingWriter{os.Stdout}, "%s %s %s\n", line.Time.Local().Format("15:04:05.000"), line.ID, text)
		}
		return err
	})
	if ctx.Err() != nil {
		return nil //nolint:nilerr // An interrupt is the usual end.
	}
	return err
}
