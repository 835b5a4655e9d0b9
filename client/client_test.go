package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// newClient returns a client for a gateway that drops every connection and one that calls handle.
func newClient(t *testing.T, handle http.HandlerFunc) *client.Client {
	var endpoints []string
	for _, handle := range []http.HandlerFunc{func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, handle} {
		server := httptest.NewServer(handle)
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	c, err := client.New(client.Config{Endpoints: endpoints, HTTPClient: http.DefaultClient})
	require.NoError(t, err)
	return c
}

func TestConcurrentCallsEachReachTheLiveGateway(t *testing.T) {
	c := newClient(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"shard_count": 12}`)) })
	var calls sync.WaitGroup
	for range 64 {
		calls.Go(func() {
			status, err := c.GetStatus(t.Context())
			assert.NoError(t, err)
			assert.Equal(t, 12, status.ShardCount)
		})
	}
	calls.Wait()
}

func TestInvokeRetriesUnderOneID(t *testing.T) {
	statuses := []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusAccepted, http.StatusOK}
	ids := make(chan string, len(statuses))
	c := newClient(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.HeaderInvocationID, r.Header.Get(api.HeaderIdempotencyKey))
		w.Header().Set(api.HeaderVersion, "v1")
		w.WriteHeader(statuses[len(ids)])
		ids <- r.Header.Get(api.HeaderIdempotencyKey)
	})
	invocation, err := c.Invoke(t.Context(), client.Request{Function: "f"})
	require.NoError(t, err)
	require.True(t, invocation.Completed)
	require.Len(t, ids, len(statuses))
	firstID := <-ids
	require.NotEmpty(t, firstID)
	for range len(ids) {
		require.Equal(t, firstID, <-ids)
	}
}
