package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
)

// Scenario selects how an order calls its steps: hold, then charge, then either mail or release.
type Scenario string

// The scenarios.
const (
	ScenarioSequential Scenario = "sequential"
	// ScenarioParallel holds three seats at once.
	ScenarioParallel Scenario = "parallel"
	// ScenarioCompensate releases the seat and fails if the charge fails, which half of its runs do.
	ScenarioCompensate Scenario = "compensate"
	// ScenarioTimeout does the same if the charge outlasts the caller's own timer.
	ScenarioTimeout Scenario = "timeout"
	// ScenarioRepeat closes its request at such a timer, and repeats the charge as a new request until it has an answer.
	ScenarioRepeat Scenario = "repeat"
	// ScenarioEvent sends the mail as an Event. Its answer is the Event's ID.
	ScenarioEvent Scenario = "event"
	// ScenarioRetry fails if the mail fails, which half of its runs do.
	ScenarioRetry Scenario = "retry"
	// ScenarioTimestamp is ScenarioRetry with the time in the charge's payload.
	ScenarioTimestamp Scenario = "timestamp"
)

// Scenarios lists every scenario.
var Scenarios = []Scenario{ScenarioCompensate, ScenarioParallel, ScenarioTimeout, ScenarioRetry, ScenarioTimestamp, ScenarioSequential, ScenarioRepeat, ScenarioEvent}

// CanFail reports whether an order may end in the handler's own error.
func (s Scenario) CanFail() bool {
	return s != ScenarioSequential && s != ScenarioParallel && s != ScenarioRepeat && s != ScenarioEvent
}

// canDiverge reports whether two runs that get the same answers may make different calls.
func (s Scenario) canDiverge() bool { return s == ScenarioTimeout || s == ScenarioTimestamp }

// Order is an invocation that calls other functions, with the last response about it.
type Order struct {
	ID            string   `json:"id"`
	Scenario      Scenario `json:"scenario"`
	Status        int      `json:"status"`
	Body          string   `json:"body"`
	FunctionError string   `json:"function_error,omitempty"`
	Attempt       int      `json:"attempt"`
	// Calls are what the witness saw of the callees, over all runs of the order. Each ID is STEP:KEY, where
	// KEY is the callee's request ID. Ended is set if a run with that key succeeded.
	Calls []Run `json:"calls"`
}

func (c *checker) checkOrder(order *Order) {
	c.summary.OrderCount++
	if order.Attempt > 1 {
		c.summary.RepeatedOrderCount++
	}
	if order.FunctionError != "" {
		c.summary.FailedOrderCount++
	}
	addViolation := func(rule Rule, problem string) {
		c.summary.addViolation(rule, fmt.Sprintf("%s: %+v", problem, *order))
	}
	callsByStep := map[string]Run{}
	for _, call := range order.Calls {
		step, _, _ := strings.Cut(call.ID, ":")
		if _, isRepeated := callsByStep[step]; isRepeated {
			addViolation(RuleCallKey, "step "+step+" ran under two keys")
		}
		callsByStep[step] = call
	}
	if order.Status != http.StatusOK {
		addViolation(RuleNotLost, "the order has no result")
	} else if problem := order.findContradiction(callsByStep); problem != "" {
		addViolation(RuleCallResult, problem)
	}
}

// findContradiction returns an empty string if one run of the handler explains the result and all calls.
func (o *Order) findContradiction(callsByStep map[string]Run) (problem string) {
	_, isReleased := callsByStep["release"]
	_, isMailed := callsByStep["mail"]
	switch {
	case isReleased && (isMailed || o.FunctionError == ""):
		return "the order was confirmed although its seat was released"
	case o.FunctionError == "StepError" && o.Scenario.CanFail() && (isReleased || isMailed),
		o.FunctionError == "Platform.ReplayDiverged" && o.Scenario.canDiverge():
		return ""
	case o.FunctionError != "":
		return "no call explains the order's error"
	}
	var answers map[string]string
	if err := json.Unmarshal([]byte(o.Body), &answers); err != nil || !isMailed || len(answers) != len(callsByStep) {
		return "the result does not list the steps that ran"
	}
	for step, call := range callsByStep {
		if answers[step] != call.ID || call.Ended == 0 {
			return "the result has an answer that step " + step + " never gave"
		}
	}
	return ""
}
