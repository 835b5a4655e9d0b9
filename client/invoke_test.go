package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/clock"
)

// slowGateway sends a result of resultBytes, one byte a second. Its first response stalls after one byte.
type slowGateway struct{ requestCount int }

const resultBytes = 100

func (g *slowGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	g.requestCount++
	interval := time.Second
	if g.requestCount == 1 {
		interval = time.Hour
	}
	body, writer := io.Pipe()
	go func() {
		defer func() { writer.CloseWithError(request.Context().Err()) }()
		for range resultBytes {
			if _, err := writer.Write([]byte("x")); err != nil || !clock.Sleep(request.Context(), interval) {
				return
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: newAcknowledgement(request), Body: body, Request: request}, nil
}

func TestInvokeRepeatsAStalledResultButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &slowGateway{}
		c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: gateway}})
		require.NoError(t, err)
		invocation, err := c.Invoke(t.Context(), client.Request{Function: "f"})
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("x", resultBytes), string(invocation.Body))
		require.Equal(t, 2, gateway.requestCount)
	})
}
