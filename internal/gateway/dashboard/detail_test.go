//go:build browser

package dashboard_test

import (
	"testing"

	"github.com/burst-runtime/burst/api"
)

func TestDetailShowsWhatAFunctionCanGetInALargeFleetOrThatItIsUnknown(t *testing.T) {
	g := startGateway(t, 40)
	p := g.openDashboard(t)
	detail := api.FunctionDetail{
		FunctionLoad: api.FunctionLoad{Function: "seat-hold", UnfinishedCount: 30000, QueueLoad: api.QueueLoad{QueuedCount: 12000, QueueAgeMs: 42000}, RefusalCount: 7, LastRefusalReason: markup},
		HostCount:    40, Capacity: &api.FunctionCapacity{UsableSlotCount: 3, PrewarmedCount: 2, ReadySandboxCount: 1, ReadyHostCount: 33},
		Versions: []api.Version{
			{Version: "aaaa", Percent: 95, IsPaused: true, Activity: &api.VersionActivity{SuccessCount: 95}},
			{Version: "bbbb", Percent: 5, Aliases: []string{"next"}, Activity: &api.VersionActivity{FailureCount: 5}},
		},
	}
	g.setEdit(func(overview *api.Overview) { overview.Detail, overview.Functions[0] = &detail, detail.FunctionLoad })
	p.WaitForText("#detail-values", `^State Paused Usable slots 3 Prewarmed 2 Ready to start 1, on 33 of 40 hosts Max concurrency None `+
		`Queue 12,000, the oldest due 42 s ago Refusals, last minute 7, the last 0 ms ago: <img src=x id="injected"> `+
		`Version aaaa 95% of the traffic, 0 of 95 results failed Version bbbb 5% of the traffic, alias next, 5 of 5 results failed$`)
	p.WaitForText("#functions small", "^refused: <img")
	p.SaveScreenshots("detail")

	g.setEdit(func(overview *api.Overview) {
		overview.Detail = &api.FunctionDetail{FunctionLoad: api.FunctionLoad{Function: "seat-hold"}}
		overview.IsActivityComplete, overview.Status.UnavailableShardCount = false, 1
	})
	p.WaitForText("#detail-values", "^Usable slots Unknown Prewarmed Unknown Ready to start Unknown Max concurrency None Queue Unknown Refusals, last minute Unknown$")
}
