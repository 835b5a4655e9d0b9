package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Milestone is the distribution, over the hosts, of the time at which each reached a point of the measured load.
type Milestone struct {
	Name string `json:"name"`
	Distribution
	LastHost string `json:"last_host"`
}

// milestoneDefinitions select each host's earliest or latest result of getTime, among the samples that have one.
var milestoneDefinitions = []struct {
	name     string
	isLatest bool
	getTime  func(*Sample) (at time.Duration, ok bool)
}{
	{"first invocation sent", false, func(s *Sample) (time.Duration, bool) { return s.Scheduled, true }},
	{"first start", false, func(s *Sample) (time.Duration, bool) { return s.Scheduled + s.Entered, true }},
	{"first work done", false, func(s *Sample) (time.Duration, bool) { return s.Scheduled + s.Entered + s.Work, true }},
	{"last work with a major fault", true, func(s *Sample) (time.Duration, bool) { return s.Scheduled + s.Entered + s.Work, s.MajorFaults > 0 }},
	{"last start", true, func(s *Sample) (time.Duration, bool) { return s.Scheduled + s.Entered, true }},
}

func buildMilestones(samples []*Sample) (milestones []Milestone) {
	for _, definition := range milestoneDefinitions {
		timesByHost := map[string]time.Duration{}
		for _, sample := range samples {
			at, ok := definition.getTime(sample)
			if previous, isKnown := timesByHost[sample.Host]; ok && sample.Outcome == OutcomeCorrect && (!isKnown || at > previous == definition.isLatest) {
				timesByHost[sample.Host] = at
			}
		}
		if len(timesByHost) > 0 {
			lastHost := slices.MaxFunc(slices.Sorted(maps.Keys(timesByHost)), func(a, b string) int { return cmp.Compare(timesByHost[a], timesByHost[b]) })
			milestones = append(milestones, Milestone{definition.name, Summarize(slices.Collect(maps.Values(timesByHost))), lastHost})
		}
	}
	return milestones
}

func (r *Report) writeMilestones(w io.Writer) {
	fmt.Fprintln(w, "Hosts (ms into the load)\thosts\thalf\t90%\tall\tthe last")
	for _, m := range r.Milestones {
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%.0f\t%.0f\t%s\n", m.Name, m.Count, m.P50, m.P90, m.Max, m.LastHost)
	}
}
