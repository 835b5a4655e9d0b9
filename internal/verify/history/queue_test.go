package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestCheckFindsPlantedErrorsOfTheQueue(t *testing.T) {
	tests := map[string]struct {
		change   func(*QueuedInvocation)
		expected []Rule
	}{
		"promoted":                    {func(*QueuedInvocation) {}, nil},
		"cancelled":                   {func(q *QueuedInvocation) { q.IsCancelled, q.FunctionError, q.Runs = true, api.ErrorCancelled, nil }, nil},
		"lost":                        {func(q *QueuedInvocation) { q.Error = "404" }, []Rule{RuleNotLost}},
		"started early":               {func(q *QueuedInvocation) { q.Runs[0].Started = time.Second / 2 }, []Rule{RuleQueueWait}},
		"cancelled and run":           {func(q *QueuedInvocation) { q.IsCancelled, q.FunctionError = true, api.ErrorCancelled }, []Rule{RuleCancelled}},
		"cancellation ignored":        {func(q *QueuedInvocation) { q.IsCancelled = true }, []Rule{RuleCancelled}},
		"cancelled without a request": {func(q *QueuedInvocation) { q.FunctionError, q.Runs = api.ErrorCancelled, nil }, []Rule{RuleCancelled}},
		"replaced version":            {func(q *QueuedInvocation) { q.Version, q.AnsweredVersion = "old", "old" }, []Rule{RuleRouted}},
		"version at acceptance":       {func(q *QueuedInvocation) { q.AcceptedVersion = "canary" }, []Rule{RuleRouted}},
		"code of another version":     {func(q *QueuedInvocation) { q.AnsweredVersion = "current" }, []Rule{RuleAnswer}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			queued := &QueuedInvocation{
				EarliestStart: time.Second, RoutedVersions: []string{"current", "canary"}, Version: "canary", AnsweredVersion: "canary",
				Runs: []Run{{ID: "a", Started: 2 * time.Second}},
			}
			test.change(queued)
			history := newValidHistory()
			history.Queued = []*QueuedInvocation{queued}
			require.Equal(t, test.expected, Check(history).ListViolatedRules(false))
		})
	}
}
