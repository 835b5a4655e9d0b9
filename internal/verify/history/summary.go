package history

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/burst-runtime/burst/internal/bench/report"
)

const (
	maxEvidenceCount = 3
	// Two 503 responses belong to one outage if no more than outageGap lies between them.
	outageGap = 100 * time.Millisecond
)

var allRules = []Rule{
	RuleDecided, RuleDecisionTime, RuleNotLost, RuleRefusedIdle, RuleRecovers, RuleServes, RuleLinearizable,
	RuleFenced, RuleSuspended, RuleRerunCause, RuleCallResult, RuleCallKey, RuleAnswer, RuleCurrent, RuleSuperseded, RuleIdempotent,
	RuleRouted, RuleQueueWait, RuleCancelled, RuleOrigin, RuleEgress, RuleLimits, RuleExercised,
}

var (
	rulesThatNeedFaults  = []Rule{RuleRecovers, RuleSuspended, RuleRerunCause, RuleEgress}
	rulesThatNeedChanges = []Rule{RuleSuperseded, RuleIdempotent}
	rulesThatNeedWitness = []Rule{RuleRefusedIdle, RuleFenced, RuleSuspended, RuleEgress, RuleLimits}
)

// Verdict is the outcome of one rule.
type Verdict struct {
	Rule           Rule `json:"rule"`
	ViolationCount int  `json:"violations"`
	// Unchecked is set if the history lacks what the rule needs.
	Unchecked bool `json:"unchecked,omitempty"`
	// Evidence describes the first few violations.
	Evidence []string `json:"evidence,omitempty"`
}

// FaultImpact sums up what submits met during the faults of one kind.
type FaultImpact struct {
	Kind             string `json:"kind"`
	FaultCount       int    `json:"faults"`
	RefusedCount     int    `json:"responses_429"`
	UnavailableCount int    `json:"responses_503"`
	// LongestOutageMs is the longest period in which 503 responses kept coming.
	LongestOutageMs   float64 `json:"longest_outage_ms"`
	LongestDecisionMs float64 `json:"longest_decision_ms"`
}

// Summary is the result of Check.
type Summary struct {
	Seed              uint64  `json:"seed"`
	DurationSeconds   float64 `json:"duration_seconds"`
	InvocationCount   int     `json:"invocations"`
	RequestCount      int     `json:"requests"`
	CompletedCount    int     `json:"completed"`
	WitnessedCount    int     `json:"witnessed"`
	RerunCount        int     `json:"reruns"`
	FaultCount        int     `json:"faults"`
	DeployCount       int     `json:"deploys"`
	FailedDeployCount int     `json:"failed_deploys"`
	// RepeatedOrderCount orders had a rerun or a retry, and FailedOrderCount saved an error.
	OrderCount         int `json:"orders"`
	RepeatedOrderCount int `json:"repeated_orders"`
	FailedOrderCount   int `json:"failed_orders"`
	QueuedCount        int `json:"queued"`
	CancelledCount     int `json:"cancelled"`
	PayloadCount       int `json:"payloads"`
	// SkippedFaults are part of FaultCount, but tested nothing.
	SkippedFaults []string `json:"skipped_faults,omitempty"`
	// LateReportCount superseded runs reached the witness just after a pause of their host.
	LateReportCount int           `json:"late_reports_after_pause"`
	MaxOriginRatio  float64       `json:"max_origin_ratio"`
	Impacts         []FaultImpact `json:"fault_impacts"`
	Verdicts        []Verdict     `json:"verdicts"`
}

func newSummary(history *History) *Summary {
	s := &Summary{Seed: history.Seed, DurationSeconds: history.Duration.Seconds(), FaultCount: len(history.Faults), DeployCount: len(history.Deploys)}
	hasChanges, hasServiceCheck := false, false
	for _, fault := range history.Faults {
		hasChanges = hasChanges || fault.Change != nil
		hasServiceCheck = hasServiceCheck || fault.Role == RoleZone || fault.Action == ActionIsolateIncoming || fault.Action == ActionIsolateOutgoing ||
			(fault.Action == ActionFillDisk || fault.Role == RoleOutage) && !fault.IsSkipped
		if fault.IsSkipped {
			s.SkippedFaults = append(s.SkippedFaults, fault.Describe())
		}
	}
	for _, rule := range allRules {
		isUnchecked := history.HasOutsideFaults && slices.Contains(rulesThatNeedFaults, rule) ||
			!history.HasWitness && slices.Contains(rulesThatNeedWitness, rule) ||
			len(history.Orders) == 0 && (rule == RuleCallResult || rule == RuleCallKey) ||
			len(history.Queued) == 0 && (rule == RuleRouted || rule == RuleQueueWait || rule == RuleCancelled) ||
			!hasChanges && slices.Contains(rulesThatNeedChanges, rule) || !hasServiceCheck && rule == RuleServes
		s.Verdicts = append(s.Verdicts, Verdict{Rule: rule, Unchecked: isUnchecked})
	}
	for _, deploy := range history.Deploys {
		if deploy.Version == "" {
			s.FailedDeployCount++
		}
	}
	return s
}

func (s *Summary) addViolation(rule Rule, evidence string) {
	verdict := &s.Verdicts[slices.Index(allRules, rule)]
	if verdict.ViolationCount++; len(verdict.Evidence) < maxEvidenceCount {
		verdict.Evidence = append(verdict.Evidence, evidence)
	}
}

