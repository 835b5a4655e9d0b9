//go:build browser

package dashboard_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/dashboard"
	"github.com/burst-runtime/burst/internal/gateway/dashboard/browsertest"
)

const (
	markup            = `<img src=x id="injected">`
	listFunctionNames = `[...document.querySelectorAll("#functions button")].map((button) => button.value)`
)

func TestSignInAndOut(t *testing.T) {
	p := browsertest.OpenPage(t, startGateway(t, 2).URL)
	p.Run(chromedp.SendKeys("#token", "wrong\r"))
	p.WaitForText("#sign-in-message", "not an administrator's token")
	p.Run(chromedp.SendKeys("#token", "tökén€\r"))
	p.WaitForText("#sign-in-message", "printable ASCII")
	p.Run(chromedp.SendKeys("#token", testToken+"\r"))
	p.WaitForText("#state", "^Healthy$")

	p.Run(chromedp.Click(chromedp.CSS("#sign-out")))
	p.WaitForText("#sign-in", "Administrator's token")
	require.Equal(t, "0", p.Evaluate("sessionStorage.length"))
	require.NotContains(t, p.Evaluate("document.body.textContent"), "seat-hold")
}

func TestTokenOutlastsAReloadButNotAVisitToAnotherGateway(t *testing.T) {
	p := startGateway(t, 2).openDashboard(t)
	p.Run(chromedp.Reload())
	p.WaitForText("#state", "^Healthy$")
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	p.Run(chromedp.Navigate(other.URL))
	p.Evaluate("setTimeout(() => history.back(), 100)")
	p.WaitForText("#sign-in", "Administrator's token")
	p.WaitForValue("sessionStorage.length", "^0$")
}

func TestSampleThatSpansASuspensionIsAGap(t *testing.T) {
	p := startGateway(t, 2).openDashboard(t)
	require.Equal(t, "1,0,0", p.Evaluate(`import("./history.js").then(({ History }) => {
		const samples = new History();
		for (const [time, receivedAt] of [[0, 0], [1, 1], [2, 30], [30, 30]]) {
			samples.add({ totals: {}, hosts: {}, status: { nodes: [] } }, time, receivedAt);
		}
		return samples.intervals.map(({ seconds }) => seconds);
	})`))
}

func TestSearchKeepsTheChosenFunction(t *testing.T) {
	p := startGateway(t, 2).openDashboard(t)
	p.Run(chromedp.Click(chromedp.CSS("[value=payment]")), chromedp.SendKeys("#function", "seat"), chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, 0, 0))
	p.WaitForValue(listFunctionNames, "^seat-hold$")
	time.Sleep(3 * time.Second) // A changed choice would show after two polls.
	p.WaitForText("#version", "payment")
}

func TestMalformedTokenLinksLeadToSignIn(t *testing.T) {
	url := startGateway(t, 2).URL + dashboard.Path
	p := browsertest.OpenPage(t, url)
	for _, token := range []string{"%", "%E0%A4%A", "", "%E2%82%AC", "a%0Ab", "%20"} {
		p.Run(chromedp.Navigate("about:blank"), chromedp.Navigate(url+"#token="+token))
		p.WaitForText("#sign-in-message", "link is malformed")
		require.Empty(t, p.Evaluate("location.hash"), token)
	}
	// Only the fragment changes, so the browser does not load the page again.
	p.Evaluate(`setTimeout(() => location.hash = "#token=a%2Bb%2Fc", 100)`)
	p.WaitForText("#state", "^Healthy$")
	require.Empty(t, p.Evaluate("location.hash"))
}

func TestPageFollowsALargeFleet(t *testing.T) {
	p := startGateway(t, 2000).openDashboard(t)
	p.WaitForValue(`document.querySelectorAll(".tile").length`, "^2000$")
	// These samples follow the store's restart, which must distort no figure.
	p.WaitForText("#host-legend", `mean ?[6-9]\d`)
	p.WaitForText("#latency", "^35 ms$")
	p.WaitForText("#arrivals-note", "^75% accepted")
	p.WaitForText("#peer-share", `^99\.\d%$`)
	p.WaitForText("#version", "seat-hold.*1.04×")
	p.SaveScreenshots("fleet")
}

