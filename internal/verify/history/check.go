package history

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples/payment/authorize"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

// faultSlack extends a fault past the cluster's recovery, for work that was already under way.
const faultSlack = time.Second

// minDeployCount deploys under load cannot all fail because of single faults.
const minDeployCount = 3

// Rule names one thing that a history must satisfy. It starts with the number of its promise, if it has one.
type Rule string

// The rules.
const (
	RuleDecided      Rule = "1: every response is an acceptance or a refusal with retry-after"
	RuleDecisionTime Rule = "1: decisions take at most 50 ms"
	RuleNotLost      Rule = "1: every accepted invocation has a result"
	RuleRefusedIdle  Rule = "1: a refused invocation never runs"
	RuleRecovers     Rule = "1: the cluster recovers from each fault"
	RuleServes       Rule = "1: invocations finish while a node is cut off in one direction or has a full disk, or a zone or the catalog is down"
	RuleLinearizable Rule = "2: each ID has one record and one result"
	RuleFenced       Rule = "2: a superseded run never completes"
	RuleSuspended    Rule = "2: a superseded run has no egress"
	RuleRerunCause   Rule = "2: only a host fault causes a rerun"
	RuleCallResult   Rule = "2: no saved result contradicts a call"
	RuleCallKey      Rule = "2: no call runs again under another key"
	RuleQueueWait    Rule = "a queued invocation starts after its delay, and not during a pause"
	RuleCancelled    Rule = "a cancelled invocation never runs, and no other is cancelled"
	RuleRouted       Rule = "3: a queued invocation starts on a version that its name is routed to"
	RuleAnswer       Rule = "3: every answer is right for its version"
	RuleCurrent      Rule = "3: new invocations start on the acknowledged version"
	RuleSuperseded   Rule = "3: a superseded change never takes effect"
	RuleIdempotent   Rule = "3: a retried change succeeds, and takes effect once"
	RuleOrigin       Rule = "4: origin reads stay under 3x"
	RuleEgress       Rule = "a saved run could reach its allowed address"
	RuleLimits       Rule = "no host exceeds its slots, and no function its max concurrency"
	RuleExercised    Rule = "the run has results, and the witness saw them"
)

// timingRules depend on timeouts. To them, a node that is short of CPU looks like a paused one.
var timingRules = []Rule{RuleDecisionTime, RuleSuspended, RuleRerunCause}

var invocationRules = []struct {
	rule  Rule
	check func(*checker, *subject) error
}{
	{RuleDecided, (*checker).checkDecided},
	{RuleDecisionTime, (*checker).checkDecisionTime},
	{RuleNotLost, (*checker).checkNotLost},
	{RuleRefusedIdle, (*checker).checkRefusedIdle},
	{RuleLinearizable, (*checker).checkLinearizable},
	{RuleFenced, (*checker).checkFenced},
	{RuleSuspended, (*checker).checkSuspended},
	{RuleRerunCause, (*checker).checkRerunCause},
	{RuleAnswer, (*checker).checkAnswer},
	{RuleCurrent, (*checker).checkCurrent},
	{RuleEgress, (*checker).checkEgress},
}

// subject is an invocation with the facts that several rules need.
type subject struct {
	*Invocation
	// firstEffectiveCall is the call time of the first submit that was not answered with 429.
	firstEffectiveCall time.Duration
	// result is the first 200, or nil. answer is its body, if that parses.
	result *Exchange
	answer workload.Answer
	// savedRun is the run that gave the result, or nil if the witness did not see it.
	savedRun *Run
}

func newSubject(invocation *Invocation) *subject {
	s := &subject{Invocation: invocation, firstEffectiveCall: math.MaxInt64}
	for index, exchange := range invocation.Exchanges {
		if exchange.Operation == OperationSubmit && exchange.Status != http.StatusTooManyRequests {
			s.firstEffectiveCall = min(s.firstEffectiveCall, exchange.Call)
		}
		if exchange.Status == http.StatusOK && s.result == nil {
			s.result = &invocation.Exchanges[index]
			s.answer, _ = workload.DecodeAnswer([]byte(exchange.Body)) // checkAnswer reports a body that is no answer.
		}
	}
	if index := slices.IndexFunc(s.Runs, func(run Run) bool { return run.ID == s.answer.RunID }); index >= 0 {
		s.savedRun = &s.Runs[index]
	}
	return s
}

func (s *subject) hasBothReports() bool {
	return s.savedRun != nil && s.savedRun.Started != 0 && s.savedRun.Ended != 0
}

