//go:build browser

package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const pageSource = `
def handler(event, context):
    headers = {"Content-Type": "text/html", "Content-Security-Policy": "sandbox allow-scripts allow-same-origin", "X-Seat": "A1"}
    return {"statusCode": 200, "headers": headers, "body": "<script>window.scriptRan = true</script>"}
`

func TestFunctionURLInBrowser(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	shop := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer shop.Close()
	deployment := newPythonDeployment(t, "page", pageSource)
	deployment.URL, deployment.CORSOrigins, deployment.CORSCredentials = api.URLPublic, []string{shop.URL}, true
	cluster.deploy(t, deployment)
	gateway := cluster.ClientConfig().Endpoints[0]

	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Flag("no-proxy-server", true))
	ctx, stopBrowser := chromedp.NewExecAllocator(newContext(t), options...)
	defer stopBrowser()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	evaluate := func(url, expression string) string {
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
		value, err := chromedp.Run(ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
		require.NoError(t, err)
		return value
	}

	require.Equal(t, "stored", evaluate(gateway+"/dashboard/", `sessionStorage.probe = "stored"`))
	const readStorage = `try { sessionStorage.probe } catch (error) { error.name + " " + window.scriptRan }`
	require.Equal(t, "stored", evaluate(gateway+"/healthz", readStorage))
	// A refusal on a busy machine has no script.
	require.Eventually(t, func() bool { return evaluate(gateway+"/fn/page/", readStorage) == "SecurityError true" }, waitTimeout, pollInterval)

	fetchSeat := `(async () => { for (;;) {
		const response = await fetch("` + gateway + `/fn/page/", {method: "PUT", credentials: "include", headers: {"Idempotency-Key": "k"}});
		if (!response.headers.has("Retry-After-Ms")) return response.headers.get("X-Seat");
	}})().catch((error) => error.name)`
	require.Equal(t, "A1", evaluate(shop.URL, fetchSeat))
	cluster.updateConfig(t, "page", map[string]any{"cors_origins": []string{"https://shop.example"}})
	require.Equal(t, "TypeError", evaluate(shop.URL, strings.Replace(fetchSeat, `"k"`, `"k2"`, 1)))
}
