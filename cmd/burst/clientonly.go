//go:build !(linux && amd64)

package main

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/client"
)

func serveIfExample() {}

// addNodeCommands adds hidden commands that explain why this platform lacks them.
func addNodeCommands(root *cobra.Command) {
	for _, name := range []string{"cluster", "node", "restore", "doctor", "demo", "bench", "verify"} {
		root.AddCommand(&cobra.Command{
			Use: name, Hidden: true, DisableFlagParsing: true, Args: cobra.ArbitraryArgs,
			RunE: func(*cobra.Command, []string) error {
				return fmt.Errorf("command %s needs linux/amd64; the build for %s/%s has only the client commands", name, runtime.GOOS, runtime.GOARCH)
			},
		})
	}
}

func findLocalCluster() (client.Config, error) {
	return client.Config{}, errors.New("BURST_ENDPOINT is not set; set it to the gateways' URLs, and BURST_TOKEN to a token")
}