func TestTroubleIsNamedAsText(t *testing.T) {
	g := startGateway(t, 3)
	p := g.openDashboard(t)
	p.WaitForText("#summary", "can survive")
	g.setEdit(func(overview *api.Overview) {
		status := &overview.Status
		status.State, status.FullyReplicated, status.Findings = api.StateFailing, true, []api.Finding{{Severity: api.StateFailing, Text: markup}}
		status.Nodes[0].URL, status.Nodes[3].Draining, status.Nodes[4].Cell = "javascript:alert(1)", true, markup
		status.AbsentNodes = []api.Node{
			{Name: markup, Roles: []string{api.RoleHost}, Down: true},
			{Name: "gateway-1", Roles: []string{api.RoleGateway}, Down: true, DownSince: time.Date(2020, 3, 15, 12, 0, 0, 0, time.UTC)},
		}
		overview.Functions[1] = api.FunctionLoad{
			Function: "payment", State: api.StateFailing, ResultsPerSecond: 12000, SuccessCount: 1, FailureCount: 3, LastErrorType: markup,
			DurationP50Ms: new(487.0), DurationP99Ms: new(1520.0), UnfinishedCount: 40000,
		}
	})
	p.WaitForText("#state", "^Failing$")
	p.WaitForValue("document.title", "^Failing")
	p.WaitForText("#summary", "^Invocations are failing")
	p.WaitForText("#findings", markup)
	p.WaitForText("#roles", "Gateways ?1 of 2 .*Hosts ?2 of 4")
	p.WaitForText("#troubled-nodes", "^gateway-1 gateway, down since Mar 1., 2020.* "+markup+" host, down host-0 host, draining$")
	p.WaitForText("#functions", "payment "+markup+" 12,000 75% 490 ms 1.5 s 40,000$")
	p.WaitForText("#host-map", markup+" down "+markup+" host-1")
	require.Equal(t, "null", p.Evaluate(`document.getElementById("injected")`))

	p.Run(chromedp.EmulateViewport(360, 700))
	require.Equal(t, "true", p.Evaluate("document.documentElement.scrollWidth <= innerWidth"))
	require.Equal(t, "true", p.Evaluate(`((list) => list.scrollWidth <= list.clientWidth)(document.getElementById("function-list"))`))
	g.Close()
	p.WaitForText("#state", "^Unknown$")
	require.Equal(t, "0", p.Evaluate("document.links.length"))
}

func TestUnreadValuesAreNotShownAsZero(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	g.setEdit(func(overview *api.Overview) {
		overview.Status.UnavailableShardCount, overview.Status.Nodes[3].HasSession, overview.IsActivityComplete = 4, false, false
		overview.Hosts["host-1"] = api.HostOverview{IsUnmeasured: true}
	})
	p.WaitForText("#backlog", "^≥ 40,000$")
	p.WaitForText("#busy", "^≥ 1$")
	p.WaitForText("#functions", `^seat-hold \? \? \? \? ≥ 30,000`)
	p.WaitForText("#host-map", "host-0 unknown host-1 some 1/25$")

	g.setEdit(func(overview *api.Overview) {
		status := overview.Status
		status.UnavailableShardCount, status.UnfinishedCount, status.Nodes[3].HasSession, status.Nodes[4].HasSession = 12, 0, false, false
		*overview = api.Overview{
			Status: status, IsVersionUnknown: true, Totals: map[string]*api.Totals{}, Hosts: map[string]api.HostOverview{}, Functions: []api.FunctionLoad{},
		}
	})
	for _, figure := range []string{"#arrivals", "#latency", "#busy", "#backlog", "#peer-share"} {
		p.WaitForText(figure, "^Unknown$")
	}
	p.WaitForText("#arrivals-chart .legend", "^Accepted ?– Refused ?–")
	p.WaitForText("#version", "seat-hold Version Unknown$")
	p.WaitForText("#functions-note", "^Unknown: which functions are deployed")
}

