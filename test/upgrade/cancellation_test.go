//go:build upgrade

package upgrade

import (
	"encoding/json"
	"fmt"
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

func TestCancellationThatIsRepeatedAfterTheFinalizationSparesLaterEvents(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Stores: 1, CombineRoles: true, Hosts: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	d := c.deployExample(t, previousVersion, examples.Payment, 1)
	postUntilOK := func(path string, changeID uint64, result any) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			request, err := http.NewRequest(http.MethodPost, c.ClientConfig().Endpoints[0]+path, strings.NewReader("{}"))
			require.NoError(t, err)
			if request.Header.Set("Authorization", "Bearer "+c.ClientConfig().Token); changeID != 0 {
				request.Header.Set(api.HeaderChangeID, fmt.Sprint(changeID))
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Less(t, response.StatusCode, http.StatusMultipleChoices)
			require.NoError(t, json.NewDecoder(response.Body).Decode(result))
		}, waitTimeout, 50*time.Millisecond)
	}
	var change api.Change
	postUntilOK("/v1/changes", 0, &change)
	cancelPath := "/v1/functions/" + d.Function + "/cancel"
	postUntilOK(cancelPath, change.ID, &api.CancelResult{})
	request := d.newRequest("later", workload.Event{}, 0)
	request.IsQueued, request.Delay = true, time.Hour
	_, err = c.client.Enqueue(newContext(t), request)
	require.NoError(t, err)

	for _, node := range []string{"host-0", "core-0"} {
		require.NoError(t, c.Stop(t.Context(), node))
		require.NoError(t, c.RestartWithBinary(t.Context(), node, current.getBinary()))
	}
	c.finalizeUpgrade(t)
	var repeated api.CancelResult
	postUntilOK(cancelPath, change.ID, &repeated)
	require.Zero(t, repeated.CancelledCount)
	result, err := c.client.CancelQueue(newContext(t), d.Function, api.CancelRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.CancelledCount)
}
