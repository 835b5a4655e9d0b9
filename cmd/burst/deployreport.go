package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/burst-runtime/burst/api"
)

// printDeployReport prints nothing for a gateway that sends no report.
func printDeployReport(w io.Writer, snapshotMode string, report *api.DeployReport) {
	if report == nil {
		return
	}
	if report.PrimeCount > 0 {
		fmt.Fprintf(w, "Primed with:    %d invocations\n", report.PrimeCount)
	}
	printSection(w, "Output of initialization", report.Output)
	var barriers strings.Builder
	for _, cause := range report.Barriers {
		fmt.Fprintf(&barriers, "%s\n  Remedy: %s\n", strings.TrimPrefix(cause.Location+": "+cause.Description, ": "), cause.Remedy)
	}
	heading := "Every sandbox repeats initialization or its last part, because copies of a full snapshot cannot share"
	if snapshotMode == api.SnapshotFull {
		heading = "The snapshot is not primed, because copies cannot share what the handler left"
	}
	printSection(w, heading, barriers.String())
	printSection(w, "Connections that every copy finds closed, and that its after-restore hooks replace",
		strings.Join(report.ClosedConnections, "\n"))
	printSection(w, "Random values drawn during initialization, which every copy shares unless a line says otherwise (draw unique values in the handler or in an after-restore hook)",
		strings.Join(report.EntropyCallSites, "\n"))
	for _, failure := range report.WarmupFailures {
		printSection(w, fmt.Sprintf("Warm-up event %d failed with %s", failure.EventNumber, failure.ErrorType),
			failure.ErrorObject+"\n"+failure.Output)
	}
}

// printSection indents text, which the function controls, and escapes its control characters.
func printSection(w io.Writer, heading, text string) {
	if text == "" {
		return
	}
	fmt.Fprintf(w, "\n%s:\n", heading)
	for line := range strings.Lines(text) {
		fmt.Fprintf(w, "  %s\n", escapeControls(strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "  ")))
	}
}
