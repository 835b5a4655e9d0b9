package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newInvokeCommand() *cobra.Command {
	var id, data string
	var isAsync, isQueued bool
	var delay time.Duration
	command := &cobra.Command{
		Use:     "invoke NAME",
		Short:   "Invoke a function and print its result",
		Example: `  burst invoke hello --data '{"name": "Ada"}'`,
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) (err error) {
			request := client.Request{Function: arguments[0], ID: id, Event: []byte(data), IsQueued: isQueued || delay != 0, Delay: delay}
			if path, ok := strings.CutPrefix(data, "@"); ok {
				if request.Event, err = readEventFile(path); err != nil {
					return err
				}
			}
			submit := c.Invoke
			if isAsync = isAsync || request.IsQueued; isAsync {
				submit = c.Enqueue
			}
			invocation, err := submit(ctx, request)
			if err != nil {
				return err
			}
			if isAsync && !isJSONOutput {
				_, err = fmt.Println(invocation.ID)
				return err
			}
			return printInvocation(invocation)
		}),
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("id") { // An unset shell variable must not select a random ID.
			return api.ValidateInvocationID(id)
		}
		return nil
	}
	command.Flags().StringVar(&id, "id", "", "invocation ID; a repeat returns the first result (default: random)")
	command.Flags().StringVar(&data, "data", "{}", "the event, or @FILE")
	command.Flags().BoolVar(&isAsync, "async", false, "print the ID as soon as the invocation is accepted; --async-retries does not apply")
	command.Flags().BoolVar(&isQueued, "queue", false, "accept the invocation into the function's queue, and print its ID")
	command.Flags().DurationVar(&delay, "delay", 0, "time before which the invocation does not run, up to 168h; it implies --queue")
	return command
}

// readEventFile reads an event as an editor saved it: a byte order mark selects the encoding.
func readEventFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read event: %w", err)
	}
	defer file.Close()
	event, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), api.MaxEventBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read event: %w", err)
	} else if len(event) > api.MaxEventBytes {
		return nil, fmt.Errorf("event in %s exceeds the limit of %d bytes", path, api.MaxEventBytes)
	}
	return event, nil
}

func newResultCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "result NAME ID",
		Short: "Print an invocation's result or state",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			invocation, err := c.Get(ctx, arguments[0], arguments[1], wait)
			if err != nil {
				return err
			}
			return printInvocation(invocation)
		}),
	}
	command.Flags().DurationVar(&wait, "wait", 0, "how long to wait for the result")
	return command
}

func newEventCommand() *cobra.Command {
	return newPayloadCommand("event", "Print the event of a failed invocation", (*client.Client).GetEvent, embedPayload)
}

// newPayloadCommand prints a part of an invocation unchanged, or with --json as the member name of an object.
func newPayloadCommand(name, short string, read func(*client.Client, context.Context, string, string) ([]byte, error), embed func([]byte) any) *cobra.Command {
	return &cobra.Command{
		Use:   name + " NAME ID",
		Short: short,
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			payload, err := read(c, ctx, arguments[0], arguments[1])
			if err != nil {
				return err
			}
			if isJSONOutput {
				return printJSON(map[string]any{name: embed(payload)})
			}
			_, err = getDataOutput().Write(payload)
			return err
		}),
	}
}

type invocationDocument struct {
	ID             string  `json:"id"`
	Version        string  `json:"version"`
	Completed      bool    `json:"completed"`
	Result         any     `json:"result,omitempty"`
	FunctionError  string  `json:"function_error,omitempty"`
	Host           string  `json:"host,omitempty"`
	Attempt        int     `json:"attempt,omitempty"`
	Start          string  `json:"start,omitempty"`
	StartLatencyMs float64 `json:"start_latency_ms,omitempty"`
}

// printInvocation returns an error after printing a function error, so that the exit status shows it.
func printInvocation(invocation *client.Invocation) (err error) {
	switch {
	case isJSONOutput:
		err = printJSON(describeInvocation(invocation))
	case invocation.Completed:
		_, err = io.WriteString(getDataOutput(), strings.TrimSuffix(string(invocation.Body), "\n")+"\n")
	default:
		printNotice("Invocation %s is accepted and has not finished.", invocation.ID)
	}
	if err == nil && invocation.FunctionError != "" {
		return fmt.Errorf("invocation %s failed with %s", invocation.ID, invocation.FunctionError)
	}
	return err
}

func describeInvocation(invocation *client.Invocation) invocationDocument {
	document := invocationDocument{
		ID: invocation.ID, Version: invocation.Version, Completed: invocation.Completed,
		FunctionError: invocation.FunctionError, Host: invocation.Host, Attempt: invocation.Attempt,
		Start: invocation.Start, StartLatencyMs: float64(invocation.StartLatency.Microseconds()) / 1000,
	}
	if invocation.Completed {
		document.Result = embedPayload(invocation.Body)
	}
	return document
}

// embedPayload returns payload as a JSON value, or as a string if it is not JSON.
func embedPayload(payload []byte) any {
	if json.Valid(payload) {
		return json.RawMessage(payload)
	}
	return string(payload)
}