func (s *Summary) addInvocation(invocation *subject) {
	s.InvocationCount++
	s.RequestCount += len(invocation.Exchanges)
	if invocation.result == nil {
		return
	}
	s.CompletedCount++
	if invocation.result.Attempt > 1 {
		s.RerunCount++
	}
	if invocation.savedRun != nil {
		s.WitnessedCount++
	}
}

// addFaultImpacts attributes each submit to the last fault that began before its response.
func (s *Summary) addFaultImpacts(history *History) {
	kinds := []string{"before any fault"}
	if history.HasOutsideFaults {
		kinds[0] = "outside faults"
	}
	for _, fault := range history.Faults {
		kinds = append(kinds, fault.Role+":"+fault.Action)
	}
	submits := make([][]*Exchange, len(kinds))
	for _, invocation := range history.Invocations {
		for index := range invocation.Exchanges {
			if exchange := &invocation.Exchanges[index]; exchange.Operation == OperationSubmit {
				period := sort.Search(len(history.Faults), func(i int) bool { return history.Faults[i].Began > exchange.Return })
				submits[period] = append(submits[period], exchange)
			}
		}
	}
	for period, kind := range kinds {
		index := slices.IndexFunc(s.Impacts, func(impact FaultImpact) bool { return impact.Kind == kind })
		if index < 0 {
			index, s.Impacts = len(s.Impacts), append(s.Impacts, FaultImpact{Kind: kind})
		}
		s.Impacts[index].FaultCount += min(period, 1)
		s.Impacts[index].addSubmits(submits[period])
	}
	slices.SortFunc(s.Impacts[1:], func(a, b FaultImpact) int { return cmp.Compare(a.Kind, b.Kind) })
}

func (f *FaultImpact) addSubmits(submits []*Exchange) {
	slices.SortFunc(submits, func(a, b *Exchange) int { return cmp.Compare(a.Call, b.Call) })
	outageStart, outageEnd := time.Duration(0), -time.Hour
	for _, submit := range submits {
		f.LongestDecisionMs = max(f.LongestDecisionMs, report.ToMilliseconds(submit.Decision))
		switch submit.Status {
		case http.StatusTooManyRequests:
			f.RefusedCount++
		case http.StatusServiceUnavailable:
			f.UnavailableCount++
			if submit.Call-outageEnd > outageGap {
				outageStart = submit.Call
			}
			outageEnd = max(outageEnd, submit.Call+submit.Decision)
			f.LongestOutageMs = max(f.LongestOutageMs, report.ToMilliseconds(outageEnd-outageStart))
		}
	}
}

// ListViolatedRules returns the rules that the history breaks. With ignoreTiming it leaves out those
// that depend on timeouts.
func (s *Summary) ListViolatedRules(ignoreTiming bool) []Rule {
	var rules []Rule
	for _, verdict := range s.Verdicts {
		if verdict.ViolationCount > 0 && (!ignoreTiming || !slices.Contains(timingRules, verdict.Rule)) {
			rules = append(rules, verdict.Rule)
		}
	}
	return rules
}

// WriteText prints the summary for a terminal.
func (s *Summary) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Run\tseed %d, %.0f s, %d faults, %d deploys (%d failed)\n", s.Seed, s.DurationSeconds, s.FaultCount, s.DeployCount, s.FailedDeployCount)
	if len(s.SkippedFaults) > 0 {
		fmt.Fprintf(table, "Skipped\t%s\n", strings.Join(s.SkippedFaults, ", "))
	}
	fmt.Fprintf(table, "Invocations\t%d in %d requests; %d completed, %d of them witnessed\n", s.InvocationCount, s.RequestCount, s.CompletedCount, s.WitnessedCount)
	fmt.Fprintf(table, "Reruns\t%d; %d superseded runs reached the witness just after a pause\n", s.RerunCount, s.LateReportCount)
	fmt.Fprintf(table, "Orders\t%d; %d ran more than once, %d failed\n", s.OrderCount, s.RepeatedOrderCount, s.FailedOrderCount)
	fmt.Fprintf(table, "Queued\t%d; %d cancelled\n", s.QueuedCount, s.CancelledCount)
	fmt.Fprintf(table, "Large events\t%d\n", s.PayloadCount)
	fmt.Fprintf(table, "Origin reads\tat most %.2fx of a version\n\n", s.MaxOriginRatio)
	fmt.Fprintln(table, "Fault\tcount\t429s\t503s\tlongest outage (ms)\tlongest decision (ms)")
	for _, f := range s.Impacts {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\t%.1f\n", f.Kind, f.FaultCount, f.RefusedCount, f.UnavailableCount, f.LongestOutageMs, f.LongestDecisionMs)
	}
	fmt.Fprintln(table)
	var evidence strings.Builder
	for _, verdict := range s.Verdicts {
		outcome := "ok"
		if verdict.Unchecked {
			outcome = "not checked"
		}
		if verdict.ViolationCount > 0 {
			outcome = fmt.Sprintf("VIOLATED x%d", verdict.ViolationCount)
			fmt.Fprintf(&evidence, "\n%s\n  %s\n", verdict.Rule, strings.Join(verdict.Evidence, "\n  "))
		}
		fmt.Fprintf(table, "%s\t%s\n", outcome, verdict.Rule)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(w, evidence.String())
	return err
}
