package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

func TestServerErrorOfAFunctionURLIsExportedAsAFailure(t *testing.T) {
	var isExported atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); bytes.Contains(body, []byte("burst.invocation_failed")) && bytes.Contains(body, []byte("HTTP.500")) {
			isExported.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", receiver.URL)
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Hosts: 1})
	require.NoError(t, err)
	url := adoptCluster(t, cluster).deployWeb(t, "web", api.URLPublic)[0]
	urlRequest{"POST", url + "/respond", `{"statusCode": 500}`, newHeader("Content-Type", "application/json")}.expect(t, 500)
	require.Eventually(t, isExported.Load, waitTimeout, pollInterval)
}
