package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestStagedRelease(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	run := func(format string, arguments ...any) string {
		return runCommand(t, cluster.newCommand(t, strings.Fields(fmt.Sprintf(format, arguments...))...))
	}
	deployment := newPythonDeployment(t, "shop", `import json, os, urllib.request
def handler(event, context):
    if "call" not in event:
        return "stable"
    url = os.environ["AWS_ENDPOINT_URL_LAMBDA"] + "/2015-03-31/functions/%s/invocations"
    return [json.load(urllib.request.urlopen(url % name, b"{}")) for name in event["call"]]`)
	deployment.URL, deployment.AllowInvoke, deployment.NoPromote = api.URLPublic, []string{"shop"}, true
	_, err := cluster.client.Deploy(newContext(t), deployment)
	require.ErrorContains(t, err, "deploy the first without --no-promote")
	deployment.NoPromote = false
	stable := cluster.deploy(t, deployment).Version
	broken := decodeJSON[api.Version](t, run("deploy shop %s --runtime python --handler app.handler --url token --no-promote --json",
		writeFiles(t, map[string]string{"app.py": "def handler(event, context): raise KeyError()"}))).Version
	countBroken := func() (count int) {
		for range 40 {
			invocation := cluster.invoke(t, "shop", "", "{}")
			require.Equal(t, invocation.Version == broken, invocation.FunctionError != "")
			if invocation.Version == broken {
				count++
			}
		}
		return count
	}
	require.Zero(t, countBroken())
	require.Equal(t, "KeyError", cluster.invoke(t, "shop:"+broken, "staged", "{}").FunctionError)
	require.Equal(t, broken, cluster.invoke(t, "shop", "staged", "{}").Version, "an ID keeps its version")

	run("alias set shop next %s", broken)
	run("alias set shop live %s", stable)
	response, _ := cluster.sendRequest(t, http.MethodPost, "/2015-03-31/functions/shop/invocations?Qualifier=next", nil, "{}")
	require.Equal(t, broken, response.Header.Get("X-Amz-Executed-Version"))
	require.Regexp(t, `^\["stable", ?\{.*KeyError`, string(cluster.invoke(t, "shop", "", `{"call": ["shop:live", "shop:next"]}`).Body))
	for qualifier, expected := range map[string]int{"live": http.StatusOK, "next": http.StatusNotFound, stable: http.StatusNotFound, "unknown": http.StatusNotFound} {
		response, body := cluster.sendRequest(t, http.MethodGet, "/fn/shop:"+qualifier+"/", http.Header{"Authorization": nil}, "")
		require.Equal(t, expected, response.StatusCode, "%s: %s", qualifier, body)
	}

	run("promote shop %s --percent 50", broken)
	brokenCount := countBroken()
	require.True(t, brokenCount > 0 && brokenCount < 40, brokenCount)
	versions := decodeJSON[[]api.Version](t, run("versions shop --json"))
	require.Equal(t, []any{50.0, []string{"next"}, uint64(0)}, []any{versions[1].Percent, versions[1].Aliases, versions[1].Activity.SuccessCount})
	require.Positive(t, versions[1].Activity.FailureCount)
	require.Zero(t, versions[0].Activity.FailureCount)
	run("rollback shop")
	require.Zero(t, countBroken())
	run("promote shop %s", broken)
	require.Equal(t, 40, countBroken())
	require.Equal(t, stable, cluster.invoke(t, "shop:live", "", "{}").Version)

	run("pause shop")
	cluster.enqueue(t, "shop:next", "orphan", 0)
	run("alias delete shop next")
	run("resume shop")
	require.Equal(t, api.ErrorCancelled, cluster.waitForInvocation(t, "shop", "orphan").FunctionError)
	_, err = cluster.client.Invoke(newContext(t), client.Request{Function: "shop:next"})
	require.ErrorContains(t, err, `no alias or retained version "next"`)
}
