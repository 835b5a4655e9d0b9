package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
)

// buildCluster returns a healthy cluster. Its nodes are count stores, then as many gateways, schedulers and hosts.
func buildCluster(count int) *assessment {
	a := &assessment{api.Status{ShardCount: 12}, Observation{HasCatalogLeader: true, AreGroupsReplicated: true, AreChunksReplicated: true}}
	for _, role := range []string{api.RoleStore, api.RoleGateway, api.RoleScheduler, api.RoleHost} {
		for index := range count {
			a.Nodes = append(a.Nodes, api.Node{Name: fmt.Sprint(role, "-", index), Roles: []string{role}, Slots: 2, HasSession: role == api.RoleHost})
		}
	}
	return a
}

func editNodes(first, end int, edit func(*api.Node)) func(*assessment) {
	return func(a *assessment) {
		for index := first; index < end; index++ {
			edit(&a.Nodes[index])
		}
	}
}

func setResults(functionCount int, successCount, failureCount uint64) func(*assessment) {
	return func(a *assessment) {
		a.Functions = activity.Summaries{}
		for index := range functionCount {
			a.Functions[fmt.Sprint("pay-", index)] = &activity.Summary{SuccessCount: successCount, FailureCount: failureCount, LastErrorType: "Key\nError"}
		}
	}
}

func TestAssessStatus(t *testing.T) {
	stop, drain := func(node *api.Node) { node.Down = true }, func(node *api.Node) { node.Draining = true }
	for name, test := range map[string]struct {
		edit                        func(*assessment)
		expectedState, expectedText string
		canLoseNode                 bool
	}{
		"rare failures":       {setResults(1, 1000, 10), api.StateHealthy, "", true},
		"some failures":       {setResults(1, 100, 10), api.StateDegraded, "pay-0 failed 10 of 110", true},
		"only call failed":    {setResults(1, 0, 1), api.StateDegraded, "pay-0 failed 1 of 1", true},
		"every call fails":    {setResults(1, 0, 3), api.StateFailing, `"Key\nError"`, true},
		"many functions fail": {setResults(6000, 0, 3), api.StateFailing, "and 5990 more", true},
		"absent host":         {func(a *assessment) { a.AbsentNodes = []api.Node{{Name: "host-9", Down: true}} }, api.StateDegraded, "down: host-9", true},
		"store down":          {editNodes(0, 1, stop), api.StateDegraded, "3 stores (has 2)", false},
		"gateways draining":   {editNodes(3, 6, drain), api.StateFailing, "no gateway", false},
		"schedulers down":     {editNodes(6, 9, stop), api.StateFailing, "no scheduler", false},
		"one host draining":   {editNodes(9, 10, drain), api.StateDegraded, "draining: host-0", true},
		"two hosts draining":  {editNodes(9, 11, drain), api.StateDegraded, "2 hosts (has 1)", false},
		"hosts silent":        {editNodes(9, 12, func(node *api.Node) { node.HasSession = false }), api.StateFailing, "no host takes work", false},
		"their scheduler down": {func(a *assessment) {
			editNodes(6, 7, stop)(a)
			editNodes(9, 12, func(node *api.Node) { node.HasSession = false })(a)
		}, api.StateDegraded, "not reported by a scheduler: host-0", false},
		"no membership":     {func(a *assessment) { a.Nodes, a.IsMembershipUnknown = a.Nodes[:3], true }, api.StateFailing, "hosts are unknown", false},
		"no leader":         {func(a *assessment) { a.UnavailableShardCount = 12 }, api.StateFailing, "or 429 if they have no ID", false},
		"hosts full":        {editNodes(9, 12, func(node *api.Node) { node.BusyCount = 2 }), api.StateDegraded, "every slot is busy", true},
		"shard unavailable": {func(a *assessment) { a.UnavailableShardCount = 1 }, api.StateFailing, "1 of 12 shards", false},
		"chunks missing":    {func(a *assessment) { a.AreChunksReplicated = false }, api.StateDegraded, "not every chunk", false},
		"few refusals":      {func(a *assessment) { a.AcceptedCount, a.UnconfirmedCount = 1000, 10 }, api.StateHealthy, "", true},
		"most refused":      {func(a *assessment) { a.AcceptedCount, a.RefusedCount = 10, 90 }, api.StateFailing, "90 of 100 requests", true},
		"disk full":         {func(a *assessment) { a.SpaceProblems = []string{"no space"} }, api.StateFailing, "no space", true},
	} {
		t.Run(name, func(t *testing.T) {
			a := buildCluster(3)
			test.edit(a)
			status := AssessStatus(a.Status, a.Observation)
			require.Equal(t, test.expectedState, status.State)
			require.Contains(t, fmt.Sprint(status.Findings), test.expectedText)
			require.Equal(t, test.canLoseNode, status.FullyReplicated)
		})
	}
}

func TestFullyReplicatedClusterSurvivesAnyOneLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := buildCluster(4)
		for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(a.Nodes)-1), 0, 10).Draw(t, "troubled") {
			a.Nodes[index].Draining = rapid.Bool().Draw(t, "draining")
			a.Nodes[index].HasSession = a.Nodes[index].Draining
		}
		if !AssessStatus(a.Status, a.Observation).FullyReplicated {
			return
		}
		for index := range a.Nodes {
			status := a.Status
			status.Nodes = slices.Clone(a.Nodes)
			status.Nodes[index].Down = true
			require.Equal(t, api.StateDegraded, AssessStatus(status, a.Observation).State)
		}
	})
}

func TestFailuresThatHaveEndedDoNotDecideTheState(t *testing.T) {
	for age, expected := range map[time.Duration]string{0: api.StateFailing, recoveryDelay / 2: api.StateFailing, recoveryDelay: api.StateHealthy} {
		a := buildCluster(3)
		a.AcceptedCount, a.UnconfirmedCount, a.RecoveryAges = 1, 100, []time.Duration{time.Minute, age}
		require.Equal(t, expected, AssessStatus(a.Status, a.Observation).State, age)
		require.Equal(t, expected, AssessFunction(&activity.Summary{SuccessCount: 1, FailureCount: 100, LastFailureAge: age}), age)
	}
	require.Equal(t, api.StateFailing, AssessFunction(&activity.Summary{SuccessCount: 1, FailureCount: 100, LastFailureAge: recoveryDelay, LastSuccessAge: time.Minute}))
}

func TestClusterIsNotFullyReplicatedWhileANodeLacksItsLease(t *testing.T) {
	a := buildCluster(3)
	a.NodesWithoutLease = []string{"gateway-1", "gateway-1"}
	status := AssessStatus(a.Status, a.Observation)
	require.False(t, status.FullyReplicated)
	require.Contains(t, status.Findings[0].Text, "until they hold a lease: gateway-1")
}
