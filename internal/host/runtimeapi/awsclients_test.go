package runtimeapi

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestIDCanStandInAURLUnescaped(t *testing.T) {
	for _, test := range []struct {
		id, expectedID, resultPath string
		escapesID                  bool
	}{
		{`CORP\ada|1`, "CORP%5Cada%7C1", "/invocation/CORP%5Cada%7C1/response", true},
		{"a/../b:c@d", "a/../b:c@d", "/invocation/a/../b:c@d/response", true},
		{`CORP\ada|1`, `CORP\ada|1`, "/invocation/CORP/ada%7C1/response", false},
		{"a/../b", "a/../b", "/invocation/b/response", false},
		{`a\b/../c`, `a\b/../c`, "/invocation/c/error", false},
		{"../init", "../init", "/init/error", false},
	} {
		session := newSession(t)
		client := connectClient(t, session.Serve)
		client.poll(InvocationNext)
		wait := startInvoke(t.Context(), session, Invocation{ID: test.id, EscapesID: test.escapesID, Timeout: testTimeout})
		header, _ := client.receive(http.StatusOK)
		require.Equal(t, test.expectedID, header.Get("Lambda-Runtime-Aws-Request-Id"))
		client.post("/invocation/other/response", "stale", http.StatusBadRequest)
		client.post(test.resultPath, "answer", http.StatusAccepted)
		client.poll(InvocationNext)
		result, err := wait()
		require.NoError(t, err)
		require.Equal(t, "answer", string(result.Body))
	}
}

func TestEmptyEventArrivesAsAnEmptyObject(t *testing.T) {
	session := newSession(t)
	client := connectClient(t, session.Serve)
	client.poll(InvocationNext)
	startInvoke(t.Context(), session, Invocation{ID: "id", Timeout: testTimeout})
	_, event := client.receive(http.StatusOK)
	require.Equal(t, "{}", event)
}

func TestOnlyAFailedRestorePollIsThePlatformsStartError(t *testing.T) {
	for errorType, isPollTimeout := range map[string]bool{errorTypeBeforeSnapshot: true, "Runtime.ImportModuleError": false} {
		session, hasCalledHandler := newSession(t), false
		session.HandleRestorePollTimeout(func() { hasCalledHandler = true })
		client := connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) })
		client.receive(http.StatusOK)
		_, err := client.conn.Write([]byte("POST " + pathPrefix + "/init/error HTTP/1.1\r\n" + errorTypeHeader + ": " + errorType + "\r\n\r\n"))
		require.NoError(t, err)
		result, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: testTimeout})
		require.Equal(t, isPollTimeout, hasCalledHandler)
		if isPollTimeout {
			require.ErrorIs(t, err, ErrRestorePollTimeout)
		} else {
			require.Equal(t, errorType, result.FunctionError)
		}
	}
}
