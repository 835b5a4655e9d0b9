package report

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"
)

// reportedVersionCount bounds the versions that a report lists; a run may have thousands.
const reportedVersionCount = 5

// Report holds every figure of a run.
type Report struct {
	Settings   Settings    `json:"settings"`
	Generators []Generator `json:"generators"`
	Observations
	// All covers every class of traffic.
	All     Traffic           `json:"all"`
	Traffic map[Class]Traffic `json:"traffic"`
	// Examples divides the measured load by the functions' code.
	Examples map[string]Traffic `json:"examples"`
	// Breakdowns has the measured load, and the tail if there is one.
	Breakdowns map[Class]Breakdown `json:"breakdowns"`
	Milestones []Milestone         `json:"milestones"`
	// Origin lists the versions with the highest ratio of origin reads to size, highest first.
	Origin           []VersionUse `json:"origin"`
	OriginRatio      float64      `json:"origin_ratio"`
	TotalStoredBytes uint64       `json:"total_stored_bytes"`
	PeakConcurrency  int          `json:"peak_concurrency"`
	// StartsPerSecond counts the measured load's starts until the last one, or over the load's duration if that is longer.
	StartsPerSecond float64      `json:"starts_per_second"`
	GoodputPercent  float64      `json:"goodput_percent"`
	RerunDelay      Distribution `json:"rerun_delay"`
	ZoneLoss        *ZoneLoss    `json:"zone_loss,omitempty"`
	NodeCPUMs       float64      `json:"node_cpu_ms_per_start"`
	MachineCPUMs    float64      `json:"machine_cpu_ms_per_start,omitempty"`
	BytesPerStart   float64      `json:"bytes_per_start"`
	// DeliveryMs and DeliveryBoundMs are set by the broadcast profile.
	DeliveryMs      float64 `json:"delivery_ms,omitempty"`
	DeliveryBoundMs float64 `json:"delivery_bound_ms,omitempty"`
	ReplayCount     int     `json:"replays"`
	ChangedCount    int     `json:"changed_results"`
	// StaleCount invocations were sent after a deploy's acknowledgement and ran a version that it had replaced.
	StaleCount int `json:"stale_starts"`
	// SlowDecisionCount invocations had a decision that took more than 50 ms.
	SlowDecisionCount int        `json:"slow_decisions"`
	Checks            []Check    `json:"checks"`
	Evidence          []string   `json:"evidence,omitempty"`
	Series            []Interval `json:"series"`
}

// Build merges all the parts of one run, of which there is at least one, into a report.
func Build(recordings ...Recording) (*Report, error) {
	if err := sortParts(recordings); err != nil {
		return nil, err
	}
	r := &Report{Settings: recordings[0].Settings, Observations: recordings[0].Observations, Traffic: map[Class]Traffic{}, Examples: map[string]Traffic{}, Breakdowns: map[Class]Breakdown{}}
	var all []*Sample
	byClass := map[Class][]*Sample{}
	for _, recording := range recordings {
		r.Generators = append(r.Generators, recording.Generator)
		r.Evidence = append(r.Evidence, recording.Evidence...)
		r.ReplayCount += recording.ReplayCount
		r.ChangedCount += recording.ChangedCount
		for index := range recording.Samples {
			sample := &recording.Samples[index]
			all, byClass[sample.Class] = append(all, sample), append(byClass[sample.Class], sample)
		}
	}
	for class, samples := range byClass {
		r.Traffic[class] = summarizeTraffic(samples)
		if class == ClassMain || class == ClassTail {
			r.Breakdowns[class] = buildBreakdown(samples)
		}
	}
	r.addAllTraffic(all)
	r.addMainTraffic(byClass[ClassMain])
	r.addZoneLossAndJoin(byClass[ClassMain])
	r.addOrigin()
	r.addCost()
	r.Checks = append(r.checkPromises(), r.checkGoals()...)
	return r, nil
}

// WriteJSON prints the report as one JSON document.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}

func (r *Report) addAllTraffic(samples []*Sample) {
	r.All = summarizeTraffic(samples)
	r.PeakConcurrency = countPeakConcurrency(samples)
	r.GoodputPercent = computeGoodputPercent(samples, r.Settings)
	if r.Crash != nil {
		r.RerunDelay = summarizeRerunDelays(samples, *r.Crash)
	}
	clockErrorMs := 0.0
	for _, generator := range r.Generators[1:] {
		clockErrorMs = max(clockErrorMs, generator.ClockErrorMs+r.Generators[0].ClockErrorMs)
	}
	if r.Release != nil {
		r.addRelease(samples, clockErrorMs)
	}
	for _, sample := range samples {
		if replacedAtMs, isReplaced := r.ReplacedAtMs[sample.Version]; isReplaced && ToMilliseconds(sample.Scheduled) > replacedAtMs+clockErrorMs {
			r.StaleCount++
		}
		if sample.Decision > DecisionLimit+r.getReplicationAllowance(sample) {
			r.SlowDecisionCount++
		}
	}
}

// getReplicationAllowance is zero unless the sample's event was large and had to be replicated.
func (r *Report) getReplicationAllowance(sample *Sample) time.Duration {
	if sample.Class != ClassMain || r.Settings.EventBytes <= smallEventBytes || sample.FirstStatus == http.StatusTooManyRequests {
		return 0
	}
	return time.Duration(r.Settings.EventBytes) * replicationTimePerByte
}

func (r *Report) addMainTraffic(samples []*Sample) {
	r.Series, r.Milestones = buildSeries(samples), buildMilestones(samples)
	elapsed, byExample := r.Settings.Duration, map[string][]*Sample{}
	for _, sample := range samples {
		elapsed = max(elapsed, sample.Scheduled+sample.Start)
		byExample[sample.Example] = append(byExample[sample.Example], sample)
	}
	for example, samples := range byExample {
		r.Examples[example] = summarizeTraffic(samples)
	}
	r.StartsPerSecond = divide(float64(r.Traffic[ClassMain].CorrectCount), elapsed.Seconds())
	if r.Settings.WorkingSetMB > 0 {
		r.DeliveryMs = ToMilliseconds(computeDeliveryTime(samples))
		r.DeliveryBoundMs = ToMilliseconds(time.Second) * divide(float64(8*r.Settings.WorkingSetMB), float64(r.Settings.LinkMbit))
	}
}

func (r *Report) addOrigin() {
	versions := slices.SortedFunc(slices.Values(r.Versions), func(a, b VersionUse) int {
		return cmp.Compare(b.GetOriginRatio(), a.GetOriginRatio())
	})
	for _, version := range versions {
		r.TotalStoredBytes += version.StoredBytes
		r.OriginRatio = max(r.OriginRatio, version.GetOriginRatio())
	}
	r.Origin = versions[:min(len(versions), reportedVersionCount)]
}

func (r *Report) addCost() {
	startCount := float64(r.All.CorrectCount)
	for _, seconds := range r.Usage.NodeCPUSeconds {
		r.NodeCPUMs += divide(1000*seconds, startCount)
	}
	r.MachineCPUMs = divide(1000*r.Usage.MachineCPUSeconds, startCount)
	r.BytesPerStart = divide(r.Usage.SentBytes, startCount)
}
