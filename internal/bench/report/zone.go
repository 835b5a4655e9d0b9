package report

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"
)

// Join describes the empty hosts that were started during the load.
type Join struct {
	AtMs      float64 `json:"at_ms"`
	HostCount int     `json:"hosts"`
	// EarlierHosts names the hosts of the cluster before that.
	EarlierHosts []string `json:"-"`
	// FirstStart has one entry for each new host that saved a result: the time from AtMs to its first handler's entry.
	FirstStart Distribution `json:"first_start"`
}

// ZoneLoss divides the first starts of the measured load at the loss of a zone. Report.RerunDelay has the reruns.
type ZoneLoss struct {
	// Start is the union of the next two. They leave out a rerun that was sent before the loss, if the time of its first start was lost too.
	Start       Distribution `json:"start"`
	StartBefore Distribution `json:"start_before"`
	StartAfter  Distribution `json:"start_after"`
	// UnconfirmedMs is the time from the loss to the last invocation whose first try got 503 or no response.
	UnconfirmedMs float64 `json:"unconfirmed_ms"`
}

func fromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func summarizeZoneLoss(samples []*Sample, crash Crash) *ZoneLoss {
	lossAt := fromMilliseconds(crash.AtMs)
	var before, after []time.Duration
	var unconfirmed time.Duration
	for _, sample := range samples {
		if sample.FirstStatus == 0 || sample.FirstStatus == http.StatusServiceUnavailable {
			unconfirmed = max(unconfirmed, sample.Scheduled-lossAt)
		}
		switch {
		case sample.Outcome != OutcomeCorrect:
		case sample.Scheduled+sample.Start < lossAt:
			before = append(before, sample.Start)
		case sample.Attempt == 1 || sample.Scheduled >= lossAt:
			after = append(after, sample.Start)
		}
	}
	return &ZoneLoss{Summarize(slices.Concat(before, after)), Summarize(before), Summarize(after), ToMilliseconds(unconfirmed)}
}

func summarizeFirstStarts(samples []*Sample, join Join) Distribution {
	delays := map[string]time.Duration{}
	for _, sample := range samples {
		delay := sample.Scheduled + sample.Entered - fromMilliseconds(join.AtMs)
		if first, isKnown := delays[sample.Host]; sample.Outcome == OutcomeCorrect && (!isKnown || delay < first) {
			delays[sample.Host] = delay
		}
	}
	for _, host := range join.EarlierHosts {
		delete(delays, host)
	}
	return Summarize(slices.Collect(maps.Values(delays)))
}

func (r *Report) addZoneLossAndJoin(samples []*Sample) {
	if r.Settings.Profile == ProfileNational && r.Crash != nil {
		r.ZoneLoss = summarizeZoneLoss(samples, *r.Crash)
	}
	if r.Join != nil {
		r.Join.FirstStart = summarizeFirstStarts(samples, *r.Join)
	}
}

func (r *Report) checkNationalGoals() []Check {
	main := r.Traffic[ClassMain]
	if r.ZoneLoss == nil {
		return []Check{
			checkAtMost(KindGoal, "p99 start (ms)", main.Start.P99, 100),
			checkAtLeast(KindGoal, "accepted at first try (%)", main.FirstTryPercent, 99.9),
			checkAtLeast(KindGoal, "sandboxes alive at once", r.PeakConcurrency, r.Settings.StartCount),
		}
	}
	// The runs of the lost zone saved no times, so the peak is unknown.
	return []Check{
		checkAtMost(KindGoal, "p99 start before the zone's loss (ms)", r.ZoneLoss.StartBefore.P99, 100),
		checkAtMost(KindGoal, "p99 first start (ms)", r.ZoneLoss.Start.P99, 300),
		checkAtLeast(KindGoal, "accepted at first try (%)", main.FirstTryPercent, 99.5),
		checkAtMost(KindGoal, "503s end after (ms)", r.ZoneLoss.UnconfirmedMs, 500),
		checkAtMost(KindGoal, "longest rerun delay (ms)", r.RerunDelay.Max, 1500),
	}
}

func (r *Report) writeJoin(w io.Writer) {
	if r.Join != nil {
		fmt.Fprintf(w, "Join\t%d empty hosts at %.0f ms, of which %d served\n", r.Join.HostCount, r.Join.AtMs, r.Join.FirstStart.Count)
	}
}