type checker struct {
	history *History
	summary *Summary
	// deployIndexes maps a state seed to its deploy.
	deployIndexes map[uint64]int
	oracles       map[uint64]*workload.Oracle
	// versionSeeds maps a version ID to the state seed of its deploy or of its first answer.
	versionSeeds map[string]uint64
	// hostRuns and functionRuns hold the periods of the saved runs.
	hostRuns, functionRuns map[string][]report.Period
}

// Check applies every rule to the history.
func Check(history *History) *Summary {
	c := &checker{
		history: history, summary: newSummary(history),
		deployIndexes: map[uint64]int{}, oracles: map[uint64]*workload.Oracle{}, versionSeeds: map[string]uint64{},
		hostRuns: map[string][]report.Period{}, functionRuns: map[string][]report.Period{},
	}
	for index, deploy := range history.Deploys {
		c.deployIndexes[deploy.Seed], c.oracles[deploy.Seed] = index, workload.NewOracle(deploy.Seed, history.StateMB)
		c.versionSeeds[deploy.Version] = deploy.Seed
	}
	delete(c.versionSeeds, "")
	for _, invocation := range history.Invocations {
		s := newSubject(invocation)
		c.summary.addInvocation(s)
		if s.hasBothReports() {
			period := report.Period{From: s.savedRun.Started, To: s.savedRun.Ended}
			c.hostRuns[s.result.Host] = append(c.hostRuns[s.result.Host], period)
			c.functionRuns[s.Function] = append(c.functionRuns[s.Function], period)
		}
		for _, entry := range invocationRules {
			if err := entry.check(c, s); err != nil {
				c.summary.addViolation(entry.rule, fmt.Sprintf("%s/%s: %v", s.Function, s.ID, err))
			}
		}
	}
	for _, order := range history.Orders {
		c.checkOrder(order)
	}
	for _, queued := range history.Queued {
		c.checkQueued(queued)
	}
	for _, payload := range history.Payloads {
		c.checkPayload(payload)
	}
	c.checkLimits(history.Limits.ByHost, c.hostRuns)
	c.checkLimits(history.Limits.ByFunction, c.functionRuns)
	c.checkRun()
	c.summary.addFaultImpacts(history)
	return c.summary
}

func (c *checker) checkLimits(limits map[string]int, runs map[string][]report.Period) {
	for name, limit := range limits {
		if peakCount := report.CountPeakOverlap(runs[name]); limit > 0 && peakCount > limit {
			c.summary.addViolation(RuleLimits, fmt.Sprintf("%s ran %d handlers at once, and its limit is %d", name, peakCount, limit))
		}
	}
}

func (c *checker) checkRun() {
	failedCount, acknowledgedCount := 0, 0
	for _, deploy := range c.history.Deploys {
		if deploy.IsUnderLoad && deploy.Version == "" {
			failedCount++
		} else if deploy.IsUnderLoad {
			acknowledgedCount++
		}
		if deploy.UseError != "" {
			c.summary.addViolation(RuleOrigin, fmt.Sprintf("%s version %s: unknown: %s", deploy.Function, deploy.Version, deploy.UseError))
		}
		ratio := deploy.Use.GetOriginRatio()
		c.summary.MaxOriginRatio = max(c.summary.MaxOriginRatio, ratio)
		if ratio >= report.OriginRatioLimit {
			c.summary.addViolation(RuleOrigin, fmt.Sprintf("%s version %s: %.2fx", deploy.Function, deploy.Version, ratio))
		}
	}
	if failedCount >= minDeployCount && acknowledgedCount == 0 {
		c.summary.addViolation(RuleExercised, fmt.Sprintf("all %d deploys under load failed", failedCount))
	}
	if c.history.ExitError != "" {
		c.summary.addViolation(RuleRecovers, c.history.ExitError)
	}
	for _, fault := range c.history.Faults {
		if fault.ServiceError != "" {
			c.summary.addViolation(RuleServes, fmt.Sprintf("%s at %s: %s", fault.Describe(), fault.Began, fault.ServiceError))
		}
		if fault.Error != "" {
			c.summary.addViolation(RuleRecovers, fmt.Sprintf("%s at %s: %s", fault.Describe(), fault.Began, fault.Error))
		}
		if fault.Change != nil {
			c.checkChange(fmt.Sprintf("%s at %s", fault.Describe(), fault.Began), *fault.Change)
		}
	}
	// A witness that misses most runs would make the rules about runs pass for no reason.
	if s := c.summary; s.CompletedCount == 0 || c.history.HasWitness && s.WitnessedCount <= s.CompletedCount/2 {
		s.addViolation(RuleExercised, fmt.Sprintf("%d results, of which the witness saw %d", s.CompletedCount, s.WitnessedCount))
	}
}

