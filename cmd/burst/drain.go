package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/clock"
)

const drainPollInterval = 500 * time.Millisecond

func newDrainCommand() *cobra.Command {
	var undo bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move work away from a node, and return when it can be stopped",
		Long: `Move work away from a node, and return when it can be stopped.

A node with the store role is removed from the cluster for good. To upgrade one, just restart it.`,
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
	// A store may crash while the request waits for a leader. Only one that is down already may have its disk declared lost.
	isDown := slices.ContainsFunc(slices.Concat(status.Nodes, status.AbsentNodes), func(node api.Node) bool { return node.Name == name && node.Down })
	var err error
	if isDown && !undo {
		err = c.DrainLostStore(ctx, name)
	} else {
		err = c.SetDraining(ctx, name, !undo)
	}
	if err != nil || undo {
		return err
	}
	return waitDrained(ctx, c, name)
}

// pollStatus requests the status after each drainPollInterval, until it gets one or an error that is not temporary.
func pollStatus(ctx context.Context, c *client.Client) (api.Status, error) {
	for isFirst := true; clock.Sleep(ctx, drainPollInterval); isFirst = false {
		status, err := c.GetStatus(ctx)
		if !client.IsTemporaryError(err) {
			return status, err
		}
		if isFirst && ctx.Err() == nil {
			printNotice("Waiting for the cluster's status: %v", err)
		}
	}
	return api.Status{}, ctx.Err()
}

// waitDrained waits until a node holds no run, result or earlier request and, if it was a store, is one no longer and
// its data is on three others.
func waitDrained(ctx context.Context, c *client.Client, name string) error {
	hasWork := func(node api.Node) bool {
		return node.Name == name && (!node.Draining || node.BusyCount > 0 || slices.Contains(node.Roles, api.RoleStore))
	}
	var reportedProblems []string
	isRecorded := false
	for {
		status, err := pollStatus(ctx, c)
		if err != nil {
			return err
		}
		if len(status.Conditions) < len(status.Problems) {
			return errors.New("the drain has begun, but the gateway runs an earlier release, whose status has no conditions; wait for it with that release's command line")
		}
		status.Problems = listBlockingProblems(status, name)
		var node api.Node
		for _, listed := range slices.Concat(status.AbsentNodes, status.Nodes) {
			if listed.Name == name {
				node = listed
			}
		}
		// The catalog then knows whether a gateway that goes down still holds requests.
		isRecorded = isRecorded || node.Draining && !node.Down
		if node.RemainingWork != "" {
			status.Problems = append(status.Problems, name+" cannot be stopped, because "+node.RemainingWork)
		}
		if !slices.ContainsFunc(status.Nodes, hasWork) && len(status.Problems) == 0 {
			printNotice("%s", describeDrainedNode(name, node, isRecorded))
			return nil
		}
		if len(status.Problems) > 0 && !slices.Equal(status.Problems, reportedProblems) {
			printNotice("Waiting until this is resolved: %s", strings.Join(status.Problems, "; "))
		}
		reportedProblems = status.Problems
	}
}

func describeDrainedNode(name string, node api.Node, isRecorded bool) string {
	if node.Down && !isRecorded && slices.Contains(node.Roles, api.RoleGateway) {
		return name + " is drained, but it is down, so its open requests are unknown. If it still runs, stop it with SIGTERM."
	}
	return name + " can be stopped."
}

// listBlockingProblems returns the problems for which the drain of the node with the given name waits.
func listBlockingProblems(status api.Status, name string) (problems []string) {
	if status.IsMembershipUnknown {
		return []string{api.MembershipUnknownProblem}
	}
	nodes := slices.Concat(status.Nodes, status.AbsentNodes)
	index := slices.IndexFunc(nodes, func(node api.Node) bool { return node.Name == name })
	if index >= 0 && hasNeverBeenStore(status, nodes[index]) && !awaitsHostSession(status, nodes[index]) {
		return nil
	}
	for _, condition := range status.Conditions {
		if condition.Code != api.ConditionSpaceExhausted {
			problems = append(problems, condition.Text)
		}
	}
	return problems
}

// hasNeverBeenStore is false if no store has answered. Roles alone cannot decide it, because a store loses its role before its chunks are copied.
func hasNeverBeenStore(status api.Status, node api.Node) bool {
	isInStoreDirectory := func(node api.Node) bool { return node.IsInStoreDirectory }
	return !isInStoreDirectory(node) && !slices.Contains(node.Roles, api.RoleStore) && slices.ContainsFunc(status.Nodes, isInStoreDirectory)
}

// awaitsHostSession reports whether node is a host whose counts are unknown, or a scheduler whose hosts may not have moved yet.
func awaitsHostSession(status api.Status, node api.Node) bool {
	return slices.ContainsFunc(status.Nodes, func(host api.Node) bool {
		return slices.Contains(host.Roles, api.RoleHost) && !host.HasSession && (host.Name == node.Name || slices.Contains(node.Roles, api.RoleScheduler))
	})
}
