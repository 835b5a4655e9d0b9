package sandbox

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
)

// maxListedBarriers keeps an error within the size of a gRPC status.
const maxListedBarriers = 10

// TrialFunc uses a snapshot that has no known barrier. causes are the barriers of the faster modes.
// It returns barriers if a copy has shown the snapshot to be unusable after all.
type TrialFunc func(info SnapshotInfo, causes []barrier.Barrier) ([]barrier.Barrier, error)

// SelectSnapshot leaves in directory the snapshot of the fastest mode for which neither Snapshot nor try finds a barrier, and
// which try has therefore seen last. If spec has a Mode, it tries only that one, and a barrier is an *InitError.
// A barrier that only priming causes costs the priming, and not the mode.
func (m *Manager) SelectSnapshot(ctx context.Context, directory string, spec Spec, try TrialFunc) error {
	modes := []barrier.Mode{barrier.Full, barrier.Early, barrier.Exec}
	if spec.Mode != "" {
		modes = []barrier.Mode{spec.Mode}
	} else if spec.Runtime == bundle.RuntimeProvided {
		modes = []barrier.Mode{barrier.Full, barrier.Exec}
	}
	var attempts []Spec
	if len(spec.PrimeEvents) > 0 && modes[0] == barrier.Full && spec.Port == 0 {
		spec.Mode = barrier.Full
		attempts = append(attempts, spec)
	}
	spec.PrimeEvents = nil
	for _, spec.Mode = range modes {
		attempts = append(attempts, spec)
	}
	var causes []barrier.Barrier
	for _, attempt := range attempts {
		info, err := m.Snapshot(ctx, directory, attempt)
		if err == nil && len(info.Barriers) == 0 {
			info.Barriers, err = try(info, causes)
		}
		if len(info.Barriers) == 0 {
			return err
		} else if attempt.Mode == barrier.Full {
			causes = nil
		}
		for _, found := range info.Barriers {
			if !slices.Contains(causes, found) && len(causes) < maxListedBarriers {
				causes = append(causes, found)
			}
		}
	}
	return NewBarrierError(fmt.Sprintf("--snapshot %s is unsafe, because copies cannot share:", spec.Mode), causes,
		"Without --snapshot, the deploy selects a mode that is safe.")
}

// NewBarrierError returns an error that lists barriers with their remedies, between two lines of text.
func NewBarrierError(firstLine string, barriers []barrier.Barrier, lastLine string) *InitError {
	errorType, lines := ErrorTypeSharedRandomState, []string{firstLine}
	for _, found := range barriers {
		lines = append(lines, "  "+formatLine(found.String()), "    Remedy: "+formatLine(found.GetRemedy()))
		if found.Kind != barrier.Draw {
			errorType = ErrorTypeUnsupportedState
		}
	}
	return &InitError{Type: errorType, Message: strings.Join(append(lines, lastLine), "\n")}
}

// formatLine truncates text, which a function controls, and escapes its control characters.
func formatLine(text string) string {
	quoted := fmt.Sprintf("%.400q", text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
