//go:build browser

package e2e

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/dashboard/browsertest"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestDashboardAgreesWithStatusThroughFailures(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 3})
	c.deployPython(t, "seat-hold", "def handler(event, context):\n    return 1\n")
	config := c.ClientConfig()
	p := browsertest.OpenPage(t, config.Endpoints[0]+"/dashboard/#token="+url.PathEscape(config.Token))
	waitForState := func(expected string) {
		t.Helper()
		p.WaitForText("#state", "^"+expected+"$")
		c.waitForStatus(t, func(status api.Status) bool { return strings.EqualFold(status.State, expected) })
	}
	kill := func(names ...string) {
		for _, name := range names {
			require.NoError(t, c.Kill(t.Context(), name))
		}
	}
	waitForState("Healthy")
	p.WaitForText("#summary", "can survive")
	p.WaitForText("#functions", "^seat-hold just deployed 0 ")
	c.invoke(t, "seat-hold", "", "{}")
	p.WaitForText("#functions", `^seat-hold just deployed \S+ 0% \S+ m?s \S+ m?s 0$`)

	kill("gateway-1", "scheduler-0")
	require.NoError(t, c.client.SetDraining(t.Context(), "host-2", true))
	waitForState("Degraded")
	p.WaitForText("#troubled-nodes", "^gateway-1 gateway, down since .* scheduler-0 scheduler, down since .* host-2 host, draining$")
	p.WaitForText("#summary", "may not survive")

	c.deployPython(t, "payment", failingSource)
	for range 3 {
		c.invoke(t, "payment", "", "{}")
	}
	waitForState("Failing")
	p.WaitForText("#functions", `^payment KeyError \S+ 100% `)
	p.Run(chromedp.Click(chromedp.CSS("[value=payment]")))
	p.WaitForText("#failure-error", "KeyError")
	p.WaitForText("#failure-log", "Traceback")
	require.NoError(t, c.client.SetPaused(t.Context(), "payment", true))
	c.enqueue(t, "payment", "queued", 0)
	response, _ := c.sendRequest(t, http.MethodPost, "/v1/functions/payment/invocations", nil, "{}")
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	// A slow disk gives some tries a 503. The clients above retry those, and the page shows them for a minute.
	var otherRefusalsPattern string
	c.waitForOverview(t, "payment", func(collect *assert.CollectT, overview api.Overview) {
		require.Contains(collect, overview.Totals, "gateway-0")
		if totals := overview.Totals["gateway-0"]; totals.Refused+totals.Unconfirmed > 1 {
			otherRefusalsPattern = `(; gateways refused or could not confirm \d+ more requests?, of any function)?`
		}
	})
	p.WaitForText("#detail-values", `^State Paused Usable slots [1-9].* Ready to start 0, .* Queue 1, the oldest due .* the function is paused`+
		otherRefusalsPattern+` Version \S+ 100% of the traffic, 3 of 3 results failed$`)
	p.SaveScreenshots("failing-function")
	require.NoError(t, c.client.SetPaused(t.Context(), "payment", false))
	p.WaitForText("#latency-note", "the p99 omits the 1 from queues$")

	kill("host-0", "host-1", "host-2")
	p.WaitForText("#findings", "no host takes work")
	p.WaitForText("#host-legend", "Down ?3")

	kill("store-1", "store-2")
	p.WaitForText("#backlog", "^Unknown$")
	p.WaitForText("#version", "Version Unknown$")
	p.WaitForText("#troubled-nodes", "gateway-1 .* store-1 .* store-2 .* host-0 ")
	waitForState("Failing")
	p.SaveScreenshots("no-quorum")
}
