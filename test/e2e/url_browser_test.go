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
	"github.com/burst-runtime/burst/internal/gateway/dashboard/browsertest"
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

	page := browsertest.OpenPage(t, "about:blank")
	evaluate := func(url, expression string) string {
		page.Run(chromedp.Navigate(url))
		return page.Evaluate(expression)
	}

	require.Equal(t, "stored", evaluate(gateway+"/dashboard/", `sessionStorage.probe = "stored"`))
	const readStorage = `(async () => sessionStorage.probe)().catch((error) => error.name + " " + window.scriptRan)`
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
