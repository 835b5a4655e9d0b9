package runtimeapi

import (
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientMayLeaveTheEventUnreadAndAnswerOnAnotherConnection(t *testing.T) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	defer listener.Close()
	first, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	defer first.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	session := newSession(t)
	session.Resume(Poll{Endpoint: InvocationNext, Conn: accepted})

	wait := startInvoke(t.Context(), session, Invocation{ID: "id", Event: []byte("event"), Timeout: testTimeout})
	_, err = first.Read(make([]byte, 1))
	require.NoError(t, err)
	second := connectClient(t, session.Serve)
	second.post("/invocation/id/response", "answer", http.StatusAccepted)
	second.poll(InvocationNext)
	result, err := wait()
	require.NoError(t, err)
	require.True(t, result.Reusable)
}
