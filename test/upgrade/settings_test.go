//go:build upgrade

package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

func TestUpdateOfAVersionWithoutItsPackageNamesTheUpgradeStep(t *testing.T) {
	t.Parallel()
	c := firstRelease.startCluster(t, t.TempDir(), "--hosts", "1")
	d := c.deployExample(t, firstRelease, examples.SeatHold, 1)
	require.NoError(t, c.Down())
	c = current.startCluster(t, c.Directory())

	_, err := c.client.Update(newContext(t), d.Function, api.UpdateRequest{Config: map[string]any{"memory_mb": 300}})
	require.ErrorContains(t, err, "once with all its settings")
	diff, err := c.client.CompareSettings(newContext(t), d.Function, "", d.Version.Version)
	require.NoError(t, err)
	require.True(t, diff.IsPartial)
}

func TestTokensURLsAndPackagesOfAReleaseKeepWorking(t *testing.T) {
	runForReleases(t, checkTokensURLsAndPackages, secondRelease, thirdRelease, lastRelease)
}

func checkTokensURLsAndPackages(t *testing.T, released *build) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "1")
	d := c.deployExample(t, released, examples.SeatHold, 1, "--url", api.URLToken, "--max-concurrency", "2")
	token := decodeJSON[api.Token](t, released.run(t, c.environment, "token", "create", "--function", d.Function, "--scope", api.ScopeInvoke, "--json"))
	require.NoError(t, c.Down())
	c = current.startCluster(t, c.Directory())

	caller, err := client.New(client.Config{Endpoints: c.ClientConfig().Endpoints, Token: token.Secret})
	require.NoError(t, err)
	defer caller.Close()
	invocation, err := caller.Invoke(newContext(t), d.newRequest("scoped", workload.Event{}, 0))
	require.NoError(t, err)
	d.checkAnswer(t, "scoped", workload.Event{}, invocation)

	response, err := http.Get(c.ClientConfig().Endpoints[0] + api.URLPathPrefix + d.Function)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusUnauthorized, response.StatusCode, "the URL exists and needs a token")

	updated := decodeJSON[api.Version](t, current.run(t, c.environment, "update", d.Function, "--env", "STATE_SEED=2", "--json"))
	require.EqualValues(t, 2, updated.Config.MaxConcurrency)
	c.checkCurrent(t, deployment{updated, 2})
}

func TestDeployToAnEarlierReleaseNamesTheCause(t *testing.T) {
	t.Parallel()
	c := lastRelease.startCluster(t, t.TempDir(), "--hosts", "1", "--stores", "1", "--combine-roles")
	_, err := c.tryDeploy(t, current, "seats", examples.SeatHold, 1)
	require.ErrorContains(t, err, "runs an earlier release; upgrade the cluster, or deploy with its version of burst")
	functions, err := c.client.ListFunctions(newContext(t))
	require.NoError(t, err)
	require.Empty(t, functions)
}
