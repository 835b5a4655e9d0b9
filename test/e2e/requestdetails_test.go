package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestRequestKeepsItsParametersAndQualifier(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	deployment := client.Deployment{Function: "shop", Path: writeFiles(t, map[string]string{"app.py": "def handler(event, context): return context.invoked_function_arn"})}
	deployment.Runtime, deployment.Handler = api.RuntimePython, "app.handler"
	runCommand(t, c.newCommand(t, "alias", "set", "shop", "test", c.deploy(t, deployment).Version))

	t.Run("the context has the invoked qualifier", func(t *testing.T) {
		for _, name := range []string{"shop", "shop:test"} {
			assert.Equal(t, runtimeapi.FormatFunctionARN(name), decodeJSON[string](t, string(c.invoke(t, name, "", "{}").Body)))
		}
	})
	t.Run("a malformed query is refused", func(t *testing.T) {
		for _, request := range [][2]string{
			{http.MethodPost, "/v1/functions/shop/invocations?queue=true&delay=10s;"},
			{http.MethodPost, "/v1/functions/shop/invocations?queue=true&delay=10%s"},
			{http.MethodPost, "/2015-03-31/functions/shop/invocations?Qualifier=test;"},
			{http.MethodDelete, "/2015-03-31/functions/shop?Qualifier=1;"},
		} {
			response, body := c.sendRequest(t, request[0], request[1], nil, "")
			assert.Equal(t, http.StatusBadRequest, response.StatusCode, request)
			assert.Contains(t, body, "the query is malformed", request)
		}
	})
}
