package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's state, its nodes and whether it can lose one",
		RunE:  withOutput(func(ctx context.Context, c *client.Client, _ []string) (api.Status, error) { return c.GetStatus(ctx) }, writeStatus),
	}
}

func writeStatus(w io.Writer, status api.Status) {
	fmt.Fprintln(w, "NODE\tROLES\tADDRESS\tZONE/CELL\tBUSY/IDLE/SLOTS\t")
	for _, node := range slices.Concat(status.Nodes, status.AbsentNodes) {
		var slots string
		if node.HasSession || node.BusyCount+node.IdleCount > 0 {
			slots = fmt.Sprintf("%d/%d/%d", node.BusyCount, node.IdleCount, node.Slots)
		} else if node.Slots > 0 {
			slots = fmt.Sprintf("?/?/%d", node.Slots)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, strings.Join(node.Roles, ","), node.Address, cmp.Or(node.Cell, node.Zone), slots, formatNodeState(node))
	}
	fmt.Fprintf(w, "\nState: %s\n", status.State)
	for _, finding := range status.Findings {
		fmt.Fprintf(w, "  %s: %s\n", finding.Severity, finding.Text)
	}
	fmt.Fprintf(w, "Fully replicated: %t\n", status.FullyReplicated)
	writeZones(w, status)
	if slots := status.Slots; slots != nil {
		fmt.Fprintf(w, "Slots: %d needed of %d (%d for invocations, %d for prewarms)\n", slots.Needed, slots.Total, slots.Demand, slots.Prewarm)
	}
	fmt.Fprintf(w, "Cluster version: %d%s\n", status.ClusterVersion, describeUpgrade(status))
	fmt.Fprintf(w, "Unfinished invocations: %s\n", formatBacklog(status))
	if status.QueuedCount > 0 {
		fmt.Fprintf(w, "Queued invocations: %d, due for up to %s\n", status.QueuedCount, time.Duration(status.QueueAgeMs)*time.Millisecond)
	}
	for _, description := range status.Problems {
		if !slices.ContainsFunc(status.Findings, func(finding api.Finding) bool { return finding.Text == description }) {
			fmt.Fprintf(w, "Problem: %s\n", description)
		}
	}
}

// describeUpgrade returns "" unless a node supports a version above the cluster's.
func describeUpgrade(status api.Status) string {
	var earlierNames []string
	for _, node := range status.Nodes {
		if node.SupportedVersion <= status.ClusterVersion {
			earlierNames = append(earlierNames, node.Name)
		}
	}
	upgradedCount := len(status.Nodes) - len(earlierNames)
	if upgradedCount == 0 {
		return ""
	}
	for _, node := range status.AbsentNodes {
		if node.BlocksFinalization(status.ClusterVersion) {
			earlierNames = append(earlierNames, node.Name)
		}
	}
	if len(earlierNames) == 0 {
		return " (every node is upgraded and can still be rolled back; `burst finalize` ends the upgrade)"
	}
	return fmt.Sprintf(" (%d of %d nodes are upgraded; the next is %s)", upgradedCount, upgradedCount+len(earlierNames), earlierNames[0])
}

func writeZones(w io.Writer, status api.Status) {
	if status.ZoneTolerant {
		fmt.Fprintln(w, "Zone tolerant: true")
	} else if len(status.Zones) > 0 {
		fmt.Fprintf(w, "Zone tolerant: false (%s)\n", status.ZoneProblem)
	}
	for _, zone := range status.Zones {
		outcome := fmt.Sprintf("have %d spare slots", zone.SpareSlots)
		if zone.SpareSlots < 0 {
			outcome = fmt.Sprintf("lack %d slots", -zone.SpareSlots)
		}
		fmt.Fprintf(w, "  %s: %d of %d slots busy; without it the others %s\n", zone.Name, zone.BusyCount, zone.Slots, outcome)
	}
}

func formatNodeState(node api.Node) string {
	var states []string
	if !node.DownSince.IsZero() {
		states = append(states, "down since "+node.DownSince.Local().Format(time.DateTime))
	} else if node.Down {
		states = append(states, "down")
	}
	if node.IsDemoted {
		states = append(states, "demoted")
	}
	if node.Draining {
		states = append(states, "draining")
	}
	if node.Fault != "" {
		states = append(states, "faulty")
	}
	return strings.Join(states, ", ")
}

func formatBacklog(status api.Status) string {
	backlog := fmt.Sprint(status.UnfinishedCount)
	if status.OldestUnfinishedMs > 0 {
		backlog += fmt.Sprintf(", the oldest for %s", time.Duration(status.OldestUnfinishedMs)*time.Millisecond)
	}
	switch status.UnavailableShardCount {
	case 0:
		return backlog
	case status.ShardCount:
		return "unknown"
	default:
		return "at least " + backlog
	}
}

// listProblems returns the findings for a cluster that has no problem and yet cannot lose a node. They name the cause.
func listProblems(status api.Status) (problems []string) {
	if len(status.Problems) > 0 || status.FullyReplicated {
		return status.Problems
	}
	for _, finding := range status.Findings {
		problems = append(problems, finding.Text)
	}
	return problems
}
