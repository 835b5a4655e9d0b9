package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
)

func TestShedderRefusesOnlySubmitsAndGivesNoCallersID429(t *testing.T) {
	shedder := Shedder{invoker.New(invoker.Config{})}
	for _, path := range []string{"/v1/functions/f/invocations", "/v1/functions/f/invocations/a", "/healthz", "/v1/status"} {
		require.Empty(t, shedder.GetAccount(http.MethodGet, path))
	}
	require.Empty(t, shedder.GetAccount(http.MethodPost, "/v1/functions/f/versions"))
	for path, expectedStatuses := range map[string][2]int{
		"/v1/functions/f/invocations?wait=1s": {429, 503}, "/fn/f/invocations?a=/": {429, 503}, "/2015-03-31/functions/f/invocations": {500, 500},
	} {
		require.Equal(t, "f", shedder.GetAccount(http.MethodPost, path))
		for index, header := range []http.Header{{}, {api.HeaderIdempotencyKey: {"id"}}} {
			refusal := shedder.Refuse(path, header.Get, 0)
			require.Equal(t, expectedStatuses[index], refusal.Status, path)
			require.Contains(t, refusal.NamesAndValues, "Retry-After")
		}
	}
}
