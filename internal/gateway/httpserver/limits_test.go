package httpserver

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

var smallLimits = httplimit.Limits{RequestBytes: 4 << 20, BufferBytes: 4 << 20, StalledBytes: 1 << 20, ConnectionCount: 64}

func allowManyStreams(server *http.Server) { server.HTTP2.MaxConcurrentStreams = 100_000 }

// requireServed sends a request on a new connection.
func requireServed(t *testing.T, server *httptest.Server, header http.Header) {
	response, _, err := send(t.Context(), newClient(server, 1<<20), "GET", server.URL+"/other", header, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
}

// waitForPing returns once the server has handled every earlier frame.
func (c rawClient) waitForPing(t *testing.T) {
	require.NoError(t, c.WritePing(false, [8]byte{}))
	for {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		if _, isPing := frame.(*http2.PingFrame); isPing {
			return
		}
	}
}

func dialHTTP1(t *testing.T, server *httptest.Server, text string) net.Conn {
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, _ = io.WriteString(socket, text) // The server may have closed the connection.
	return socket
}

// countClosed returns a counter of the sockets that the server has closed.
func countClosed(sockets []net.Conn) *atomic.Int64 {
	closedCount := new(atomic.Int64)
	for _, socket := range sockets {
		go func() {
			_, _ = io.Copy(io.Discard, socket)
			closedCount.Add(1)
		}()
	}
	return closedCount
}

func TestRequestsWithoutATokenLeaveRoomForOthers(t *testing.T) {
	manyFields := slices.Repeat([]string{"x", "1"}, 1000)
	for name, test := range map[string]struct {
		getFields   func(index int) []string
		otherHeader http.Header
	}{
		"one account":   {func(int) []string { return []string{"x-account", "greedy"} }, http.Header{"X-Account": {"other"}}},
		"many accounts": {func(index int) []string { return []string{"x-account", fmt.Sprint(index)} }, http.Header{"Authorization": {"token"}}},
		"many fields":   {func(int) []string { return manyFields }, http.Header{"X-Account": {"other"}}},
	} {
		t.Run(name, func(t *testing.T) {
			server := startLimitedServer(t, false, smallLimits, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/other" {
					waitForCancellation(w, r)
				}
			}, allowManyStreams)
			client := dialRaw(t, server)
			streamCount := int(smallLimits.RequestBytes) / (16<<10 + 40*len(test.getFields(0)))
			for index := range streamCount {
				client.sendHeaders(uint32(2*index+1), true, test.getFields(index)...)
			}
			require.Equal(t, "503", client.readVerdict())
			client.waitForPing(t)
			requireServed(t, server, test.otherHeader)
		})
	}
}

func TestRequestsThatWaitForTheirClientAreAbortedAndThoseWithATokenLast(t *testing.T) {
	for name, wait := range map[string]func(http.ResponseWriter, *http.Request) error{
		"body":     func(_ http.ResponseWriter, r *http.Request) error { _, err := io.ReadAll(r.Body); return err },
		"response": func(w http.ResponseWriter, _ *http.Request) error { _, err := w.Write([]byte("x")); return err },
	} {
		t.Run(name, func(t *testing.T) {
			const streamCount = 60 // within an account's share, and above the limit of stalled requests
			tokens := make(chan string, streamCount)
			server := startLimitedServer(t, false, smallLimits, func(w http.ResponseWriter, r *http.Request) {
				if os.IsTimeout(wait(w, r)) {
					tokens <- r.Header.Get("Authorization")
				}
			}, allowManyStreams, func(server *http.Server) { server.ReadTimeout = time.Hour })
			client := dialRaw(t, server)
			require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
			client.sendHeaders(1, false, "authorization", "token")
			for index := 1; index < streamCount; index++ {
				client.sendHeaders(uint32(2*index+1), false)
			}
			for range streamCount / 4 {
				select {
				case token := <-tokens:
					require.Empty(t, token)
				case <-time.After(time.Minute):
					require.FailNow(t, "no request was aborted")
				}
			}
		})
	}
}

func TestSlowReaderOfALargeResponseStaysWhileItsMemoryIsNotNeeded(t *testing.T) {
	limits := httplimit.ComputeLimits(64<<30, 1<<20)
	server := startLimitedServer(t, false, limits, func(w http.ResponseWriter, r *http.Request) {
		httplimit.Charge(r.Context(), 2*limits.StalledBytes)
		_, _ = w.Write(make([]byte, 1<<20))
	})
	response, err := newClient(server, 5000).Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	time.Sleep(time.Second) // several times what makes a request stalled
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Len(t, body, 1<<20)
}

func TestIdleConnectionsMakeRoomAndBusyOnesStay(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	server := startLimitedServer(t, false, smallLimits, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/busy" {
			close(started)
			<-release
		}
	})
	busy := dialHTTP1(t, server, "GET /busy HTTP/1.0\r\n\r\n")
	<-started
	var sockets []net.Conn
	for range 2 * smallLimits.ConnectionCount {
		sockets = append(sockets, dialHTTP1(t, server, ""))
	}
	closedCount := countClosed(sockets)
	requireServed(t, server, nil)
	close(release)
	require.Eventually(t, func() bool { return closedCount.Load() >= int64(smallLimits.ConnectionCount) }, 30*time.Second, time.Millisecond)
	response, err := io.ReadAll(busy)
	require.NoError(t, err)
	require.Contains(t, string(response), "200 OK")
}

func TestConnectionsWithLargeBuffersAreClosed(t *testing.T) {
	const connectionCount = 40
	for name, dial := range map[string]func(*testing.T, *httptest.Server) net.Conn{
		"incomplete HTTP/1 header": func(t *testing.T, server *httptest.Server) net.Conn {
			return dialHTTP1(t, server, "GET / HTTP/1.1\r\n"+strings.Repeat("a:\n", 20_000))
		},
		"incomplete HTTP/2 header": func(t *testing.T, server *httptest.Server) net.Conn {
			client := dialRaw(t, server)
			_ = client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			return client.socket
		},
		"unread body": func(t *testing.T, server *httptest.Server) net.Conn {
			client := dialRaw(t, server)
			client.sendHeaders(1, false)
			for range 32 {
				_ = client.WriteData(1, false, make([]byte, frameBytes))
			}
			return client.socket
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := startLimitedServer(t, false, httplimit.Limits{RequestBytes: 1 << 30, BufferBytes: 4 << 20, StalledBytes: 1 << 30, ConnectionCount: 1000}, waitForCancellation)
			var sockets []net.Conn
			for range connectionCount {
				sockets = append(sockets, dial(t, server))
			}
			closedCount := countClosed(sockets)
			require.Eventually(t, func() bool { return closedCount.Load() >= connectionCount/2 }, 30*time.Second, time.Millisecond)
		})
	}
}
