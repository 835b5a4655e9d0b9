package main

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/client"
)

// findCluster returns the gateways and token from the environment, or else the local cluster's.
func findCluster() (client.Config, error) {
	if endpoints := os.Getenv("BURST_ENDPOINT"); endpoints != "" {
		return client.Config{Endpoints: strings.Split(endpoints, ","), Token: os.Getenv("BURST_TOKEN")}, nil
	}
	return findLocalCluster()
}

func connect() (*client.Client, error) {
	config, err := findCluster()
	if err != nil {
		return nil, err
	}
	config.ReportOutage = func(err error) { printNotice("No gateway answers; still retrying %v", err) }
	return client.New(config)
}

// withClient adapts a function that needs a cluster to cobra's RunE.
func withClient(run func(ctx context.Context, c *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		c, err := connect()
		if err != nil {
			return err
		}
		return run(command.Context(), c, arguments)
	}
}

// withOutput is withClient for a command that only prints a document.
func withOutput[Document any](
	fetch func(ctx context.Context, c *client.Client, arguments []string) (Document, error), writeText func(io.Writer, Document),
) func(*cobra.Command, []string) error {
	return withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		document, err := fetch(ctx, c, arguments)
		if err != nil {
			return err
		}
		return printOutput(document, func(w io.Writer) { writeText(w, document) })
	})
}

// completeFunctionName completes a command's first argument.
func completeFunctionName(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	var names []string
	if c, err := connect(); err == nil && len(arguments) == 0 {
		versions, _ := c.ListFunctions(command.Context()) // no cluster, no candidates
		for _, version := range versions {
			names = append(names, version.Function)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
