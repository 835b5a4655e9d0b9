package history

import (
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const second = time.Second

func encodeAnswer(seed uint64, runID string) string {
	answer := workload.NewOracle(seed, 1).ComputeAnswer("id", workload.Event{})
	answer.RunID = runID
	body, _ := json.Marshal(answer)
	return string(body)
}

// newValidHistory returns an invocation that is refused, accepted on version v1, rerun after a host
// fault and read twice. Version v2 is deployed meanwhile.
func newValidHistory() *History {
	result := func(operation Operation, call time.Duration) Exchange {
		return Exchange{Operation: operation, Call: call, Return: call + second, Status: 200, Version: "v1", Attempt: 2, Body: encodeAnswer(1, "b")}
	}
	return &History{
		StateMB: 1, HasWitness: true,
		Deploys: []Deploy{
			{Function: "f", Seed: 1, Call: 0, Return: second, Version: "v1", Use: report.VersionUse{StoredBytes: 100, OriginReadBytes: 299}},
			{Function: "f", Seed: 2, Call: 2 * second, Return: 30 * second, Version: "v2"},
		},
		Faults: []Fault{{Role: "host", Action: ActionIsolate, Began: 22 * second, Recovered: 28 * second}},
		Invocations: []*Invocation{{
			Function: "f", ID: "id",
			Exchanges: []Exchange{
				{Operation: OperationSubmit, Call: 10 * second, Return: 11 * second, Status: 429, HasRetryAfter: true},
				{Operation: OperationSubmit, Call: 12 * second, Return: 13 * second, Status: 503, HasRetryAfter: true},
				{Operation: OperationGet, Call: 14 * second, Return: 15 * second, Status: 404},
				{Operation: OperationGet, Call: 20 * second, Return: 21 * second, Status: 202, Version: "v1"},
				{Operation: OperationConflict, Call: 22 * second, Return: 23 * second, Status: 422},
				result(OperationSubmit, 40*second),
				result(OperationGet, 50*second),
			},
			Runs: []Run{{ID: "a", Started: 21 * second}, {ID: "b", Started: 25 * second, Ended: 26 * second}},
		}},
	}
}

func TestCheckNamesEachViolation(t *testing.T) {
	setResults := func(i *Invocation, change func(*Exchange)) {
		change(&i.Exchanges[5])
		change(&i.Exchanges[6])
	}
	tests := map[string]struct {
		change   func(*History, *Invocation)
		expected []Rule
	}{
		"valid":                       {func(*History, *Invocation) {}, nil},
		"refusal without retry-after": {func(_ *History, i *Invocation) { i.Exchanges[0].HasRetryAfter = false }, []Rule{RuleDecided}},
		"server error":                {func(_ *History, i *Invocation) { i.Exchanges[2].Status = 500 }, []Rule{RuleDecided}},
		"slow decision":               {func(_ *History, i *Invocation) { i.Exchanges[1].Decision = 51 * time.Millisecond }, []Rule{RuleDecisionTime}},
		"slow decision of a gateway that another fault has paused": {func(h *History, i *Invocation) {
			i.Exchanges[4].Decision = second
			h.Faults[0].Pause = &Fault{Action: ActionPause, NodeRoles: []string{"store", "gateway"}, Began: 22 * second, Recovered: 23 * second}
		}, nil},
		"slow decision after that pause": {func(h *History, i *Invocation) {
			i.Exchanges[4].Decision = second
			h.Faults[0].Began = 10 * second
			h.Faults[0].Pause = &Fault{Action: ActionPause, NodeRoles: []string{"store", "gateway"}, Began: 10 * second, Recovered: 11 * second}
		}, []Rule{RuleDecisionTime}},
		"slow decision while another gateway is paused": {func(h *History, i *Invocation) {
			i.Exchanges[4].Decision, i.Exchanges[4].Gateway = second, "http://b"
			h.Faults[0].Pause = &Fault{Role: "gateway", Action: ActionPause, NodeURL: "http://a", Began: 22 * second, Recovered: 23 * second}
		}, []Rule{RuleDecisionTime}},
		"crash after the last fault":    {func(h *History, _ *Invocation) { h.ExitError = "store-0 exited" }, []Rule{RuleRecovers}},
		"outage during a one-way fault": {func(h *History, _ *Invocation) { h.Faults[0].ServiceError = "no result" }, []Rule{RuleServes}},
		"origin reads are unknown":      {func(h *History, _ *Invocation) { h.Deploys[1].UseError = "503" }, []Rule{RuleOrigin}},
		"every deploy under load fails": {func(h *History, _ *Invocation) {
			h.Deploys = append(h.Deploys, slices.Repeat([]Deploy{{IsUnderLoad: true}}, 3)...)
		}, []Rule{RuleExercised}},
		"whole run after the saved one, despite a pause": {func(h *History, i *Invocation) {
			i.Runs[0].Started, i.Runs[0].Ended, h.Faults[0].Action = 26*second, 27*second, ActionPause
		}, []Rule{RuleFenced}},
		"record disappears": {func(_ *History, i *Invocation) { i.Exchanges[6].Status = 404 }, []Rule{RuleNotLost, RuleLinearizable}},
		"never finishes": {func(_ *History, i *Invocation) {
			setResults(i, func(e *Exchange) { e.Status = 202 })
		}, []Rule{RuleNotLost, RuleExercised}},
		"runs after 429":          {func(_ *History, i *Invocation) { i.Runs[0].Started = 11 * second }, []Rule{RuleRefusedIdle}},
		"exists after only 429s":  {func(_ *History, i *Invocation) { i.Exchanges[1].Status = 429 }, []Rule{RuleRefusedIdle, RuleLinearizable, RuleRerunCause, RuleCurrent}},
		"known ID is refused":     {func(_ *History, i *Invocation) { i.Exchanges[5].Status, i.Exchanges[5].HasRetryAfter = 429, true }, []Rule{RuleLinearizable}},
		"result changes":          {func(_ *History, i *Invocation) { i.Exchanges[6].Body = encodeAnswer(1, "a") }, []Rule{RuleLinearizable}},
		"other event is accepted": {func(_ *History, i *Invocation) { i.Exchanges[4].Status, i.Exchanges[4].Version = 202, "v1" }, []Rule{RuleLinearizable}},
		"superseded run is saved": {func(_ *History, i *Invocation) {
			setResults(i, func(e *Exchange) { e.Attempt, e.Body = 1, encodeAnswer(1, "a") })
		}, []Rule{RuleFenced, RuleSuspended, RuleEgress}},
		"superseded run still acts":  {func(_ *History, i *Invocation) { i.Runs[0].Ended = 27 * second }, []Rule{RuleSuspended}},
		"late report after a pause":  {func(h *History, i *Invocation) { i.Runs[0].Ended, h.Faults[0].Action = 27*second, ActionPause }, nil},
		"rerun after a store fault":  {func(h *History, _ *Invocation) { h.Faults[0].Role = "store" }, []Rule{RuleRerunCause}},
		"rerun after outside faults": {func(h *History, _ *Invocation) { h.Faults, h.HasOutsideFaults = nil, true }, nil},
		"wrong checksum":             {func(_ *History, i *Invocation) { i.Event.Key++ }, []Rule{RuleAnswer}},
		"function error":             {func(_ *History, i *Invocation) { i.Exchanges[5].FunctionError = "Runtime.ExitError" }, []Rule{RuleAnswer}},
		"state of another version":   {func(_ *History, i *Invocation) { setResults(i, func(e *Exchange) { e.Body = encodeAnswer(2, "b") }) }, []Rule{RuleAnswer}},
		"version changes":            {func(_ *History, i *Invocation) { i.Exchanges[3].Version = "v2" }, []Rule{RuleAnswer}},
		"replaced version starts":    {func(h *History, _ *Invocation) { h.Deploys[1].Return = 11 * second }, []Rule{RuleCurrent}},
		"failed deploy has no effect": {func(h *History, _ *Invocation) {
			h.Deploys[1].Return, h.Deploys[1].Version = 11*second, ""
		}, nil},
		"failed deploy takes effect late": {func(h *History, _ *Invocation) {
			h.Deploys[0].Version, h.Deploys[1].Return = "", 11*second
		}, []Rule{RuleCurrent}},
		"late change is refused": {func(h *History, _ *Invocation) {
			h.Faults[0].Change = &ChangeOutcome{AddedVersionCount: 1, ExpectedState: "v2", ActualState: "v2"}
		}, nil},
		"late change takes effect": {func(h *History, _ *Invocation) {
			h.Faults[0].Change = &ChangeOutcome{ExpectedState: "v2", ActualState: "v1"}
		}, []Rule{RuleSuperseded}},
		"retried deploy makes two versions": {func(h *History, _ *Invocation) { h.Faults[0].Change = &ChangeOutcome{AddedVersionCount: 2} }, []Rule{RuleIdempotent}},
		"retried change fails":              {func(h *History, _ *Invocation) { h.Faults[0].Change = &ChangeOutcome{RetryError: "404"} }, []Rule{RuleIdempotent}},
		"slow decision of a paused store that is a gateway too": {func(h *History, i *Invocation) {
			i.Exchanges[1].Decision = second
			h.Faults = append(h.Faults, Fault{Role: "store", NodeRoles: []string{"store", "gateway"}, Action: ActionPause, Began: 12 * second, Recovered: 13 * second})
		}, nil},
		"origin is read three times": {func(h *History, _ *Invocation) { h.Deploys[0].Use.OriginReadBytes++ }, []Rule{RuleOrigin}},
		"cap is exceeded": {func(h *History, i *Invocation) {
			h.Invocations, h.Limits.ByFunction = append(h.Invocations, i), map[string]int{"f": 1}
		}, []Rule{RuleLimits}},
		"egress fails":           {func(_ *History, i *Invocation) { i.Runs[1].Ended = 0 }, []Rule{RuleEgress}},
		"no recovery":            {func(h *History, _ *Invocation) { h.Faults[0].Error = "timeout" }, []Rule{RuleRecovers}},
		"witness is unreachable": {func(_ *History, i *Invocation) { i.Runs = nil }, []Rule{RuleEgress, RuleExercised}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			history := newValidHistory()
			test.change(history, history.Invocations[0])
			summary := Check(history)
			require.Equal(t, test.expected, summary.ListViolatedRules(false))
			require.NotContains(t, summary.ListViolatedRules(true), RuleDecisionTime)
			require.NoError(t, summary.WriteText(io.Discard))
			require.NoError(t, history.Write(io.Discard))
		})
	}
}

func TestOutageIsTheLongestSequenceOf503s(t *testing.T) {
	var submits []*Exchange
	for _, callMs := range []time.Duration{0, 50, 1000, 1090, 1180, 5000} {
		submits = append(submits, &Exchange{Status: 503, Call: callMs * time.Millisecond, Decision: 40 * time.Millisecond})
	}
	var actual FaultImpact
	actual.addSubmits(submits)
	require.Equal(t, FaultImpact{UnavailableCount: 6, LongestOutageMs: 220, LongestDecisionMs: 40}, actual)
}
