package runtimeapi

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectSocketClient(t *testing.T, attach func(net.Conn)) *runtimeClient {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var ends [2]net.Conn
	for index, descriptor := range pair {
		file := os.NewFile(uintptr(descriptor), "socket")
		ends[index], err = net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	t.Cleanup(func() { ends[0].Close() })
	attach(ends[1])
	return &runtimeClient{t: t, conn: ends[0], reader: bufio.NewReader(ends[0])}
}

// A client that has handled the event without posting a result sends the same bytes.
func TestEventIsRepeatedOnceForAnAbandonedPoll(t *testing.T) {
	session := newSession(t)
	first := connectSocketClient(t, func(conn net.Conn) { session.Resume(Poll{Endpoint: InvocationNext, Conn: conn}) })
	wait := startInvoke(t.Context(), session, Invocation{ID: "id", Event: []byte("event"), Timeout: testTimeout})
	expectedHeader, _ := first.receive(http.StatusOK)
	second := connectSocketClient(t, session.Serve)
	second.poll(InvocationNext)
	second.receive(http.StatusForbidden)

	require.NoError(t, first.conn.Close())
	second.poll(InvocationNext)
	header, event := second.receive(http.StatusOK)
	require.Equal(t, expectedHeader, header)
	require.Equal(t, "event", event)

	require.NoError(t, second.conn.Close())
	third := connectSocketClient(t, session.Serve)
	third.poll(InvocationNext)
	third.receive(http.StatusForbidden)
	third.post("/invocation/id/response", "answer", http.StatusAccepted)
	third.poll(InvocationNext)
	result, err := wait()
	require.NoError(t, err)
	require.Equal(t, "answer", string(result.Body))
}

func TestResultDoesNotWaitForALatePoll(t *testing.T) {
	for _, pollsInTime := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			_, client, wait := startRun(t, Invocation{MayReturnEarly: true})
			startedAt := time.Now()
			client.post("/invocation/id/response", "answer", http.StatusAccepted)
			result, err := wait()
			require.NoError(t, err)
			require.Equal(t, "answer", string(result.Body))
			require.Equal(t, pollWait, time.Since(startedAt))
			time.Sleep(testTimeout / 2)
			require.Empty(t, result.BecameIdle)
			if pollsInTime {
				client.poll(InvocationNext)
			}
			require.Equal(t, pollsInTime, <-result.BecameIdle)
		})
	}
}
