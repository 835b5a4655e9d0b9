package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
)

func TestShedderRefusesOnlySubmitsAndGivesNoCallersID429(t *testing.T) {
	shedder := newShedder(invoker.New(invoker.Config{}), auth.Tokens{})
	for _, request := range []string{"GET /v1/functions/f/invocations", "GET /v1/functions/f/invocations/a", "GET /healthz", "POST /v1/functions/f/versions"} {
		method, path, _ := strings.Cut(request, " ")
		ticket, refusal := shedder.Admit(method, path, http.Header{}.Get, true)
		require.True(t, ticket == nil && refusal == nil, request)
	}
	const notRefusable = 0
	for path, expectedStatuses := range map[string][2]int{
		"/v1/functions/f/invocations?wait=1s": {429, 503}, "/fn/f/invocations?a=/": {429, notRefusable}, "/2015-03-31/functions/f/invocations": {500, 500},
	} {
		for index, header := range []http.Header{{}, {api.HeaderIdempotencyKey: {"id"}}} {
			account, isRefusable := classifyRequest(http.MethodPost, path, header.Get)
			require.Equal(t, []any{"f", expectedStatuses[index] != notRefusable}, []any{account, isRefusable}, path)
			if isRefusable {
				refusal := shedder.buildRefusal(path, header.Get, 0)
				require.Equal(t, expectedStatuses[index], refusal.Status, path)
				require.Contains(t, refusal.NamesAndValues, "Retry-After")
			}
		}
	}
}

func TestRequestBeyondTheWindowIsRefusedAtOnceOrWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		submitter := invoker.New(invoker.Config{})
		var utilization float64
		shedder := Shedder{invoker: submitter, window: admission.NewWindow(0, func() float64 { return utilization })}
		getHeader := http.Header{api.HeaderIdempotencyKey: {"id"}}.Get
		for _, test := range []struct {
			isMultiplexed bool
			utilization   float64
			expectedDelay time.Duration
		}{{true, 0.5, 0}, {true, 1, 0}, {false, 0.5, 10 * time.Millisecond}, {false, 1, time.Second}} {
			startTime := time.Now()
			utilization = test.utilization
			_, refusal := shedder.Admit(http.MethodPost, "/v1/functions/f/invocations", getHeader, test.isMultiplexed)
			require.Equal(t, []any{http.StatusServiceUnavailable, test.expectedDelay}, []any{refusal.Status, time.Since(startTime)})
		}

		startTime := time.Now()
		ticket, refusal := shedder.Admit(http.MethodPost, "/fn/f/", getHeader, true)
		require.Zero(t, time.Since(startTime), "the request must not hold up its connection")
		require.Nil(t, refusal)
		request := httptest.NewRequestWithContext(admission.WithTicket(t.Context(), ticket), http.MethodPost, "/fn/f/", strings.NewReader("event"))
		event, err := submitter.ReadEvent(httptest.NewRecorder(), request, invoker.EventOptions{})
		require.NoError(t, err)
		require.True(t, event.IsShed(), "a URL request with a key can only get the result of a known ID")
	})
}
