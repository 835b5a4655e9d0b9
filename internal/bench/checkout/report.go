package checkout

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	// goodputLimit is the overhead up to which an order counts as goodput.
	goodputLimit = time.Second
	// maxEvidenceCount bounds the violations that a result describes.
	maxEvidenceCount = 10
)

// Report compares the cluster with the floor. A side that was not measured is nil.
type Report struct {
	Settings Settings `json:"settings"`
	Hardware string   `json:"hardware"`
	Cluster  *Result  `json:"cluster,omitempty"`
	Floor    *Result  `json:"floor,omitempty"`
}

// Result describes one trial.
type Result struct {
	LeadIn    Traffic `json:"lead_in"`
	Step      Traffic `json:"step"`
	Recovery  Traffic `json:"recovery"`
	Bystander Traffic `json:"bystander"`
	// Uninterrupted is Step without the orders that were open when a host was killed. It is empty without a crash.
	Uninterrupted Traffic `json:"uninterrupted"`
	// Seconds divides the step and the recovery by the orders' send times.
	Seconds []Traffic `json:"seconds"`
	// Intervals divides the step's first seconds more finely, and has the rest of the step last.
	Intervals []Interval `json:"intervals"`
	// Goodput is the number of the step's orders per second that were completed within goodputLimit of overhead.
	Goodput float64 `json:"goodput"`
	// CPUMsByRole is the CPU time of the step for each completed order. CPUMs is its sum, without Redis, the generator and the provider.
	CPUMsByRole map[string]float64 `json:"cpu_ms_by_role"`
	CPUMs       float64            `json:"cpu_ms"`
	// CPUWaitMsByRole is the time for which threads waited for a CPU, for each completed order. The floor has none.
	CPUWaitMsByRole map[string]float64 `json:"cpu_wait_ms_by_role,omitempty"`
	// FirstRunCount is the number of invocations of the whole trial that had a fresh sandbox.
	FirstRunCount int `json:"first_runs"`

	SnapshotModes  map[string]string `json:"snapshot_modes,omitempty"`
	ViolationCount int               `json:"violations"`
	Evidence       []string          `json:"evidence,omitempty"`
}

// Traffic summarizes a set of orders. Times count from the scheduled send time.
type Traffic struct {
	SentCount int `json:"sent"`
	// FirstTryCount is the part of CompletedCount that took one request.
	CompletedCount int `json:"completed"`
	FirstTryCount  int `json:"first_try"`
	TimelyCount    int `json:"timely"`
	RefusedCount   int `json:"refused"`
	// UnknownCount is the number of orders that got a 503 or no response, and were sent again.
	UnknownCount int `json:"unknown"`
	// Overhead is the time to a completed order's answer, less the provider's.
	Overhead report.Distribution `json:"overhead"`
	// Start is the time to the shop's first middleware, Hold the shop's time for the call to seats, and Payment the rest of the overhead.
	Start   report.Distribution `json:"start"`
	Hold    report.Distribution `json:"hold"`
	Payment report.Distribution `json:"payment"`
	// Ticket is the time from the provider's answer to the mail.
	Ticket report.Distribution `json:"ticket"`
	// Decision covers every first try, and Refusal those that were not accepted.
	Decision report.Distribution `json:"decision"`
	Refusal  report.Distribution `json:"refusal"`
	SendLag  report.Distribution `json:"send_lag"`
}

