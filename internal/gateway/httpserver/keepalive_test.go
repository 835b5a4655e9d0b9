package httpserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

func TestHTTP1ConnectionClosesOnlyAfterAFailedRead(t *testing.T) {
	for name, writeResponse := range map[string]func(http.ResponseWriter){
		"status":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
		"body":    func(w http.ResponseWriter) { _, _ = io.WriteString(w, "body") },
		"flush":   func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
		"nothing": func(http.ResponseWriter) {},
	} {
		t.Run(name, func(t *testing.T) {
			isReadyForBody := make(chan struct{}, 1)
			server := startServer(t, false, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/aborted" {
					assert.NoError(t, http.NewResponseController(w).SetReadDeadline(time.Unix(1, 0)))
					_, err := io.ReadAll(r.Body)
					assert.Error(t, err)
				}
				isReadyForBody <- struct{}{}
				problem.DiscardBody(w, r)
				writeResponse(w)
			})
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			reader := bufio.NewReader(conn)
			for _, path := range []string{"/complete", "/aborted"} {
				_, err = io.WriteString(conn, "POST "+path+" HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n\r\n")
				require.NoError(t, err)
				<-isReadyForBody
				_, err = io.WriteString(conn, "{}")
				require.NoError(t, err)
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, path == "/aborted", response.Close, path)
			}
		})
	}
}
