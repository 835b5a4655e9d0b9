package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestCORSFollowsTheCurrentVersionWhicheverVersionRan(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, Stores: 1, CombineRoles: true})
	deployment := newPythonDeployment(t, "shop", "def handler(event, context): return 'account'")
	deployment.URL, deployment.CORSOrigins = api.URLPublic, []string{"https://0.test"}
	runCommand(t, c.newCommand(t, "alias", "set", "shop", "live", c.deploy(t, deployment).Version))
	deployment.Env = map[string]string{"RELEASE": "2"}
	c.deploy(t, deployment)

	removedOrigin := deployment.CORSOrigins[0]
	for origin, request := range map[string]struct{ path, key string }{"https://1.test": {path: "/fn/shop:live/"}, "https://2.test": {"/fn/shop/", "saved"}} {
		isAllowed := func(origin string) bool {
			header := newHeader("Origin", origin, api.HeaderIdempotencyKey, request.key)
			response := urlRequest{method: http.MethodGet, url: c.ClientConfig().Endpoints[0] + request.path, header: header}.expect(t, http.StatusOK)
			return response.header.Get("Access-Control-Allow-Origin") == origin
		}
		assert.True(t, isAllowed(removedOrigin), request)
		c.updateConfig(t, "shop", map[string]any{"cors_origins": []string{origin}})
		assert.False(t, isAllowed(removedOrigin), request)
		removedOrigin = origin
	}
}
