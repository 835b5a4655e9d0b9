package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/clock"
)

const readinessPollInterval = 250 * time.Millisecond

func newReadyCommand() *cobra.Command {
	var concurrency uint32
	var wait time.Duration
	command := &cobra.Command{
		Use:   "ready NAME --concurrency N [--wait DURATION]",
		Short: "Check that hosts have a function's version and room for a burst",
		Long: `Exit with 0 if N sandboxes of a function's current version could start now without fetching it.
Otherwise name what is missing. It reserves nothing.`,
		Example: "  burst ready seat-hold --concurrency 5000 --wait 1m",
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			if wait < 0 {
				return fmt.Errorf("--wait is %s, but must not be negative", wait)
			}
			readiness, err := waitUntilReady(ctx, c, arguments[0], concurrency, wait)
			if err != nil {
				return err
			}
			return printReadiness(readiness, concurrency)
		}),
	}
	command.Flags().Uint32Var(&concurrency, "concurrency", 0, "number of sandboxes")
	command.Flags().DurationVar(&wait, "wait", 0, "how long to repeat the check until it passes")
	cobra.CheckErr(command.MarkFlagRequired("concurrency"))
	return command
}

// waitUntilReady returns the result of its last check. Only a rejected request, with a status of 4xx, ends it early with an error.
func waitUntilReady(ctx context.Context, c *client.Client, function string, concurrency uint32, timeout time.Duration) (api.Readiness, error) {
	for deadline := time.Now().Add(timeout); ; {
		readiness, err := c.GetReadiness(ctx, function, concurrency)
		problem, isProblem := errors.AsType[*api.Problem](err)
		isRejected := isProblem && problem.Status < http.StatusInternalServerError
		if readiness.Ready || isRejected || !time.Now().Before(deadline) || !clock.Sleep(ctx, min(readinessPollInterval, time.Until(deadline))) {
			return readiness, err
		}
	}
}

// printReadiness fails unless the function is ready.
func printReadiness(readiness api.Readiness, concurrency uint32) error {
	err := printOutput(readiness, func(w io.Writer) {
		fmt.Fprintf(w, "%d sandboxes could start on %d hosts without fetching the version.\n", readiness.Sandboxes, readiness.Hosts)
	})
	if err == nil && !readiness.Ready {
		return fmt.Errorf("not ready for %d sandboxes:\n  %s", concurrency, strings.Join(readiness.Missing, "\n  "))
	}
	return err
}
