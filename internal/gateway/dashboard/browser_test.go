//go:build browser

// These tests need chromium on PATH.

package dashboard_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/auth"
	"github.com/burst-runtime/burst/internal/gateway/dashboard"
)

const (
	testToken     = "a+b/c"
	hostCount     = 2000
	hostsPerCell  = 64
	markupCell    = `<img src=x id="injected">`
	waitTimeout   = time.Minute
	retryInterval = 100 * time.Millisecond
)

var screenshotPath = flag.String("screenshot", "", "file for a picture of the page with 2,000 simulated hosts")

// buildOverview describes a fleet over which a snapshot spreads. Host 0 leaves after the first
// sample, and store-0 restarts before the third.
func buildOverview(sampleIndex uint64, function string) api.Overview {
	storeAge := sampleIndex + 1000
	if sampleIndex >= 2 {
		storeAge = sampleIndex - 2
	}
	overview := api.Overview{
		Totals: map[string]*api.Totals{
			"gateway-0": {Accepted: 3000 * sampleIndex, Refused: 1000 * sampleIndex},
			"store-0":   {OriginBytes: 1e6 * storeAge, StartCounts: []uint64{900 * storeAge, 980 * storeAge, 1000 * storeAge, 1000 * storeAge}},
		},
		StartLatencyBoundsMs: []float64{10, 20, 50},
		UnfinishedCount:      40000,
		BusiestFunctions:     []api.FunctionLoad{{Function: "seat-hold", UnfinishedCount: 30000}, {Function: "payment", UnfinishedCount: 10000}},
		Version:              &api.Version{Function: function, Version: "0123456789abcdef", StoredBytes: 1e8, OriginReadBytes: new(uint64(104e6))},
		Problems:             []string{},
	}
	for index := min(sampleIndex, 1); index < hostCount; index++ {
		host := api.HostOverview{
			Name: fmt.Sprint("host-", index), Cell: fmt.Sprint("cell-", index/hostsPerCell), State: api.HostCold, Slots: 25, PeerBytes: 1e5 * sampleIndex,
		}
		if index/hostsPerCell == hostCount/hostsPerCell {
			host.Cell = markupCell
		}
		if rank := index * 37 % hostsPerCell; rank < 8*sampleIndex {
			host.State, host.BusyCount = api.HostCached, uint32(25-rank%20)
		} else if rank < 8*sampleIndex+8 {
			host.State = api.HostArriving
		}
		overview.Hosts = append(overview.Hosts, host)
	}
	return overview
}

func startGateway(t *testing.T) *httptest.Server {
	mux, tokens := http.NewServeMux(), auth.Tokens{Admin: []string{testToken}}
	dashboard.Mount(mux)
	var sampleCount atomic.Uint64
	mux.Handle("GET /v1/overview", tokens.Require(auth.Administer, func(w http.ResponseWriter, r *http.Request) error {
		return json.NewEncoder(w).Encode(buildOverview(sampleCount.Add(1)-1, r.URL.Query().Get("function")))
	}))
	mux.Handle("GET /v1/functions", tokens.Require(auth.Administer, func(w http.ResponseWriter, _ *http.Request) error {
		return json.NewEncoder(w).Encode([]api.Version{{Function: "payment"}})
	}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server
}

// page is a browser tab that can reach only loopback. An uncaught exception fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1440, 1100), chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if thrown, isException := event.(*runtime.EventExceptionThrown); isException {
			t.Error(thrown.ExceptionDetails)
		}
	}))
	t.Cleanup(closeTab)
	p := &page{t, ctx}
	p.run(chromedp.Navigate(url))
	return p
}

func (p *page) run(action chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, action))
}

func (p *page) waitForValue(expression, expectedPattern string) {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(collect *assert.CollectT) {
		actual, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(collect, err)
		require.Regexp(collect, expectedPattern, actual)
	}, waitTimeout, retryInterval, expression)
}

func (p *page) waitForText(id, expectedPattern string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf("document.getElementById(%q).textContent", id), expectedPattern)
}

func TestSignInRejectsAWrongToken(t *testing.T) {
	p := openPage(t, startGateway(t).URL)
	p.run(chromedp.SendKeys("#token", "wrong\r"))
	p.waitForText("sign-in-message", "not an administrator's token")
	p.run(chromedp.SendKeys("#token", testToken+"\r"))
	p.waitForText("connection", "^Live$")
}

func TestPageFollowsALargeFleet(t *testing.T) {
	gateway := startGateway(t)
	p := openPage(t, gateway.URL+dashboard.Path+"#token="+testToken)
	p.waitForValue("location.hash", "^$")
	p.waitForValue(`document.querySelectorAll(".tile").length`, "^2000$")
	p.waitForValue(`document.querySelector(".tile.unreachable")?.title`, "^host-0\n")
	p.waitForValue(`document.querySelector("#host-map h3").textContent`, markupCell)
	p.waitForValue(`document.getElementById("injected")`, "^null$")

	// These samples follow the store's restart, which must distort no figure.
	p.waitForValue(`document.querySelectorAll(".tile.cached").length >= 1000`, "true")
	p.waitForText("latency", "^35 ms$")
	p.waitForText("arrivals-note", "^75% accepted")
	p.waitForText("peer-share", `^99\.\d%$`)
	p.waitForText("version", "seat-hold.*1.04×")
	if *screenshotPath != "" {
		picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotPath, picture, 0o644))
	}

	p.run(chromedp.Click(chromedp.CSS(`#functions button[value="payment"]`)))
	p.waitForText("version", "payment")
	gateway.Close()
	p.waitForText("connection", "^Not live")
}
