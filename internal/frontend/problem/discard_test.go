package problem

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResponseDoesNotWaitForABodyThatCannotBeDiscarded(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		aborted := r.WithContext(r.Context())
		aborted.Body = io.NopCloser(iotest.ErrReader(io.ErrClosedPipe))
		DiscardBody(w, aborted)
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // Only the rest of the body could end a wait for it.
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: 1000\r\n\r\nfirst part")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
