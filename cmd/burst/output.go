package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// isJSONOutput is the --json flag.
var isJSONOutput bool

func printJSON(document any) error {
	encoder := json.NewEncoder(getDataOutput())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// printOutput prints document with --json, and otherwise what writeText writes, aligned at tabs.
func printOutput(document any, writeText func(io.Writer)) error {
	if isJSONOutput {
		return printJSON(document)
	}
	table := tabwriter.NewWriter(escapingWriter{os.Stdout}, 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printNotice tells a person what happened, without touching the command's data.
func printNotice(format string, arguments ...any) {
	fmt.Fprintf(escapingWriter{os.Stderr}, format+"\n", arguments...)
}

// newByteProgressBar returns a bar of unknown length that shows only on a terminal.
func newByteProgressBar(description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(-1,
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(),
		progressbar.OptionSpinnerType(14),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
}
