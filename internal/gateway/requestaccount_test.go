package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

func TestOnlyAValidTokenGivesTheClassOfTokens(t *testing.T) {
	shedder := Shedder{tokens: auth.Tokens{Admin: []string{"secret"}}}
	for _, test := range []struct {
		path, authorization string
		expected            httplimit.Account
	}{
		{"/v1/functions/f/invocations?wait=1s", "Bearer secret", httplimit.Account{Class: httplimit.ClassToken, Name: "f"}},
		{"/v1/functions/f/invocations", "Bearer guess", httplimit.Account{Name: "f"}},
		{"/v1/functions/f/rollback", "Bearer secret", httplimit.Account{Class: httplimit.ClassAdministration, Name: "f"}},
		{"/fn/shop?a=/", "", httplimit.Account{Name: "shop"}},
		{"/2015-03-31/functions/f/invocations", "AWS4-HMAC-SHA256", httplimit.Account{Class: httplimit.ClassSigned, Name: "f"}},
		{"/metrics?a", "", httplimit.Account{Class: httplimit.ClassMonitoring, Name: "/metrics"}},
	} {
		require.Equal(t, test.expected, shedder.GetAccount(test.path, http.Header{"Authorization": {test.authorization}}.Get), test.path)
	}
}

func TestReadsOfFailedEventsWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := httplimit.ComputeLimits(1<<30, 1024)
		limiter := httplimit.New(limits)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		loads := make(chan struct{}, 100)
		handler := withMemory(failedEventBytes, func(http.ResponseWriter, *http.Request) error {
			loads <- struct{}{}
			<-ctx.Done()
			return nil
		})
		var reservations []*httplimit.Reservation
		for range cap(loads) {
			reservations = append(reservations, limiter.Admit(httplimit.Account{}, nil, 0))
		}
		for _, reservation := range reservations {
			go reservation.Serve(handler, httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		}
		synctest.Wait()
		require.NotEmpty(t, loads)
		require.LessOrEqual(t, int64(len(loads))*failedEventBytes, limits.RequestBytes/2+failedEventBytes)
	})
}
