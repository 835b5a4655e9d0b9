//go:build upgrade

package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// The gateway is of this checkout, and its catalog of the previous release.
func TestLambdaManagementWorksBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Hosts: 1, Stores: 1, Gateways: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	gateway := c.NodeNames(api.RoleGateway)[0]
	require.NoError(t, c.Stop(t.Context(), gateway))
	require.NoError(t, c.RestartWithBinary(t.Context(), gateway, current.getBinary()))
	_, err = c.client.AddRuntime(newContext(t), "python3.13", client.RuntimeSource{})
	require.NoError(t, err)
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, writer.AddFS(fstest.MapFS{"app.py": {Data: []byte("def handler(event, context): pass"), Mode: 0o644}}))
	require.NoError(t, writer.Close())

	const shop, url = "/2015-03-31/functions/shop", "/2021-10-31/functions/shop/url"
	for index, step := range []struct {
		request        string
		expectedStatus int
		expectedText   string
	}{
		{`POST /2015-03-31/functions {"FunctionName": "shop", "Runtime": "python3.13", "Handler": "app.handler", "Publish": true, "Tags": {"team": "sales"},
			"Code": {"ZipFile": "` + base64.StdEncoding.EncodeToString(archive.Bytes()) + `"}}`, http.StatusCreated, `"Version":"1"`},
		{"POST " + shop + "/versions", http.StatusCreated, `"Version":"1"`},
		{"POST " + shop + `/aliases {"Name": "live", "FunctionVersion": "1", "Description": "note"}`, http.StatusCreated, "note"},
		{"POST " + shop + `/aliases {"Name": "live", "FunctionVersion": "1"}`, http.StatusConflict, "exists"},
		{"GET " + shop + "/aliases/live", http.StatusOK, "note"},
		{"DELETE " + shop + "/aliases/live", http.StatusNoContent, ""},
		{"PUT " + shop + `/aliases/live {"FunctionVersion": "1"}`, http.StatusNotFound, "Alias not found"},
		{"POST " + url + ` {"AuthType": "NONE", "Cors": {"AllowOrigins": ["*"], "MaxAge": 60}}`, http.StatusCreated, "MaxAge"},
		{"GET " + url, http.StatusOK, "MaxAge"},
		{"POST " + shop + `/aliases {"Name": "beta", "FunctionVersion": "1"}`, http.StatusCreated, "beta"},
		{"POST " + url + `?Qualifier=beta {"AuthType": "NONE"}`, http.StatusCreated, "shop:beta"},
		{`PATCH /v1/functions/shop {"config": {"url": null, "cors_origins": null}}`, http.StatusCreated, ""},
		{"POST " + url + ` {"AuthType": "NONE"}`, http.StatusCreated, "NONE"},
		{"POST " + url + `?Qualifier=beta {"AuthType": "NONE"}`, http.StatusCreated, "shop:beta"},
		{"DELETE " + url, http.StatusNoContent, ""},
		{"GET " + url, http.StatusNotFound, "no URL"},
		{`PUT /2017-10-31/functions/shop/concurrency {"ReservedConcurrentExecutions": 0}`, http.StatusOK, ":0"},
		{`PUT /2017-10-31/functions/shop/concurrency {"ReservedConcurrentExecutions": 1}`, http.StatusOK, ":1"},
		{"GET " + shop, http.StatusOK, `{"ReservedConcurrentExecutions":1}`},
		{"GET " + shop, http.StatusOK, `"team":"sales"`},
	} {
		for range 2 { // The second try stands for a retry after a lost response.
			var status int
			var body []byte
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				parts := append(strings.SplitN(step.request, " ", 3), "")
				request, err := http.NewRequest(parts[0], c.ClientConfig().Endpoints[0]+parts[1], strings.NewReader(parts[2]))
				require.NoError(t, err)
				request.Header = http.Header{"Authorization": {"Bearer " + c.ClientConfig().Token}, "Amz-Sdk-Invocation-Id": {fmt.Sprint("call-", index)}}
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				defer response.Body.Close()
				body, err = io.ReadAll(response.Body)
				require.NoError(t, err)
				status = response.StatusCode
				require.Less(t, status, http.StatusInternalServerError, "%.80s: %s", step.request, body)
			}, waitTimeout, 50*time.Millisecond)
			require.Equal(t, step.expectedStatus, status, "%.80s: %s", step.request, body)
			require.Contains(t, string(body), step.expectedText)
		}
	}
}
