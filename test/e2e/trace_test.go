package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	traceParent   = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	amazonTraceID = "Root=1-5759e988-bd862e3fe1be46a994272793;Parent=53995c3f42cd8ad8;Sampled=1"
)

func TestTraceHeadersReachTheHandler(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	for runtime, files := range map[string]map[string]string{
		api.RuntimePython: {"app.py": `
import os
def handler(event, context):
    return {"amazon": os.environ.get("_X_AMZN_TRACE_ID"), "w3c": context.w3c()}`},
		api.RuntimeNodeJS: {"app.js": `
exports.handler = async (event, context) => ({ amazon: process.env._X_AMZN_TRACE_ID ?? null, w3c: context.w3c() });`},
	} {
		deployment := client.Deployment{Function: runtime, Path: writeFiles(t, files)}
		deployment.Runtime, deployment.Handler, deployment.URL = runtime, "app.handler", api.URLToken
		c.deploy(t, deployment)
		for _, format := range []string{"/v1/functions/%s/invocations?wait=60s", "/2015-03-31/functions/%s/invocations", "/fn/%s/"} {
			path := fmt.Sprintf(format, runtime)
			header := newHeader("X-Amzn-Trace-Id", amazonTraceID, "Traceparent", traceParent, "Tracestate", `a="<1>"`)
			expected, err := json.Marshal(map[string]any{
				"amazon": amazonTraceID, "w3c": map[string]string{"traceparent": traceParent, "tracestate": `a="<1>"`},
			})
			require.NoError(t, err)
			_, body := c.sendRequest(t, http.MethodPost, path, header, "{}")
			require.JSONEq(t, string(expected), body, path)
			_, body = c.sendRequest(t, http.MethodPost, path, nil, "{}")
			require.JSONEq(t, `{"amazon": null, "w3c": {}}`, body, "a reused sandbox kept the trace of %s", path)
		}
	}
}
