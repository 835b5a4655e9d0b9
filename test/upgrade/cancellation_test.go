//go:build upgrade

package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestChangesThatAreRepeatedAfterTheFinalizationTakeEffectOnce(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Stores: 1, CombineRoles: true, Hosts: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	d := c.deployExample(t, previousVersion, examples.Payment, 1)
	sendChange := func(method, path, body string, header http.Header) (answer []byte) {
		var status int
		header.Set("Authorization", "Bearer "+c.ClientConfig().Token)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			request, err := http.NewRequest(method, c.ClientConfig().Endpoints[0]+path, strings.NewReader(body))
			require.NoError(t, err)
			request.Header = header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			answer, err = io.ReadAll(response.Body)
			require.NoError(t, err)
			status = response.StatusCode
			require.Less(t, status, http.StatusInternalServerError, "%s", answer)
		}, waitTimeout, 50*time.Millisecond)
		require.Less(t, status, http.StatusMultipleChoices, "%s", answer)
		return answer
	}
	change := decodeJSON[api.Change](t, sendChange(http.MethodPost, "/v1/changes", "", http.Header{}))
	cancelQueue := func() api.CancelResult {
		header := http.Header{api.HeaderChangeID: {fmt.Sprint(change.ID)}}
		return decodeJSON[api.CancelResult](t, sendChange(http.MethodPost, "/v1/functions/"+d.Function+"/cancel", "{}", header))
	}
	setConcurrency := func(count int) {
		body, header := fmt.Sprintf(`{"ReservedConcurrentExecutions": %d}`, count), http.Header{"Amz-Sdk-Invocation-Id": {fmt.Sprint("call-", count)}}
		require.JSONEq(t, body, string(sendChange(http.MethodPut, "/2017-10-31/functions/"+d.Function+"/concurrency", body, header)))
	}
	cancelQueue()
	request := d.newRequest("later", workload.Event{}, 0)
	request.IsQueued, request.Delay = true, time.Hour
	_, err = c.client.Enqueue(newContext(t), request)
	require.NoError(t, err)

	for _, node := range []string{"host-0", "core-0"} {
		require.NoError(t, c.Stop(t.Context(), node))
		require.NoError(t, c.RestartWithBinary(t.Context(), node, current.getBinary()))
	}
	setConcurrency(1)
	c.finalizeUpgrade(t)
	setConcurrency(1)
	setConcurrency(2)
	setConcurrency(1)
	require.Contains(t, string(sendChange(http.MethodGet, "/2015-03-31/functions/"+d.Function, "", http.Header{})), `{"ReservedConcurrentExecutions":2}`)

	require.Zero(t, cancelQueue().CancelledCount)
	result, err := c.client.CancelQueue(newContext(t), d.Function, api.CancelRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.CancelledCount)
}
