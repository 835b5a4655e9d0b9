package verify

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	maxReportBytes = 1024
	// reportTimeout outlasts any injected pause, so that a report that comes late is still seen.
	reportTimeout = time.Minute
)

// witness receives "start ID RUN" and "end ID RUN" lines from handlers, one per connection. It sees
// every run, including those whose result the cluster discards.
type witness struct {
	listener net.Listener
	origin   time.Time

	mu   sync.Mutex
	runs map[string][]history.Run
}

// startWitness records times as offsets from origin.
func startWitness(address string, origin time.Time) (*witness, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start witness: %w", err)
	}
	w := &witness{listener: listener, origin: origin, runs: map[string][]history.Run{}}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go w.receiveReport(connection)
		}
	}()
	return w, nil
}

func (w *witness) receiveReport(connection net.Conn) {
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(reportTimeout))
	line, err := bufio.NewReaderSize(io.LimitReader(connection, maxReportBytes), maxReportBytes).ReadString('\n')
	if fields := strings.Fields(line); err == nil && len(fields) == 3 {
		w.addReport(fields[0], fields[1], fields[2])
		_, _ = connection.Write([]byte{'\n'})
	}
}

func (w *witness) addReport(stage, invocationID, runID string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	runs := w.runs[invocationID]
	index := slices.IndexFunc(runs, func(run history.Run) bool { return run.ID == runID })
	if index < 0 {
		index, runs = len(runs), append(runs, history.Run{ID: runID})
	}
	if stage == "start" {
		runs[index].Started = time.Since(w.origin)
	} else {
		runs[index].Ended = time.Since(w.origin)
	}
	w.runs[invocationID] = runs
}

func (w *witness) getRuns(invocationID string) []history.Run {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.runs[invocationID])
}
