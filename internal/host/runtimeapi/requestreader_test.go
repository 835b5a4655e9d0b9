package runtimeapi

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSessionReadsOneLargeRequestAtATime(t *testing.T) {
	const requestLine = "POST " + pathPrefix + "/invocation/other/response HTTP/1.1\r\n"
	filler := strings.Repeat("x", 1<<19)
	for name, start := range map[string]string{
		"body":    requestLine + "Content-Length: 6000000\r\n\r\n" + filler,
		"chunked": requestLine + "Transfer-Encoding: chunked\r\n\r\n500000\r\n" + filler,
		"header":  requestLine + "Filler: " + filler,
	} {
		t.Run(name, func(t *testing.T) {
			session, client, wait := startRun(t, Invocation{})
			first, second := connectClient(t, session.Serve), connectClient(t, session.Serve)
			_, err := fmt.Fprint(first.conn, start)
			require.NoError(t, err)
			require.NoError(t, second.conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			readBytes, err := fmt.Fprint(second.conn, start)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.LessOrEqual(t, readBytes, 8*maxSmallRequestBytes)
			client.post("/invocation/other/response", "small", http.StatusBadRequest)

			require.NoError(t, first.conn.Close())
			require.NoError(t, second.conn.Close())
			client.post("/invocation/id/response", filler, http.StatusAccepted)
			client.poll(InvocationNext)
			result, err := wait()
			require.NoError(t, err)
			require.Len(t, result.Body, len(filler))
		})
	}
}
