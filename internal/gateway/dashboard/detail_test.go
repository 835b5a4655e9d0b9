//go:build browser

package dashboard_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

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
	p.WaitForText("#functions small", "^refused 0 ms ago: <img")
	p.SaveScreenshots("detail")

	g.setEdit(func(overview *api.Overview) {
		overview.Detail = &api.FunctionDetail{FunctionLoad: api.FunctionLoad{Function: "seat-hold"}}
		overview.IsActivityComplete, overview.Status.UnavailableShardCount = false, 1
	})
	p.WaitForText("#detail-values", "^Usable slots Unknown Prewarmed Unknown Ready to start Unknown Max concurrency None Queue Unknown Refusals, last minute Unknown$")
}

func TestDetailShowsNoZeroForWhatWasNotCounted(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	detail := api.FunctionDetail{FunctionLoad: api.FunctionLoad{Function: "seat-hold"}, UnattributedRefusalCount: 100, Versions: []api.Version{
		{Version: "aaaa", Percent: 95, Activity: &api.VersionActivity{SuccessCount: 45}},
		{Version: "bbbb", Percent: 5, Activity: &api.VersionActivity{SuccessCount: 45, FailureCount: 2}},
	}}
	g.setEdit(func(overview *api.Overview) { overview.Detail = &detail })
	p.WaitForText("#detail-values", "last minute Unknown; gateways refused or could not confirm 100 more requests, of any function .* 0 of 45 results failed")
	g.setEdit(func(overview *api.Overview) { overview.Detail, overview.IsActivityComplete = &detail, false })
	p.WaitForText("#detail-values", "aaaa 95% of the traffic, results unknown Version bbbb 5% of the traffic, ≥ 2 results failed$")
}

func TestListOfFailuresRecoversFromAnOutageAndFollowsNewFailures(t *testing.T) {
	g := startGateway(t, 2)
	var failureCount atomic.Uint64
	g.mux.HandleFunc("GET /v1/functions/seat-hold/invocations", func(w http.ResponseWriter, _ *http.Request) {
		if failureCount.Load() == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(w, `{"invocations": [{"id": "order-%d", "time": "2030-06-01T10:00:00Z", "error_type": "KeyError"}]}`, failureCount.Load())
	})
	g.mux.HandleFunc("GET /v1/functions/seat-hold/invocations/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat("x", 8100)) })
	g.setEdit(func(overview *api.Overview) {
		overview.Detail = &api.FunctionDetail{FunctionLoad: api.FunctionLoad{Function: "seat-hold", FailureCount: max(1, failureCount.Load())}}
	})
	p := g.openDashboard(t)
	p.Run(chromedp.Click(chromedp.CSS("#list-failures")))
	p.WaitForText("#failure-note", "status 503")
	failureCount.Store(1)
	p.WaitForText("#failure-note", "log of order-1:$")
	p.WaitForText("#failure-error", `x… \(100 more characters\)$`)
	failureCount.Store(2)
	p.WaitForText("#failures", "order-2$")
	p.WaitForText("#failure-note", "log of order-1:$")
}

func TestSmallWindowShowsTheCauseOfRefusalsAndTheChosenFunction(t *testing.T) {
	g := startGateway(t, 2)
	g.setEdit(func(overview *api.Overview) {
		load := &overview.Functions[1]
		load.RefusalCount, load.LastRefusalAgeMs, load.LastRefusalReason = 7, 12000, "the remaining slots are kept for other functions"
	})
	p := g.openDashboard(t)
	p.Run(chromedp.EmulateViewport(1280, 800))
	p.WaitForText("[value=payment] + small", "^refused 12 s ago: the remaining")
	p.WaitForValue(`[...document.querySelectorAll("#functions small, #function-list")].some((element) => element.scrollWidth > element.clientWidth)`, "false")
	p.Run(chromedp.Click(chromedp.CSS("[value=payment]")))
	p.WaitForValue(`document.getElementById("detail-name").getBoundingClientRect().bottom < innerHeight`, "true")
}