func summarizeTrial(t *trial, holders map[int]string, usage stepUsage) *Result {
	summarizePhase := func(p phase) Traffic { return summarizeTraffic(t, func(o *order) bool { return o.phase == p }) }
	result := &Result{
		LeadIn: summarizePhase(phaseLeadIn), Step: summarizePhase(phaseStep), Recovery: summarizePhase(phaseRecovery), Bystander: summarizePhase(phaseBystander),
		CPUMsByRole: map[string]float64{}, CPUWaitMsByRole: map[string]float64{}, Intervals: summarizeIntervals(t, usage.utilizations),
	}
	result.Uninterrupted = summarizeTraffic(t, func(o *order) bool {
		return t.killedAt > 0 && o.phase == phaseStep && (o.sendAt > t.killedAt || o.sendAt+o.latency < t.killedAt)
	})
	result.Goodput = float64(result.Step.TimelyCount) / t.Settings.Duration.Seconds()
	for from := time.Duration(0); from < t.Settings.Duration+t.Settings.Recovery; from += time.Second {
		result.Seconds = append(result.Seconds, summarizeTraffic(t, func(o *order) bool {
			return o.phase != phaseBystander && o.sendAt >= from && o.sendAt < from+time.Second
		}))
	}
	completedCount := 0
	for _, o := range t.orders {
		if endAt := o.sendAt + o.latency; o.isCompleted() && o.phase != phaseBystander && endAt >= 0 && endAt <= usage.duration {
			completedCount++
		}
		if violation := checkOrder(o, t.provider.effectsByOrder[o.ID], holders[o.Seat]); violation != "" {
			if result.ViolationCount++; result.ViolationCount <= maxEvidenceCount {
				result.Evidence = append(result.Evidence, fmt.Sprintf("order %s, status %d, body %.300q: %s", o.ID, o.statusCode, o.body, violation))
			}
		}
	}
	for role, cpuTime := range usage.cpu {
		result.CPUMsByRole[role] = report.ToMilliseconds(cpuTime / time.Duration(max(1, completedCount)))
		if role != roleRedis && role != roleGenerator {
			result.CPUMs += result.CPUMsByRole[role]
		}
	}
	for role, wait := range usage.cpuWait {
		result.CPUWaitMsByRole[role] = report.ToMilliseconds(wait / time.Duration(max(1, completedCount)))
	}
	return result
}

func summarizeTraffic(t *trial, isSelected func(*order) bool) (traffic Traffic) {
	var overheads, starts, holds, payments, ticketDelays, decisions, refusals, sendLags []time.Duration
	for _, o := range t.orders {
		if !isSelected(o) {
			continue
		}
		traffic.SentCount++
		decisions, sendLags = append(decisions, o.decision), append(sendLags, o.sendLag)
		if o.isRefused() || o.tryCount > 1 {
			refusals = append(refusals, o.decision)
		}
		if o.wasUnknown {
			traffic.UnknownCount++
		}
		if o.isRefused() {
			traffic.RefusedCount++
		}
		if !o.isCompleted() {
			continue
		}
		if traffic.CompletedCount++; o.tryCount == 1 {
			traffic.FirstTryCount++
		}
		overhead, e := o.latency, t.provider.effectsByOrder[o.ID]
		if len(e.charges) > 0 {
			overhead -= o.providerDelay
		}
		if overheads = append(overheads, overhead); overhead <= goodputLimit {
			traffic.TimelyCount++
		}
		var r receipt
		if json.Unmarshal(o.body, &r) != nil || r.StartMs == 0 {
			continue
		}
		start, hold := max(0, time.UnixMilli(r.StartMs).Sub(t.generator.stepStart)-o.sendAt), time.Duration(r.HeldMs-r.StartMs)*time.Millisecond
		if starts, holds = append(starts, start), append(holds, hold); o.statusCode != http.StatusConflict {
			payments = append(payments, overhead-start-hold)
		}
		for _, sent := range e.tickets {
			for _, c := range e.charges {
				ticketDelays = append(ticketDelays, sent.sentAt.Sub(c.doneAt))
			}
		}
	}
	traffic.Overhead, traffic.Start, traffic.Hold, traffic.Payment = report.Summarize(overheads), report.Summarize(starts), report.Summarize(holds), report.Summarize(payments)
	traffic.Ticket, traffic.Decision, traffic.Refusal, traffic.SendLag = report.Summarize(ticketDelays), report.Summarize(decisions), report.Summarize(refusals), report.Summarize(sendLags)
	return traffic
}