func (c *checker) checkChange(description string, change ChangeOutcome) {
	if change.ActualState != change.ExpectedState {
		c.summary.addViolation(RuleSuperseded, fmt.Sprintf("%s: the late request got %d; expected: %s; actual: %s",
			description, change.LateStatus, change.ExpectedState, change.ActualState))
	}
	if change.RetryError != "" {
		c.summary.addViolation(RuleIdempotent, fmt.Sprintf("%s: %s", description, change.RetryError))
	} else if change.AddedVersionCount > 1 {
		c.summary.addViolation(RuleIdempotent, fmt.Sprintf("%s: one deploy made %d versions", description, change.AddedVersionCount))
	}
}

// hasFault reports whether a fault that matches may have had an effect between from and to.
func (c *checker) hasFault(from, to time.Duration, matches func(Fault) bool) bool {
	isMatch := func(fault Fault) bool {
		return fault.Began <= to && from <= fault.Recovered+faultSlack && matches(fault)
	}
	return slices.ContainsFunc(c.history.Faults, func(fault Fault) bool {
		return isMatch(fault) || fault.Pause != nil && isMatch(*fault.Pause)
	})
}

// hasPause reports whether a node with the role may have been paused between from and to.
func (c *checker) hasPause(role string, from, to time.Duration) bool {
	return c.hasFault(from, to, func(fault Fault) bool { return fault.hasRole(role) && fault.Action == ActionPause })
}

func (c *checker) checkDecided(s *subject) error {
	for _, exchange := range s.Exchanges {
		isValid := exchange.Status == 0 || exchange.isAccepted()
		switch exchange.Status {
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			isValid = exchange.HasRetryAfter
		case http.StatusNotFound:
			isValid = exchange.Operation == OperationGet
		case http.StatusUnprocessableEntity:
			isValid = exchange.Operation == OperationConflict
		}
		if !isValid {
			return fmt.Errorf("%s at %s returned %d %s", exchange.Operation, exchange.Call, exchange.Status, exchange.Body)
		}
	}
	return nil
}

// checkDecisionTime excuses only a gateway that was itself paused.
func (c *checker) checkDecisionTime(s *subject) error {
	for _, exchange := range s.Exchanges {
		isOwnPause := func(fault Fault) bool {
			return fault.Action == ActionPause && fault.hasRole(api.RoleGateway) && fault.NodeURL == exchange.Gateway
		}
		if exchange.Decision > report.DecisionLimit && !c.hasFault(exchange.Call, exchange.Return, isOwnPause) {
			return fmt.Errorf("the decision %d at %s took %s, of which %s in %s",
				exchange.Status, exchange.Call, exchange.Decision, exchange.GatewayDecision, exchange.Gateway)
		}
	}
	return nil
}

func (c *checker) checkNotLost(s *subject) error {
	last := s.Exchanges[len(s.Exchanges)-1]
	hadRun := len(s.Runs) > 0 && s.Runs[0].getFirstReport() < last.Call
	if last.Status == http.StatusOK || last.Status == http.StatusNotFound && !s.WasAccepted() && !hadRun {
		return nil
	}
	return fmt.Errorf("accepted %t, %d runs, and the final read returned %d %s", s.WasAccepted(), len(s.Runs), last.Status, last.Body)
}

func (c *checker) checkRefusedIdle(s *subject) error {
	if len(s.Runs) > 0 && s.Runs[0].getFirstReport() < s.firstEffectiveCall {
		return fmt.Errorf("a run began at %s, when every submit had been answered with 429", s.Runs[0].getFirstReport())
	}
	return nil
}

func (c *checker) checkLinearizable(s *subject) error {
	if isLinearizable(s.Exchanges) {
		return nil
	}
	var responses []string
	for _, exchange := range s.Exchanges {
		if !exchange.isIndeterminate() {
			responses = append(responses, fmt.Sprintf("%s %s..%s %d %.90s", exchange.Operation, exchange.Call, exchange.Return, exchange.Status, exchange.Body))
		}
	}
	return fmt.Errorf("no sequential order explains %q", responses)
}

func (r Run) getFirstReport() time.Duration {
	if r.Started == 0 {
		return r.Ended
	}
	return r.Started
}

