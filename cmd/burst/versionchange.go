package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// versionChange is the output of a command that makes another version current.
type versionChange struct {
	api.Version
	// Settings is nil for a new function.
	Settings *api.SettingsDiff `json:"settings,omitempty"`
}

// runVersionChange calls apply, and prints the version that it returns with the settings in which that differs
// from the one that was current before.
func runVersionChange(ctx context.Context, c *client.Client, function string, writeVersion func(io.Writer, api.Version), apply func() (api.Version, error)) error {
	return runTrafficChange(ctx, c, function, 100, writeVersion, apply)
}

// runTrafficChange is runVersionChange for a version that gets percent of the traffic.
func runTrafficChange(ctx context.Context, c *client.Client, function string, percent float64, writeVersion func(io.Writer, api.Version), apply func() (api.Version, error)) error {
	previous, compareErr := c.ListVersions(ctx, function)
	if problem, isProblem := errors.AsType[*api.Problem](compareErr); isProblem && problem.Status == http.StatusNotFound {
		compareErr = nil
	}
	version, err := apply()
	if err != nil {
		return err
	}
	output := versionChange{Version: version}
	if percent == 0 {
		return printOutput(output, func(w io.Writer) { writeVersion(w, version) })
	} else if len(previous) > 0 && previous[0].Version == version.Version {
		output.Settings = &api.SettingsDiff{Changes: api.CompareSettings(api.DeploySpec{FunctionConfig: previous[0].Config}, api.DeploySpec{FunctionConfig: version.Config})}
	} else if len(previous) > 0 {
		var diff api.SettingsDiff
		if diff, compareErr = c.CompareSettings(ctx, function, previous[0].Version, version.Version); compareErr == nil {
			output.Settings = &diff
		}
	}
	if compareErr != nil { // the change has taken effect, so the exit status stays 0
		printNotice("Settings may have changed, but they could not be compared with the previous version's: %v", compareErr)
	}
	if percent < 100 && output.Settings != nil {
		if names := removeFunctionWideChanges(output.Settings); len(names) > 0 {
			printNotice("These stay the current version's until a full promotion changes them: %s", strings.Join(names, ", "))
		}
	}
	return printOutput(output, func(w io.Writer) {
		writeVersion(w, output.Version)
		if output.Settings != nil {
			writeSettingsDiff(w, *output.Settings)
		}
	})
}

// functionWideSettings are the current version's for all versions, as is the existence of a URL.
var functionWideSettings = []string{
	"max_concurrency", "reserved_concurrency", "async_retries", "async_retry_delay_ms", "queue_timeout_ms", "max_queue_age_ms", "queue_quota_bytes", "schedule",
}

// removeFunctionWideChanges returns the names of the changes that it has removed.
func removeFunctionWideChanges(diff *api.SettingsDiff) (names []string) {
	diff.Changes = slices.DeleteFunc(diff.Changes, func(change api.SettingChange) bool {
		isFunctionWide := slices.Contains(functionWideSettings, change.Name) || change.Name == "url" && change.Change != api.SettingChanged
		if isFunctionWide {
			names = append(names, change.Name)
		}
		return isFunctionWide
	})
	return names
}

func writeSettingsDiff(w io.Writer, diff api.SettingsDiff) {
	var lines []string
	for _, change := range diff.Changes {
		line := fmt.Sprintf("%-7s %s", change.Change, change.Name)
		if change.From != nil && change.To != nil {
			line += fmt.Sprintf(": %s -> %s", change.From, change.To)
		} else if change.From != nil {
			line += fmt.Sprintf(" (was %s)", change.From)
		} else if change.To != nil {
			line += fmt.Sprintf(": %s", change.To)
		}
		lines = append(lines, line)
	}
	if diff.IsPartial {
		lines = append(lines, "unknown env and warmup_events, because an earlier release built one of the versions")
	}
	if len(lines) == 0 {
		fmt.Fprintln(w, "\nNo setting changes.")
	}
	printSection(w, "Settings that change", strings.Join(lines, "\n"))
}
