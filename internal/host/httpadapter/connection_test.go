package httpadapter

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestGoServerReadsItsBodyAfterItHasBegunToRespond(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		_, _ = io.Copy(w, r.Body)
	}))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	event := `"` + strings.Repeat("x", 100_000) + `"`
	result, failure := Server{IsExiting: func() bool { return false }}.handleEvent(conn, nil, []byte(event))
	require.Nil(t, failure)
	require.Equal(t, len(event), len(result))
}

// delayedReader reads only after isReady is closed.
type delayedReader struct {
	io.ReadWriter
	isReady <-chan struct{}
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	<-r.isReady
	return r.ReadWriter.Read(buffer)
}

// The response stays in the server's socket here because the window is small. In a sandbox, a late acknowledgement has that effect.
func TestResponseSurvivesACloseWithUnreadInput(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadBuffer(4096))
	serverConn, err := listener.AcceptTCP()
	require.NoError(t, err)
	require.NoError(t, serverConn.SetWriteBuffer(1<<20))
	const bodyBytes = 200_000
	isClosed := make(chan struct{})
	go func() {
		defer close(isClosed)
		defer serverConn.Close()
		_, _ = serverConn.Read(make([]byte, 1))
		_, _ = io.WriteString(serverConn, "HTTP/1.1 200 OK\r\nContent-Length: 200000\r\n\r\n"+strings.Repeat("x", bodyBytes))
	}()
	result, _ := Server{IsExiting: func() bool { return false }}.handleEvent(delayedReader{conn, isClosed}, nil, []byte("{}"))
	knownfailure.Expect(t, "a server that closes with the request's body unread can lose its response", func(t require.TestingT) {
		require.Equal(t, bodyBytes, len(result))
	})
}
