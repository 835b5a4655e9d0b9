package runtimeapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const callRequest = "POST /2015-03-31/functions/payment/invocations HTTP/1.1\r\nHost: burst\r\n\r\n"

func TestCallConnectionCarriesTheRuntimeAPIAndFewStayIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		runtime := connectClient(t, session.Serve)
		runtime.poll(InvocationNext)
		wait := startInvoke(t.Context(), session, Invocation{
			ID: "a", Timeout: testTimeout, Calls: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		})
		runtime.receive(http.StatusOK)
		for index := range 2 * maxCallerConnections {
			client := connectClient(t, session.Serve)
			fmt.Fprint(client.conn, callRequest)
			response, err := http.ReadResponse(client.reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Equal(t, index+1 >= maxKeptConnections, response.Close)
			if synctest.Wait(); index == 0 {
				runtime = client
			}
		}
		runtime.post("/invocation/a/response", "{}", http.StatusAccepted)
		runtime.poll(InvocationNext)
		result, err := wait()
		require.NoError(t, err)
		require.True(t, result.Reusable)
	})
}

// The handler is still running when the client, which has the whole response, sends its next request.
func TestRequestThatFollowsACallAtOnceIsComplete(t *testing.T) {
	session := newSession(t)
	client := connectSocketClient(t, session.Serve)
	client.poll(InvocationNext)
	wait := startInvoke(t.Context(), session, Invocation{ID: "a", Timeout: time.Minute, Calls: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body)
		_ = http.NewResponseController(w).Flush()
		time.Sleep(time.Duration(len(body)%2) * time.Millisecond)
	})})
	client.receive(http.StatusOK)
	for index := range 100 {
		expected := strings.Repeat("x", index*index*7)
		fmt.Fprintf(client.conn, "%s03-31/functions/f/invocations HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", callPrefix, len(expected), expected)
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, expected, string(actual))
	}
	client.post("/invocation/a/response", "{}", http.StatusAccepted)
	client.poll(InvocationNext)
	result, err := wait()
	require.NoError(t, err)
	require.Equal(t, "{}", string(result.Body))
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
