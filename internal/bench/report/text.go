package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// lagWarningMs is the p99 generator lag above which the latencies say little about the cluster.
const lagWarningMs = 10

var classOrder = []Class{ClassMain, ClassBackground, ClassTail, ClassBystander, ClassRecovery}

// WriteText prints the report for a terminal. With hasBreakdown, it includes Breakdowns, Milestones and Stages.
func (r *Report) WriteText(w io.Writer, hasBreakdown bool) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	sections := []func(io.Writer){r.writeSetup, r.writeCounts, r.writeLatencies, r.writeExamples, r.writeCost, r.writeChecks}
	if hasBreakdown {
		sections = slices.Insert(sections, len(sections)-1, r.writeBreakdowns, r.writeMilestones, r.writeStages)
	}
	for _, writeSection := range sections {
		writeSection(table)
		fmt.Fprintln(table)
	}
	for _, evidence := range r.Evidence {
		fmt.Fprintln(table, "Evidence:", evidence)
	}
	if r.All.Lag.P99 > lagWarningMs {
		fmt.Fprintf(table, "Warning: the generator's own p99 lag of %.1f ms is part of every latency above.\n", r.All.Lag.P99)
	}
	return table.Flush()
}

func (r *Report) writeSetup(w io.Writer) {
	s := r.Settings
	fmt.Fprintf(w, "Profile\t%s, seed %d: %s invocations in %s, each held for %s\n", s.Profile, s.Seed, humanize.Comma(int64(s.StartCount)), s.Duration, s.Hold)
	fmt.Fprintf(w, "Functions\t%s with %d MiB of state; warm-up event %t, preseed %t, reuse %t\n", strings.Join(slices.Sorted(maps.Keys(r.Examples)), ", "), s.StateMB, s.Warmup, s.Preseed, s.Reuse)
	fmt.Fprintf(w, "Cluster\t%s; %d slots; link cap %d Mbit/s\n", formatEntries(r.Usage.NodeCounts, func(count int) string { return fmt.Sprint(count) }), s.SlotCount, s.LinkMbit)
	fmt.Fprintf(w, "Generator\t%d x %s\n", len(r.Generators), r.Generators[0].Hardware)
	if r.Crash != nil {
		fmt.Fprintf(w, "Crash\t%s at %.0f ms", r.Crash.Host, r.Crash.AtMs)
		if r.Crash.ServedBytes > 0 {
			fmt.Fprintf(w, ", after it served %s of chunks", formatBytes(r.Crash.ServedBytes))
		}
		fmt.Fprintln(w)
	}
	r.writeJoin(w)
	if r.Release != nil {
		r.writeRelease(w)
	}
	if r.Deploy != nil {
		fmt.Fprintf(w, "Deploy\tbegan at %.0f ms, acknowledged at %.0f ms\n", r.Deploy.BeganMs, r.Deploy.AcknowledgedMs)
	}
}

func (r *Report) writeCounts(w io.Writer) {
	fmt.Fprintln(w, "Traffic\toffered\tfirst try\tcorrect\trefused\twrong\tlost\trestores\treuses\treruns\thosts")
	for _, class := range classOrder {
		if t, ok := r.Traffic[class]; ok {
			fmt.Fprintf(w, "%s\t%d\t%.2f%%\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", class, t.OfferedCount, t.FirstTryPercent, t.CorrectCount,
				t.RefusedCount, t.WrongCount, t.LostCount, t.RestoreCount, t.ReuseCount, t.RerunCount, t.HostCount)
		}
	}
}

func (r *Report) writeLatencies(w io.Writer) {
	fmt.Fprintln(w, "Latency (ms)\tp50\tp90\tp99\tp99.9\tmax")
	writeRow := func(name string, d Distribution) {
		if d.Count > 0 {
			fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", name, d.P50, d.P90, d.P99, d.P999, d.Max)
		}
	}
	if r.ZoneLoss == nil {
		writeRow("start", r.Traffic[ClassMain].Start)
	} else {
		writeRow("first start", r.ZoneLoss.Start)
		writeRow("first start before the loss", r.ZoneLoss.StartBefore)
		writeRow("first start after it", r.ZoneLoss.StartAfter)
	}
	writeRow("overhead", r.Traffic[ClassMain].Overhead)
	writeRow("overhead if rerun", r.Traffic[ClassMain].InterruptedOverhead)
	writeRow("start header's error", r.Traffic[ClassMain].StartError)
	for _, class := range classOrder[1:] {
		writeRow(string(class)+" start", r.Traffic[class].Start)
	}
	writeRow("decision", r.All.Decision)
	writeRow("decision at the client", r.All.ClientDecision)
	writeRow("deploy", r.DeployTime)
	writeRow("rerun delay", r.RerunDelay)
	if r.Join != nil {
		writeRow("join to first start", r.Join.FirstStart)
	}
	writeRow("generator lag", r.All.Lag)
	writeRow("TCP probe", r.Probe)
}

