package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckFindsPlantedErrorsOfPayloads(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*PayloadInvocation)
		expected []Rule
	}{
		"returned":           {func(*PayloadInvocation) {}, nil},
		"kept":               {func(p *PayloadInvocation) { p.IsFailing, p.FunctionError = true, "StepError" }, nil},
		"lost":               {func(p *PayloadInvocation) { p.Error = "404" }, []Rule{RuleNotLost}},
		"changed later":      {func(p *PayloadInvocation) { p.ReadHashes[1] = "other" }, []Rule{RuleAnswer}},
		"unexpected failure": {func(p *PayloadInvocation) { p.FunctionError = "JSONDecodeError" }, []Rule{RuleAnswer}},
	} {
		payload, history := &PayloadInvocation{ExpectedHash: "hash", ReadHashes: []string{"hash", "hash"}}, newValidHistory()
		test.change(payload)
		history.Payloads = []*PayloadInvocation{payload}
		require.Equal(t, test.expected, Check(history).ListViolatedRules(false), name)
	}
}
