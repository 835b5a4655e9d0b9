//go:build upgrade

package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestURLOfAnAliasFollowsCORSSettingsWhileTheStoresAreNotUpgraded(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Hosts: 1, Stores: 1, Gateways: 1})
	require.NoError(t, err)
	c, directory := adoptCluster(t, cluster), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte("def handler(event, context): return 'account'"), 0o644))
	deploy := func(origin string) api.Version {
		return decodeJSON[api.Version](t, previousVersion.run(t, c.environment, "deploy", "shop", directory, "--json", "--runtime", api.RuntimePython,
			"--handler", "app.handler", "--url", "public", "--cors-origin", origin, "--env", "ORIGIN="+origin))
	}
	const removedOrigin = "https://removed.test"
	previousVersion.run(t, c.environment, "alias", "set", "shop", "live", deploy(removedOrigin).Version)
	gateway := c.NodeNames(api.RoleGateway)[0]
	require.NoError(t, c.Stop(t.Context(), gateway))
	require.NoError(t, c.RestartWithBinary(t.Context(), gateway, current.getBinary()))
	getAllowedOrigin := func() (origin string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			request, err := http.NewRequest(http.MethodGet, c.ClientConfig().Endpoints[0]+"/fn/shop:live/", nil)
			require.NoError(t, err)
			request.Header.Set("Origin", removedOrigin)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			origin = response.Header.Get("Access-Control-Allow-Origin")
		}, waitTimeout, 50*time.Millisecond)
		return origin
	}
	require.Equal(t, removedOrigin, getAllowedOrigin())
	deploy("https://added.test")
	require.Empty(t, getAllowedOrigin())
}