func TestOutageIsExplainedAndLeftOutOfTheLastMinute(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	for _, outage := range []struct {
		expectedCause string
		fault         http.HandlerFunc
	}{
		{"cannot be reached", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
		{"answered with status 502", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusBadGateway) }},
		{"cannot report: no store", func(w http.ResponseWriter, _ *http.Request) { problem.Write(w, errors.New("no store")) }},
		{"not in this page's format", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>") }},
		{"did not answer within 5 s", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }},
	} {
		g.setFault(outage.fault)
		p.WaitForText("#outage-cause", outage.expectedCause)
		p.WaitForText("#state", "^Unknown$")
	}
	p.WaitForText("#outage", `values below are from [\d:]+, \d+ s ago.*Open gateway-0`)
	require.Equal(t, "stale", p.Evaluate(`document.querySelector("main").className`))
	p.SaveScreenshots("stale")

	// The gateway refused a billion requests during the outage.
	g.setEdit(func(overview *api.Overview) { overview.Totals["gateway-0"].Refused += 1e9 })
	g.setFault(nil)
	p.WaitForText("#state", "^Healthy$")
	p.WaitForText("#arrivals-note", `^75% accepted in the last \d+ s$`)
	require.Empty(t, p.Evaluate(`document.querySelector("main").className`))
}

func TestAnyTextInTheFunctionFieldKeepsThePageLive(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	p.Run(chromedp.SendKeys("#function", "seat hold/é&%"))
	p.WaitForText("#functions-note", "No function's name contains")
	g.setEdit(func(overview *api.Overview) { overview.Status.UnfinishedCount = 7 })
	p.WaitForText("#backlog", "^7$")

	p.Evaluate(`document.getElementById("function").value = " payment "`)
	p.WaitForText("#version", "payment")
	p.WaitForValue(listFunctionNames, "^payment$")
}

func TestClickSurvivesAChangeOfRanking(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	var x, y float64
	_, err := fmt.Sscan(p.Evaluate(`(({x, y}) => x + 5 + " " + (y + 5))(document.querySelector("[value=payment]").getBoundingClientRect())`), &x, &y)
	require.NoError(t, err)
	p.Run(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	g.setEdit(func(overview *api.Overview) {
		overview.Functions = append(overview.Functions, api.FunctionLoad{Function: "refund", UnfinishedCount: 1e5})
		slices.Reverse(overview.Functions)
	})
	p.WaitForValue(listFunctionNames, "^seat-hold,payment,refund$")
	p.Run(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	p.WaitForText("#version", "payment")
	p.Run(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, 0, 0))
	p.WaitForValue(listFunctionNames, "^refund,payment,seat-hold$")
}

func TestHostsAreIdentifiedByKeyboardAndTouch(t *testing.T) {
	g := startGateway(t, 200)
	p := g.openDashboard(t)
	p.Run(chromedp.Focus(chromedp.CSS("[value=payment]")), chromedp.KeyEvent(kb.Tab))
	p.WaitForText("#host-details", "^host-0 in cell-0")
	p.Run(chromedp.KeyEvent(kb.ArrowRight + kb.ArrowRight))
	p.WaitForText("#host-details", `^host-2 in cell-0: up; 2 of 25 slots busy; [\d.]+% of the snapshot on disk, [\d.]+% in memory$`)

	g.setEdit(func(overview *api.Overview) { overview.Status.Nodes = overview.Status.Nodes[:150] })
	p.WaitForValue(`document.querySelectorAll(".tile").length`, "^147$")
	require.Equal(t, "host-2", p.Evaluate("document.activeElement.value"))

	p.Run(chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch))
	p.Evaluate(`document.querySelector("[value=host-70]").scrollIntoView({block: "center"})`)
	p.Run(chromedp.Tap(chromedp.CSS("[value=host-70]")))
	p.WaitForText("#host-details", "^host-70 in cell-1")
}
