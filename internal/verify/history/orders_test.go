package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckFindsPlantedContradictionsInOrders(t *testing.T) {
	release := Run{ID: "release:d", Started: 1, Ended: 2}
	tests := map[string]struct {
		change   func(*Order)
		expected []Rule
	}{
		"confirmed":                      {func(*Order) {}, nil},
		"released and failed":            {func(o *Order) { o.Calls[2], o.FunctionError = release, "StepError" }, nil},
		"divergence after a timeout":     {func(o *Order) { o.Scenario, o.FunctionError = ScenarioTimeout, "Platform.ReplayDiverged" }, nil},
		"divergence of equal runs":       {func(o *Order) { o.FunctionError = "Platform.ReplayDiverged" }, []Rule{RuleCallResult}},
		"confirmed without a seat":       {func(o *Order) { o.Calls = append(o.Calls, release) }, []Rule{RuleCallResult}},
		"mailed without a seat":          {func(o *Order) { o.Calls, o.FunctionError = append(o.Calls, release), "StepError" }, []Rule{RuleCallResult}},
		"failed with the seat held":      {func(o *Order) { o.Calls, o.FunctionError = o.Calls[:2], "StepError" }, []Rule{RuleCallResult}},
		"confirmed with a failed charge": {func(o *Order) { o.Calls[1].Ended = 0 }, []Rule{RuleCallResult}},
		"swapped answers":                {func(o *Order) { o.Body = `{"hold-1": "charge:b", "charge": "hold-1:a", "mail": "mail:c"}` }, []Rule{RuleCallResult}},
		"charged twice":                  {func(o *Order) { o.Calls = append([]Run{{ID: "charge:e", Started: 1, Ended: 2}}, o.Calls...) }, []Rule{RuleCallKey}},
		"unfinished":                     {func(o *Order) { o.Status = 202 }, []Rule{RuleNotLost}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			order := &Order{
				Scenario: ScenarioCompensate, Status: 200, Body: `{"hold-1": "hold-1:a", "charge": "charge:b", "mail": "mail:c"}`,
				Calls: []Run{{ID: "hold-1:a", Started: 1, Ended: 2}, {ID: "charge:b", Started: 3, Ended: 4}, {ID: "mail:c", Started: 5, Ended: 6}},
			}
			test.change(order)
			history := newValidHistory()
			history.Orders = []*Order{order}
			require.Equal(t, test.expected, Check(history).ListViolatedRules(false))
		})
	}
}