func (r *Report) writeExamples(w io.Writer) {
	fmt.Fprintln(w, "Function (ms, p50 / p99)\tstart\toverhead\twork\tmajor faults\twithout one\thosts")
	for _, example := range slices.Sorted(maps.Keys(r.Examples)) {
		t := r.Examples[example]
		fmt.Fprintf(w, "%s\t%.1f / %.1f\t%.1f / %.1f\t%.1f / %.1f\t%.2f\t%.2f%%\t%d\n", example,
			t.Start.P50, t.Start.P99, t.Overhead.P50, t.Overhead.P99, t.Work.P50, t.Work.P99, t.MajorFaultMean, t.FaultFreePercent, t.HostCount)
	}
}

func (r *Report) writeCost(w io.Writer) {
	fmt.Fprintf(w, "First responses\t%s\n", formatEntries(r.All.FirstStatusCounts, func(count int) string { return fmt.Sprint("x", count) }))
	fmt.Fprintf(w, "Starts\t%.0f per second; %d sandboxes alive at once\n", r.StartsPerSecond, r.PeakConcurrency)
	fmt.Fprintf(w, "CPU per start\t%.2f ms in nodes (%s)", r.NodeCPUMs, formatEntries(r.Usage.NodeCPUSeconds, func(seconds float64) string {
		return fmt.Sprintf("%.2f", divide(1000*seconds, float64(r.All.CorrectCount)))
	}))
	if r.MachineCPUMs > 0 {
		fmt.Fprintf(w, "; %.2f ms on the machine", r.MachineCPUMs)
	}
	fmt.Fprintf(w, "\nBytes per start\t%s; %s in all, %s of it chunks from peers\n", formatBytes(r.BytesPerStart), formatBytes(r.Usage.SentBytes), formatBytes(r.Usage.PeerServedBytes))
	usage, startCount := r.Usage, float64(r.All.CorrectCount)
	fmt.Fprintf(w, "Faults per start\t%.2f served by the host, %.2f of them remote; a remote fault took %.2f ms and %.2f hops\n",
		divide(usage.ImageFaultCount, startCount), divide(usage.RemoteFaultCount, startCount),
		divide(1000*usage.RemoteFaultSeconds, usage.RemoteFaultCount), divide(usage.RemoteFaultCount+usage.ForwardedFaultCount, usage.RemoteFaultCount))
	fmt.Fprintf(w, "Before the load\t%s sent and %.1f s of CPU in nodes\n", formatBytes(usage.LeadInSentBytes), usage.LeadInCPUSeconds)
	fmt.Fprintf(w, "During the load\t%s sent for each of its invocations\n", formatBytes(divide(usage.SentBytes-usage.LeadInSentBytes, float64(r.Traffic[ClassMain].CorrectCount))))
	fmt.Fprintf(w, "Chunk caches\t%s\n", formatBytes(usage.CacheBytes))
	fmt.Fprintf(w, "Busiest link\t%s at %.0f Mbit/s\n", r.Usage.BusiestNode, r.Usage.BusiestLinkMbit)
	fmt.Fprintf(w, "Largest node\t%s\n", formatEntries(r.Usage.PeakResidentBytes, formatBytes))
	for _, version := range r.Origin {
		fmt.Fprintf(w, "Origin reads\t%.2fx of %s (snapshot %s, stored %s)\n", version.GetOriginRatio(), version.Function,
			humanize.Bytes(version.SnapshotBytes), humanize.Bytes(version.StoredBytes))
	}
	if r.DeliveryMs > 0 {
		fmt.Fprintf(w, "Delivery\t%d MB on every host after %.0f ms; one link needs %.0f ms\n", r.Settings.WorkingSetMB, r.DeliveryMs, r.DeliveryBoundMs)
	}
}

func (r *Report) writeStages(w io.Writer) {
	fmt.Fprintln(w, "Stage in the nodes (ms)\tcount\tmean\tp50 bucket\tp99 bucket\thighest mean")
	for _, s := range r.Stages {
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%s\t%s\t%.1f on %s\n", s.Name, s.Count, s.MeanMs, formatNumber(s.P50BoundMs), formatNumber(s.P99BoundMs), s.SlowestNodeMeanMs, s.SlowestNode)
	}
}

func (r *Report) writeChecks(w io.Writer) {
	for _, check := range r.Checks {
		verdict := "ok"
		if !check.Passed {
			verdict = map[Kind]string{KindSafety: "VIOLATED", KindTiming: "EXCEEDED", KindGoal: "missed"}[check.Kind]
		}
		label := "promise " + check.Name
		if check.Kind == KindGoal {
			label = "goal: " + check.Name
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s %s\n", verdict, label, formatNumber(check.Actual), check.Relation, formatNumber(check.Limit))
	}
}

func formatEntries[K string | int, V any](values map[K]V, format func(V) string) string {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, fmt.Sprint(key, " ", format(values[key])))
	}
	return strings.Join(entries, ", ")
}

func formatBytes(byteCount float64) string {
	return humanize.Bytes(uint64(byteCount))
}

func formatNumber(value float64) string {
	return humanize.Ftoa(math.Round(value*1000) / 1000)
}
