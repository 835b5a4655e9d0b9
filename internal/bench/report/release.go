package report

import (
	"fmt"
	"io"
	"math"
)

// maxShareDeviations is the number of standard deviations by which a canary's count may differ from its share.
const maxShareDeviations = 5

// Release describes the changes of routing under load.
type Release struct {
	// Version is the ID of the staged version.
	Version string        `json:"version"`
	Steps   []ReleaseStep `json:"steps"`
}

// ReleaseStep gives the staged version Percent of its function's invocations.
type ReleaseStep struct {
	Name           string  `json:"name"`
	Percent        float64 `json:"percent"`
	BeganMs        float64 `json:"began_ms"`
	AcknowledgedMs float64 `json:"acknowledged_ms"`
	// CoveredCount invocations were sent after the acknowledgement and accepted before the next step. StagedCount of them ran the staged version.
	CoveredCount int `json:"covered"`
	StagedCount  int `json:"on_staged_version"`
}

func (r *Report) addRelease(samples []*Sample, clockErrorMs float64) {
	for index := range r.Release.Steps {
		step, endMs := &r.Release.Steps[index], math.Inf(1)
		if index+1 < len(r.Release.Steps) {
			endMs = r.Release.Steps[index+1].BeganMs - clockErrorMs
		}
		step.CoveredCount, step.StagedCount = 0, 0
		for _, sample := range samples {
			// The handler's entry follows the acceptance. A rerun keeps its version.
			if sample.Version != "" && ToMilliseconds(sample.Scheduled) > step.AcknowledgedMs+clockErrorMs && ToMilliseconds(sample.Scheduled+sample.Start) < endMs {
				if step.CoveredCount++; sample.Version == r.Release.Version {
					step.StagedCount++
				}
			}
		}
	}
}

// checkRelease tolerates no deviation from 0% or 100%.
func (r *Report) checkRelease() (checks []Check) {
	for _, step := range r.Release.Steps {
		share, count := step.Percent/100, float64(step.CoveredCount)
		checks = append(checks,
			checkAtMost(KindSafety, fmt.Sprintf("3: starts that differ from the %s's share", step.Name),
				math.Abs(float64(step.StagedCount)-share*count), math.Ceil(maxShareDeviations*math.Sqrt(count*share*(1-share)))),
			checkAtLeast(KindGoal, fmt.Sprintf("starts under the %s", step.Name), step.CoveredCount, 1))
	}
	return checks
}

func (r *Report) writeRelease(w io.Writer) {
	for _, step := range r.Release.Steps {
		fmt.Fprintf(w, "Release\t%s began at %.0f ms, acknowledged at %.0f ms; then %d of %d starts on the staged version\n",
			step.Name, step.BeganMs, step.AcknowledgedMs, step.StagedCount, step.CoveredCount)
	}
}