// checkFenced requires that the saved result belongs to the last attempt that ran. A stalled host may forward one
// write of a superseded run late, but no timing explains a whole run after the saved one began.
func (c *checker) checkFenced(s *subject) error {
	for _, run := range s.Runs {
		if s.savedRun != nil && !c.history.HasOutsideFaults && run.ID != s.savedRun.ID && min(run.Started, run.Ended) > s.savedRun.getFirstReport() {
			return fmt.Errorf("run %s began and ended after the saved run %s began: %+v", run.ID, s.answer.RunID, s.Runs)
		}
	}
	if s.result != nil && len(s.Runs) > s.result.Attempt {
		return fmt.Errorf("the result is from attempt %d, and the witness saw %d runs: %+v", s.result.Attempt, len(s.Runs), s.Runs)
	}
	return nil
}

// checkSuspended requires that no other run reached the witness after the saved run began.
func (c *checker) checkSuspended(s *subject) error {
	for _, run := range s.Runs {
		lastReport := max(run.Started, run.Ended)
		if s.savedRun == nil || run.ID == s.savedRun.ID || lastReport < s.savedRun.getFirstReport() {
			continue
		}
		// A host that is paused between its lease check and its write forwards that one write late.
		// No lease can prevent this, so it is counted and not a violation.
		if !c.history.HasOutsideFaults && !c.hasPause(api.RoleHost, lastReport, lastReport) {
			return fmt.Errorf("run %s reached the witness at %s, after the saved run %s began: %+v", run.ID, lastReport, s.answer.RunID, s.Runs)
		}
		c.summary.LateReportCount++
	}
	return nil
}

// checkEgress requires both reports of the saved run, unless it lasted long enough for one to time
// out. A real handler would have saved a failed connection as its result.
func (c *checker) checkEgress(s *subject) error {
	if s.answer.RunID == "" || !c.history.HasWitness || c.history.HasOutsideFaults || s.hasBothReports() {
		return nil
	}
	excess := time.Duration(s.answer.ReturnedNs-s.answer.EnteredNs) - time.Duration(s.Event.HoldMs)*time.Millisecond
	if excess >= authorize.WitnessTimeout {
		return nil
	}
	return fmt.Errorf("run %s on %s, read at %s, failed to reach the witness: %+v", s.answer.RunID, s.result.Host, s.result.Return, s.Runs)
}

func (c *checker) checkRerunCause(s *subject) error {
	if s.result == nil || s.result.Attempt < 2 || c.history.HasOutsideFaults {
		return nil
	}
	rerunAt := s.result.Return
	if len(s.Runs) > 0 {
		rerunAt = min(rerunAt, s.Runs[len(s.Runs)-1].getFirstReport())
	}
	if c.hasFault(s.firstEffectiveCall, rerunAt, Fault.HitsHosts) {
		return nil
	}
	return fmt.Errorf("attempt %d on %s, and no host failed between %s and %s: %+v", s.result.Attempt, s.result.Host, s.firstEffectiveCall, rerunAt, s.Runs)
}

func (c *checker) checkAnswer(s *subject) error {
	if s.result == nil {
		return nil
	}
	index, ok := c.deployIndexes[s.answer.Seed]
	if s.result.FunctionError != "" || !ok || c.history.Deploys[index].Function != s.Function {
		return fmt.Errorf("%s at %s returned no answer of this function: %s %.300s", s.result.Host, s.result.Return, s.result.FunctionError, s.result.Body)
	}
	for _, exchange := range s.Exchanges {
		if !exchange.isAccepted() {
			continue
		}
		if seed, ok := c.versionSeeds[exchange.Version]; exchange.Version != s.result.Version || ok && seed != s.answer.Seed {
			return fmt.Errorf("a response names version %q, and the answer has seed %d of version %q", exchange.Version, s.answer.Seed, s.result.Version)
		}
	}
	c.versionSeeds[s.result.Version] = s.answer.Seed
	if err := c.oracles[s.answer.Seed].Check(s.ID, s.Event, s.answer); err != nil {
		return fmt.Errorf("on %s at %s: %w", s.result.Host, s.result.Return, err)
	}
	return nil
}

// checkCurrent treats the function as a regular register, not a linearizable one: until a deploy is
// acknowledged, one shard may have the new version while another has the old.
func (c *checker) checkCurrent(s *subject) error {
	index, ok := c.deployIndexes[s.answer.Seed]
	if s.result == nil || !ok {
		return nil
	}
	used := c.history.Deploys[index]
	if used.Call > s.result.Return {
		return errors.New("the answer precedes its version's deploy")
	}
	for _, later := range c.history.Deploys[index+1:] {
		if later.Function == s.Function && later.Version != "" && later.Return < s.firstEffectiveCall {
			return fmt.Errorf("submitted at %s and ran version %s, which was replaced at %s", s.firstEffectiveCall, s.result.Version, later.Return)
		}
	}
	return nil
}
