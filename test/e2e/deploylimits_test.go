package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const constantSource = "def handler(event, context):\n    return 1\n"

func TestChangesStayWithinTheirLimitsAndTheirIDs(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	config := cluster.ClientConfig()
	// A host builds four at once, and each of these would hold a builder for a minute.
	for index := range 16 {
		upload, err := net.Dial("tcp", strings.TrimPrefix(config.Endpoints[0], "http://"))
		require.NoError(t, err)
		defer upload.Close()
		_, err = fmt.Fprintf(upload, "POST /v1/functions/stalled-%d/versions HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: multipart/form-data; boundary=b\r\nContent-Length: 9000000\r\n\r\n"+
			"--b\r\nContent-Disposition: form-data; name=spec\r\n\r\n{\"runtime\": \"provided\"}\r\n"+
			"--b\r\nContent-Disposition: form-data; name=bundle\r\n\r\nstart", index, config.Token)
		require.NoError(t, err)
	}
	cluster.deployPython(t, "shop", constantSource)
	current := cluster.deployPython(t, "shop", constantSource+"# second\n")

	longText := strings.Repeat("a.", 1<<20) + "example:443"
	for _, setting := range []string{`"allow_egress": ["%s"]`, `"handler": "%s"`, `"runtime": "%s"`, `"%s": 1`, `"allow_invoke": ["%s"]`, `"url": "%s"`} {
		response, body := cluster.sendRequest(t, http.MethodPatch, "/v1/functions/shop", nil, `{"config": {`+fmt.Sprintf(setting, longText)+"}}")
		require.Equal(t, http.StatusBadRequest, response.StatusCode, setting)
		require.Less(t, len(body), 1000, setting)
	}
	for _, name := range []string{"%ff", longText[:1000]} {
		response, _ := cluster.sendRequest(t, http.MethodDelete, "/v1/nodes/"+name, nil, "")
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
	}

	_, body := cluster.sendRequest(t, http.MethodPost, "/v1/changes", nil, "")
	changeID := fmt.Sprint(decodeJSON[api.Change](t, body).ID)
	for _, try := range []struct{ limit, expectedStatus int }{{7, http.StatusCreated}, {7, http.StatusCreated}, {8, http.StatusBadRequest}} {
		response, body := cluster.sendRequest(t, http.MethodPatch, "/v1/functions/shop", http.Header{api.HeaderChangeID: {changeID}},
			fmt.Sprintf(`{"config": {"max_concurrency": %d}}`, try.limit))
		require.Equal(t, try.expectedStatus, response.StatusCode, body)
	}

	restored := decodeJSON[api.Version](t, runCommand(t, cluster.newCommand(t, "rollback", "shop", "--json")))
	require.Equal(t, []any{current.Version, current.Config}, []any{restored.Version, restored.Config})
}

// changingTransport loses the response to the first deploy, and then changes a file of the package.
type changingTransport struct {
	path       string
	hasChanged bool
}

func (c *changingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || c.hasChanged || response.StatusCode != http.StatusCreated || !strings.HasSuffix(request.URL.Path, "/versions") {
		return response, err
	}
	c.hasChanged = true
	return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close(), os.WriteFile(c.path, []byte("retrying"), 0o644))
}

func TestRepeatOfADeployGetsItsAnswerAfterThePackageHasChanged(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 1})
	deployment, config := newPythonDeployment(t, "shop", constantSource), cluster.ClientConfig()
	config.HTTPClient = &http.Client{Transport: &changingTransport{path: filepath.Join(deployment.Path, "deploy.log")}}
	lossy, err := client.New(config)
	require.NoError(t, err)
	version, err := lossy.Deploy(newContext(t), deployment)
	require.NoError(t, err)
	require.Equal(t, []string{version.Version}, cluster.listVersionIDs(t, "shop"))
}
