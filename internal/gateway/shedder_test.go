package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
)

func TestShedderRefusesOnlySubmitsAndGivesNoCallersID429(t *testing.T) {
	shedder := Shedder{invoker.New(invoker.Config{})}
	for _, request := range []string{"GET /v1/functions/f/invocations", "GET /v1/functions/f/invocations/a", "GET /healthz", "POST /v1/functions/f/versions"} {
		method, path, _ := strings.Cut(request, " ")
		account, _ := shedder.Classify(method, path, http.Header{}.Get)
		require.Empty(t, account, request)
	}
	const notRefusable = 0
	for path, expectedStatuses := range map[string][2]int{
		"/v1/functions/f/invocations?wait=1s": {429, 503}, "/fn/f/invocations?a=/": {429, notRefusable}, "/2015-03-31/functions/f/invocations": {500, 500},
	} {
		for index, header := range []http.Header{{}, {api.HeaderIdempotencyKey: {"id"}}} {
			account, isRefusable := shedder.Classify(http.MethodPost, path, header.Get)
			require.Equal(t, []any{"f", expectedStatuses[index] != notRefusable}, []any{account, isRefusable}, path)
			if isRefusable {
				refusal := shedder.Refuse(path, header.Get, 0)
				require.Equal(t, expectedStatuses[index], refusal.Status, path)
				require.Contains(t, refusal.NamesAndValues, "Retry-After")
			}
		}
	}
}
