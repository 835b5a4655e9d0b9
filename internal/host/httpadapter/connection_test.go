package httpadapter

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
