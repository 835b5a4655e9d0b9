package runtimeapi

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

const callRequest = "POST /2015-03-31/functions/payment/invocations HTTP/1.1\r\nHost: burst\r\n\r\n"

func TestCallConnectionNeverReturnsToAClientsPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		runtime := connectClient(t, session.Serve)
		runtime.poll(InvocationNext)
		wait := startInvoke(t.Context(), session, Invocation{
			ID: "a", Timeout: testTimeout, Calls: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		})
		runtime.receive(http.StatusOK)
		for range 2 * maxCallerConnections {
			client := connectClient(t, session.Serve)
			fmt.Fprint(client.conn, callRequest)
			reply, err := io.ReadAll(client.reader)
			require.NoError(t, err)
			require.Contains(t, string(reply), "HTTP/1.1 200 OK\r\n")
			require.Contains(t, string(reply), "\r\nConnection: close\r\n")
			synctest.Wait()
		}
		runtime.post("/invocation/a/response", "{}", http.StatusAccepted)
		runtime.poll(InvocationNext)
		result, err := wait()
		require.NoError(t, err)
		require.True(t, result.Reusable)
	})
}

func TestEventIsNotRepeatedAfterItsHandlerHasRun(t *testing.T) {
	for request, expectedStatus := range map[string]int{
		callRequest: http.StatusOK,
		"POST " + pathPrefix + "/invocation/other/response HTTP/1.1\r\n\r\n": http.StatusBadRequest,
		"POST /response HTTP/1.1\r\n\r\n":                                    http.StatusNotFound,
	} {
		session := newSession(t)
		first := connectSocketClient(t, session.Serve)
		first.poll(InvocationNext)
		startInvoke(t.Context(), session, Invocation{
			ID: "id", Timeout: testTimeout, Calls: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		})
		first.receive(http.StatusOK)
		handler := connectSocketClient(t, session.Serve)
		fmt.Fprint(handler.conn, request)
		handler.receive(expectedStatus)
		require.NoError(t, first.conn.Close())

		second := connectSocketClient(t, session.Serve)
		second.poll(InvocationNext)
		second.receive(http.StatusForbidden)
	}
}
