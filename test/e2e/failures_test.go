package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const orderSource = `
import time
def handler(event, context):
    time.sleep(event.get("sleep", 0))
    return event["order"]
`

// sumSeries adds one series, written as in /metrics, over the nodes with role.
func (c *testCluster) sumSeries(t require.TestingT, role, series string) (total float64) {
	for _, node := range c.ListNodes() {
		if !node.HasRole(role) {
			continue
		}
		response, err := http.Get(node.MetricsURL)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		for line := range strings.Lines(string(text)) {
			if number, found := strings.CutPrefix(line, series+" "); found {
				value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
				require.NoError(t, err)
				total += value
			}
		}
	}
	return total
}

func TestFailuresAreCountedAndListed(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	deployment := newPythonDeployment(t, "pay", orderSource)
	deployment.TimeoutMs = 600_000
	version := c.deploy(t, deployment).Version
	var expected, expectedFailures []api.InvocationSummary
	for index := range 20 {
		summary, event := api.InvocationSummary{ID: fmt.Sprint("order/", index), Version: version, State: api.StateSucceeded}, `{"order": 1}`
		if index%4 == 0 {
			summary.State, summary.ErrorType, event = api.StateFailed, "KeyError", "{}"
			expectedFailures = slices.Insert(expectedFailures, 0, summary)
		}
		expected = slices.Insert(expected, 0, summary)
		for range 2 {
			c.invoke(t, "pay", summary.ID, event)
		}
	}
	require.EqualValues(t, 15, c.sumSeries(t, api.RoleStore, `burst_invocations_total{function="pay",outcome="success"}`))
	require.EqualValues(t, 5, c.sumSeries(t, api.RoleStore, `burst_invocations_total{function="pay",outcome="function_error"}`))
	require.EqualValues(t, 20, c.sumSeries(t, api.RoleStore, `burst_invocation_duration_seconds_count{function="pay"}`))
	_, err := c.client.Enqueue(newContext(t), client.Request{Function: "pay", ID: "slow", Event: []byte(`{"sleep": 600}`)})
	require.NoError(t, err)
	expected = slices.Insert(expected, 0, api.InvocationSummary{ID: "slow", Version: version, State: api.StateUnfinished})

	clearTimes := func(summaries []api.InvocationSummary) []api.InvocationSummary {
		for index := range summaries {
			require.WithinDuration(t, time.Now(), summaries[index].Time, 10*time.Minute)
			summaries[index].Time = time.Time{}
		}
		return summaries
	}
	list := func(flags ...string) []api.InvocationSummary {
		output := runCommand(t, c.newCommand(t, append([]string{"invocations", "pay", "--json"}, flags...)...))
		return clearTimes(decodeJSON[[]api.InvocationSummary](t, output))
	}
	require.Equal(t, expected[:3], list("--limit", "3"))
	require.Empty(t, list("--since", "1us"))
	require.Regexp(t, `order/16 +\S+ +`+version[:12]+` +failed +KeyError\n`, runCommand(t, c.newCommand(t, "invocations", "pay")))

	// The wiped store is rebuilt from the others, and then has to lead or vote.
	c.waitFullyReplicated(t)
	applyFaults(t, "store-0", c.Kill, c.Wipe, c.Restart)
	c.waitFullyReplicated(t)
	applyFaults(t, "store-1", c.Kill)
	require.Equal(t, expectedFailures, list("--failed", "--since", "10m"))
	var paged []api.InvocationSummary
	for options := (client.ListOptions{Limit: 7}); paged == nil || options.Cursor != ""; {
		page, err := c.client.ListInvocations(newContext(t), "pay", options)
		require.NoError(t, err)
		paged, options.Cursor = append(paged, page.Invocations...), page.NextCursor
	}
	require.Equal(t, expected, clearTimes(paged))

	for _, query := range []string{"since=-1s", "since=10", "limit=0", "limit=1001", "failed=maybe", "cursor=x"} {
		response, body := c.sendRequest(t, http.MethodGet, "/v1/functions/pay/invocations?"+query, nil, "")
		require.Equal(t, http.StatusBadRequest, response.StatusCode, body)
	}
	response, _ := c.sendRequest(t, http.MethodGet, "/v1/functions/absent/invocations", nil, "")
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	for scope, expectedStatus := range map[string]int{api.ScopeInvoke: http.StatusForbidden, api.ScopeLogs: http.StatusOK} {
		token, err := c.client.CreateToken(newContext(t), api.TokenSpec{Functions: []string{"pay"}, Scopes: []string{scope}})
		require.NoError(t, err)
		response, _ := c.sendRequest(t, http.MethodGet, "/v1/functions/pay/invocations", http.Header{"Authorization": {"Bearer " + token.Secret}}, "")
		require.Equal(t, expectedStatus, response.StatusCode, scope)
	}
}
