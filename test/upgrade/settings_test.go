//go:build upgrade

package upgrade

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/clusterversion"
)

func TestURLsTokensAndUpdatesNameTheirUpgradeStep(t *testing.T) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "1")
	c.deployExample(t, released, examples.SeatHold, 1)
	upgradeRole := func(role string, expectedClusterVersion int) {
		for _, name := range c.NodeNames(role) {
			require.NoError(t, c.Stop(t.Context(), name))
			require.NoError(t, c.RestartWithBinary(t.Context(), name, current.binary))
		}
		require.Eventually(t, func() bool {
			status, err := c.client.GetStatus(t.Context())
			return err == nil && int(status.ClusterVersion) >= expectedClusterVersion
		}, waitTimeout, 50*time.Millisecond)
	}
	functions, err := c.client.ListFunctions(t.Context())
	require.NoError(t, err)
	function, update := functions[0].Function, api.UpdateRequest{Config: map[string]any{"url": api.URLPublic}}

	// A released store ignores the caller's kind, so no anonymous request may reach it.
	upgradeRole("gateway", 0)
	response, err := http.Get(c.ClientConfig().Endpoints[0] + api.URLPathPrefix + function)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	_, err = c.client.CreateToken(t.Context(), api.TokenSpec{Functions: []string{function}, Scopes: []string{api.ScopeInvoke}})
	require.ErrorContains(t, err, "upgrade every store")
	_, err = c.client.Update(t.Context(), function, update)
	require.ErrorContains(t, err, "upgrade every store")

	upgradeRole("store", clusterversion.V2)
	_, err = c.client.Update(t.Context(), function, update)
	require.ErrorContains(t, err, "once with all its settings")
	diff, err := c.client.CompareSettings(t.Context(), function, "", functions[0].Version)
	require.NoError(t, err)
	require.True(t, diff.IsPartial)
}