// GetViolation returns an error if an order failed or had a wrong outcome.
func (r Report) GetViolation() (err error) {
	for side, result := range map[string]*Result{"cluster": r.Cluster, "floor": r.Floor} {
		if result != nil && result.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d orders failed or had a wrong outcome on the %s", result.ViolationCount, side))
		}
	}
	return err
}

// WriteJSON writes the report as one document.
func (r Report) WriteJSON(w io.Writer) error { return json.NewEncoder(w).Encode(r) }

// WriteText writes the report for a terminal.
func (r Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "checkout: %d orders/s for %s, seed %d, on %s\n", r.Settings.Rate, r.Settings.Duration, r.Settings.Seed, r.Hardware)
	r.Cluster.writeText(table, "Cluster")
	r.Floor.writeText(table, "Floor")
	if r.Cluster != nil && r.Floor != nil {
		fmt.Fprintf(table, "\nThe cluster used %.2f times the floor's CPU.\n", r.Cluster.CPUMs/r.Floor.CPUMs)
	}
	return table.Flush()
}

func (r *Result) writeText(w io.Writer, title string) {
	if r == nil {
		return
	}
	fmt.Fprintf(w, "\n%s: goodput %.1f orders/s, p99 overhead %.0f ms, %.1f ms of CPU per order, %d violations\n", title, r.Goodput, r.Step.Overhead.P99, r.CPUMs, r.ViolationCount)
	for _, evidence := range r.Evidence {
		fmt.Fprintln(w, "  "+evidence)
	}
	if len(r.SnapshotModes) > 0 {
		fmt.Fprintln(w, "  snapshot modes:", r.SnapshotModes)
		fmt.Fprintln(w, "  runs in fresh sandboxes:", r.FirstRunCount)
	}
	fmt.Fprintln(w, "  p50/p99 in ms\tsent\tfirst try\trefused\tunknown\toverhead\tstart\thold\tpayment\tticket\trefusal\tp99.9 decision\tp99 send lag")
	r.LeadIn.writeRow(w, "lead-in")
	r.Step.writeRow(w, "step")
	for _, interval := range r.Intervals {
		interval.writeRow(w)
	}
	r.Uninterrupted.writeRow(w, "uninterrupted")
	r.Recovery.writeRow(w, "recovery")
	r.Bystander.writeRow(w, "bystander")
	fmt.Fprint(w, "  completed (p50/p99 overhead) by second:")
	for _, second := range r.Seconds {
		fmt.Fprintf(w, " %d (%.0f/%.0f)", second.CompletedCount, second.Overhead.P50, second.Overhead.P99)
	}
	fmt.Fprintln(w)
	writeTimesByRole(w, "CPU per order", r.CPUMsByRole)
	writeTimesByRole(w, "wait for a CPU per order", r.CPUWaitMsByRole)
}

func writeTimesByRole(w io.Writer, title string, msByRole map[string]float64) {
	if len(msByRole) == 0 {
		return
	}
	fmt.Fprintf(w, "  %s in ms:", title)
	for _, role := range slices.Sorted(maps.Keys(msByRole)) {
		fmt.Fprintf(w, " %s %.2f;", role, msByRole[role])
	}
	fmt.Fprintln(w)
}

func (t Traffic) writeRow(w io.Writer, name string) {
	if t.SentCount == 0 {
		return
	}
	fmt.Fprintf(w, "  %s\t%d\t%d\t%d\t%d", name, t.SentCount, t.FirstTryCount, t.RefusedCount, t.UnknownCount)
	for _, distribution := range []report.Distribution{t.Overhead, t.Start, t.Hold, t.Payment, t.Ticket, t.Refusal} {
		fmt.Fprintf(w, "\t%.0f/%.0f", distribution.P50, distribution.P99)
	}
	fmt.Fprintf(w, "\t%.0f\t%.0f\n", t.Decision.P999, t.SendLag.P99)
}
