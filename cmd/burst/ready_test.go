package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// readinessTransport answers with statusCode until outageEnd, or fails if that is zero. The function is ready from then on.
type readinessTransport struct {
	outageEnd  time.Time
	statusCode int
}

func (r readinessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	var body any = api.Readiness{Ready: true}
	if time.Now().Before(r.outageEnd) {
		if r.statusCode == 0 {
			return nil, syscall.ECONNREFUSED
		}
		recorder.WriteHeader(r.statusCode)
		body = api.Problem{Status: r.statusCode}
	}
	err := json.NewEncoder(recorder).Encode(body)
	response := recorder.Result()
	response.Request = request
	return response, err
}

func TestReadyWaitsThroughAnOutageAndStopsAtARejection(t *testing.T) {
	const outage = time.Minute
	for name, test := range map[string]struct {
		statusCode int
		timeout    time.Duration
		isReady    bool
	}{
		"unreachable gateway": {0, 2 * outage, true},
		"unavailable catalog": {http.StatusServiceUnavailable, 2 * outage, true},
		"timeout":             {0, outage / 2, false},
		"unknown function":    {http.StatusNotFound, 2 * outage, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := readinessTransport{time.Now().Add(outage), test.statusCode}
				c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				readiness, err := waitUntilReady(t.Context(), c, "function", 1, test.timeout)
				require.Equal(t, test.isReady, readiness.Ready)
				require.Equal(t, test.isReady, err == nil, err)
			})
		})
	}
}
