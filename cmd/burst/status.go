package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/store/clusterversion"
)

const drainPollInterval = 500 * time.Millisecond

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's state, its nodes and whether it can lose one",
		Args:  cobra.NoArgs,
		RunE: withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			status, err := c.GetStatus(ctx)
			if err != nil {
				return err
			}
			return printOutput(status, func(w io.Writer) { writeStatus(w, status) })
		}),
	}
}

func writeStatus(w io.Writer, status api.Status) {
	fmt.Fprintln(w, "NODE\tROLES\tADDRESS\tCELL\tBUSY/IDLE/SLOTS\t")
	for _, node := range slices.Concat(status.Nodes, status.AbsentNodes) {
		var slots string
		if node.HasSession || node.BusyCount+node.IdleCount > 0 {
			slots = fmt.Sprintf("%d/%d/%d", node.BusyCount, node.IdleCount, node.Slots)
		} else if node.Slots > 0 {
			slots = fmt.Sprintf("?/?/%d", node.Slots)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, strings.Join(node.Roles, ","), node.Address, node.Cell, slots, formatNodeState(node))
	}
	// A gateway of cluster version 1 reports no state.
	fmt.Fprintf(w, "\nState: %s\n", cmp.Or(status.State, "unknown"))
	for _, finding := range status.Findings {
		fmt.Fprintf(w, "  %s: %s\n", finding.Severity, finding.Text)
	}
	fmt.Fprintf(w, "Fully replicated: %t\n", status.FullyReplicated)
	fmt.Fprintf(w, "Cluster version: %d\n", max(status.ClusterVersion, clusterversion.Initial))
	fmt.Fprintf(w, "Unfinished invocations: %s\n", formatBacklog(status))
	for _, description := range status.Problems {
		if !slices.ContainsFunc(status.Findings, func(finding api.Finding) bool { return finding.Text == description }) {
			fmt.Fprintf(w, "Problem: %s\n", description)
		}
	}
}

func formatNodeState(node api.Node) string {
	var states []string
	if !node.DownSince.IsZero() {
		states = append(states, "down since "+node.DownSince.Local().Format(time.DateTime))
	} else if node.Down {
		states = append(states, "down")
	}
	if node.Draining {
		states = append(states, "draining")
	}
	return strings.Join(states, ", ")
}

func formatBacklog(status api.Status) string {
	backlog := fmt.Sprintf("%d, the oldest for %s", status.UnfinishedCount, time.Duration(status.OldestUnfinishedMs)*time.Millisecond)
	switch status.UnavailableShardCount {
	case 0:
		return backlog
	case status.ShardCount:
		return "unknown"
	default:
		return "at least " + backlog
	}
}

// listProblems also explains a healthy cluster that has too few nodes to lose one.
func listProblems(status api.Status) []string {
	if len(status.Problems) == 0 && !status.FullyReplicated {
		return []string{"surviving the loss of a node needs three stores, and two each of gateways, schedulers and hosts"}
	}
	return status.Problems
}

func newDrainCommand() *cobra.Command {
	var undo bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move work away from a node, and return when it can be stopped",
		Long: `Move work away from a node, and return when it can be stopped.

A node with the store role is removed from the cluster for good. To upgrade one, just restart it.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			err := drainNode(ctx, c, arguments[0], undo)
			if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return fmt.Errorf("draining %s has not finished after --timeout %v; repeat the command to wait longer", arguments[0], timeout)
			}
			return err
		}),
	}
	command.Flags().BoolVar(&undo, "undo", false, "let a host, scheduler or gateway take work again")
	command.Flags().DurationVar(&timeout, "timeout", 20*time.Minute, "fail if the node cannot be stopped after this time; a drain that has begun goes on")
	return command
}

// drainNode first prints the cluster's problems, because they may make the request wait and fail.
func drainNode(ctx context.Context, c *client.Client, name string, undo bool) error {
	status, _ := c.GetStatus(ctx) // The next request reports an error too.
	for _, description := range status.Problems {
		printNotice("Problem: %s", description)
	}
	if err := c.SetDraining(ctx, name, !undo); err != nil || undo {
		return err
	}
	isOnlyHost := slices.ContainsFunc(status.Nodes, func(node api.Node) bool {
		return node.Name == name && slices.Equal(node.Roles, []string{api.RoleHost})
	})
	return waitDrained(ctx, c, name, isOnlyHost)
}

// waitDrained waits until a node runs no invocation and, if it was a store, is one no longer and
// its data is on three others. If isOnlyHost is set, the cluster's problems matter only while the node's counts are unknown.
func waitDrained(ctx context.Context, c *client.Client, name string, isOnlyHost bool) error {
	hasWork := func(node api.Node) bool {
		return node.Name == name && (!node.Draining || node.BusyCount > 0 || slices.Contains(node.Roles, api.RoleStore))
	}
	var reportedProblems []string
	for {
		select {
		case <-time.After(drainPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		hasCounts := isOnlyHost && slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == name && node.HasSession })
		status.Problems = slices.DeleteFunc(status.Problems, func(problem string) bool {
			return hasCounts || strings.HasPrefix(problem, api.SpaceProblemPrefix)
		})
		if !slices.ContainsFunc(status.Nodes, hasWork) && len(status.Problems) == 0 {
			printNotice("%s can be stopped.", name)
			return nil
		}
		if len(status.Problems) > 0 && !slices.Equal(status.Problems, reportedProblems) {
			printNotice("Waiting until this is resolved: %s", strings.Join(status.Problems, "; "))
		}
		reportedProblems = status.Problems
	}
}
