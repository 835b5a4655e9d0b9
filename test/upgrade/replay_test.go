//go:build upgrade

package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
)

// lagging is the store that is down until the upgrade.
const lagging = "store-2"

var rerunMetricPattern = regexp.MustCompile(`(?m)^burst_ledger_reruns_total\{.*cause="(\w+)".*\} (\d+)$`)

// A store that lags at the upgrade applies a release's commands with this binary. It must reach the very state that
// the others reached with the release's.
func TestCommandsOfAReleaseHaveTheSameEffectHere(t *testing.T) {
	runForReleases(t, checkCommandsHaveTheSameEffect, firstRelease, secondRelease, thirdRelease, lastRelease)
}

// writeScopedChangesAndRetries logs the commands that the third release added.
func (c *testCluster) writeScopedChangesAndRetries(t *testing.T, released *build, d deployment) {
	token := decodeJSON[api.Token](t, released.run(t, c.environment, "token", "create", "--function", d.Function, "--scope", api.ScopeDeploy, "--json"))
	scoped := append(slices.Clone(c.environment), "BURST_TOKEN="+token.Secret)
	released.run(t, c.environment, "update", d.Function, "--allow-invoke", "other")
	released.run(t, scoped, "update", d.Function, "--async-retries", "1", "--async-retry-delay", "1s")
	rerunCount := c.countFaultReruns(t)
	sentAt := time.Now()
	c.sendEvent(t, d.Function, "retried", "[]")
	attempt := c.invoke(t, client.Request{Function: d.Function, ID: "retried", Event: []byte("[]")}).Attempt
	require.GreaterOrEqual(t, attempt, 2)
	require.LessOrEqual(t, attempt, 2+c.countFaultReruns(t)-rerunCount, "only a fault, such as a pause of the host, may add an attempt to the one retry")
	require.GreaterOrEqual(t, time.Since(sentAt), time.Second)
	released.run(t, c.environment, "replay", d.Function, "retried")
	released.run(t, scoped, "update", d.Function, "--allow-invoke", "")
	if _, err := released.execute(t.Context(), scoped, "rollback", d.Function); released == thirdRelease {
		require.NoError(t, err)
	} else { // Later releases refuse a rollback that restores a callee.
		require.ErrorContains(t, err, "cannot allow calls to it")
	}
	released.run(t, c.environment, "token", "revoke", fmt.Sprint(token.ID))
}

// countFaultReruns returns the number of reruns that the running stores have begun, without the retries of function errors.
func (c *testCluster) countFaultReruns(t *testing.T) (rerunCount int) {
	for _, node := range c.ListNodes() {
		if node.Name == lagging || !slices.Contains(node.Roles, api.RoleStore) {
			continue
		}
		request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, node.MetricsURL, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.ClientConfig().Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		for _, match := range rerunMetricPattern.FindAllStringSubmatch(string(metrics), -1) {
			if match[1] != "async_retry" {
				count, _ := strconv.Atoi(match[2]) // the pattern admits only digits
				rerunCount += count
			}
		}
	}
	return rerunCount
}

func checkCommandsHaveTheSameEffect(t *testing.T, released *build) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "2")
	require.NoError(t, c.Kill(t.Context(), lagging))
	c.deployExample(t, released, examples.SeatHold, 1)
	d := c.deployExample(t, released, examples.SeatHold, 2, "--max-concurrency", "2")
	results := c.checkCurrent(t, d)
	failing := client.Request{Function: d.Function, ID: "failing", Event: []byte("[]")}
	results = append(results, savedResult{failing, c.invoke(t, failing)})
	commands := [][]string{{"rollback", d.Function}, {"prewarm", d.Function, "--concurrency", "1"}}
	if released != firstRelease {
		require.NoError(t, c.client.SetDraining(newContext(t), "host-1", true))
		require.NoError(t, c.client.SetDraining(newContext(t), "host-1", false))
		commands = append(commands, []string{"update", d.Function, "--timeout", "1m"}, []string{"token", "create", "--function", d.Function, "--scope", api.ScopeInvoke})
	}
	if released == thirdRelease || released == lastRelease {
		c.writeScopedChangesAndRetries(t, released, d)
	}
	for _, command := range append(commands, []string{"delete", d.Function}) {
		released.run(t, c.environment, command...)
	}
	require.NoError(t, c.Down())

	c = current.startCluster(t, c.Directory())
	require.Eventually(t, func() bool {
		status, err := c.client.GetStatus(t.Context())
		return err == nil && status.FullyReplicated // That needs equal checksums.
	}, waitTimeout, 50*time.Millisecond)
	log, err := os.ReadFile(c.LogPath(lagging))
	require.NoError(t, err)
	require.NotContains(t, string(log), "installing a snapshot", "the store must have applied the log")
	c.checkResults(t, results)
}
