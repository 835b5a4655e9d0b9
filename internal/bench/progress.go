package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/burst-runtime/burst/internal/bench/probe"
)

const progressInterval = 200 * time.Millisecond

// newProgressBar draws a bar on a terminal. Any other writer gets one line.
func newProgressBar(w io.Writer, totalCount int, description string) *progressbar.ProgressBar {
	if file, ok := w.(*os.File); totalCount == 0 || !ok || !term.IsTerminal(int(file.Fd())) {
		fmt.Fprintf(w, "%s (%d)\n", description, totalCount)
		// A bar without a total would start a spinner, which races with Add.
		return progressbar.DefaultSilent(int64(max(1, totalCount)))
	}
	return progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(w), progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionSetPredictTime(false),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(w) }))
}

// showProgress returns when ctx ends.
func (g *generator) showProgress(ctx context.Context, w io.Writer) {
	bar := newProgressBar(w, len(g.arrivals), "Invoking")
	defer bar.Close()
	for probe.Sleep(ctx, progressInterval) {
		finishedCount := g.finishedCount.Load()
		bar.Describe(fmt.Sprintf("Invoking: %d in flight", g.sentCount.Load()-finishedCount))
		_ = bar.Set64(finishedCount)
	}
}
