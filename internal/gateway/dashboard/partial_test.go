//go:build browser

package dashboard_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestUnknownMembersAreNotShownAsNone(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	g.setEdit(func(overview *api.Overview) {
		overview.Status.IsMembershipUnknown, overview.Status.Nodes = true, overview.Status.Nodes[2:3]
	})
	p.WaitForText("#roles", "Gateways ?Unknown .*Stores ?1 of 1 .*Hosts ?Unknown")
	p.WaitForText("#busy", "^Unknown$")
}

func TestArrivalsArePartialWhileAndAfterAGatewayIsAbsent(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	other := api.Node{Name: "gateway-1", Roles: []string{api.RoleGateway}}
	g.setEdit(func(overview *api.Overview) { overview.Status.AbsentNodes = []api.Node{other} })
	p.WaitForText("#arrivals", "^≥ ")
	g.setEdit(func(overview *api.Overview) {
		overview.Status.Nodes, overview.Totals[other.Name] = append(overview.Status.Nodes, other), &api.Totals{Refused: 480}
	})
	p.WaitForText("#arrivals", `^\d`)
	p.WaitForText("#arrivals-note", "not every gateway reported$")
}

func TestHostWithoutAReportOfTheVersionIsNotShownAsEmpty(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	g.setEdit(func(overview *api.Overview) {
		overview.Hosts["host-0"], overview.Hosts["host-1"] = api.HostOverview{}, api.HostOverview{StoredPermille: 1000}
	})
	p.WaitForText("#host-map", `host-0 \? 0/25 host-1 100%`)
	p.WaitForValue(`document.querySelector("[value=host-0]").title`, "share not measured$")
	p.WaitForText("#host-legend", "mean ?≥ 50%")
}

func TestCaptionChangesUnderThePointerWithoutMovingARow(t *testing.T) {
	g := startGateway(t, 2)
	p := g.openDashboard(t)
	const getPosition = `(({x, y}) => x + 5 + " " + (y + 5))(document.querySelector("[value=payment]").getBoundingClientRect())`
	const getHeight = `document.getElementById("functions").offsetHeight`
	var x, y float64
	_, err := fmt.Sscan(p.Evaluate(getPosition), &x, &y)
	require.NoError(t, err)
	p.Run(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y))
	expectedHeight := p.Evaluate(getHeight)
	g.setEdit(func(overview *api.Overview) { overview.Functions[0].LastErrorType = "KeyError" })
	p.WaitForText("#functions", "^seat-hold KeyError")
	require.Equal(t, expectedHeight, p.Evaluate(getHeight))
}
