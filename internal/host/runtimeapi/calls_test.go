package runtimeapi

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestIdleCallConnectionsMakeRoomForNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		runtime := connectClient(t, session.Serve)
		runtime.poll(InvocationNext)
		wait := startInvoke(t.Context(), session, Invocation{
			ID: "a", Timeout: testTimeout, Calls: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		})
		runtime.receive(http.StatusOK)
		sendCall := func(client *runtimeClient) {
			fmt.Fprint(client.conn, "POST /2015-03-31/functions/payment/invocations HTTP/1.1\r\nHost: burst\r\n\r\n")
			client.receive(http.StatusOK)
			synctest.Wait()
		}
		shared, oldest := connectClient(t, session.Serve), connectClient(t, session.Serve)
		sendCall(oldest)
		for range 2 * maxCallerConnections {
			sendCall(shared)
			sendCall(connectClient(t, session.Serve))
		}
		_, err := oldest.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
		runtime.post("/invocation/a/response", "{}", http.StatusAccepted)
		runtime.poll(InvocationNext)
		result, err := wait()
		require.NoError(t, err)
		require.True(t, result.Reusable)
	})
}
