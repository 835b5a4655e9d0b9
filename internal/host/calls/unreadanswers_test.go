package calls

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/host/connreset"
	"github.com/burst-runtime/burst/internal/knownfailure"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	javaScriptV2Header = "User-Agent: aws-sdk-nodejs/2.1693.0 linux/v22.0.0 promise"
	goV1Header         = "User-Agent: aws-sdk-go/1.55.8 (go1.24; linux; amd64)"
	plainClientHeader  = "User-Agent: Python-urllib/3.11"
)

type watchedListener struct{ net.Listener }

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &connreset.Conn{Conn: conn}, err
}

// socketRun serves a run's calls over TCP, as a sandbox's session does.
type socketRun struct {
	*fakeCluster
	t       *testing.T
	caller  *caller
	address string
}

func runWithSockets(t *testing.T, test func(*socketRun)) {
	for _, callContext := range []*wire.CallContext{nil, {}} {
		f := &fakeCluster{acceptedAt: map[string]time.Time{}, callContext: callContext, startDelay: -calleeTime}
		f.server = &Server{invoker: invoker.New(invoker.Config{Router: f, Ledger: f}), getHandlerTime: f.getHandlerTime, connect: func() {}}
		run := f.startRun(t, 0, nil)
		server := httptest.NewUnstartedServer(run)
		server.Listener = watchedListener{server.Listener}
		server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return connreset.NewContext(ctx, conn.(*connreset.Conn))
		}
		server.Config.SetKeepAlivesEnabled(false)
		server.Start()
		t.Cleanup(server.Close)
		test(&socketRun{f, t, run.(*caller), server.Listener.Addr().String()})
	}
}

// sendUnreadCall returns once the whole answer is in the connection's receive buffer.
func (r *socketRun) sendUnreadCall(header string) net.Conn {
	conn, err := net.Dial("tcp", r.address)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	fmt.Fprintf(conn, "POST /2015-03-31/functions/payment/invocations HTTP/1.1\r\nHost: burst\r\nContent-Length: 11\r\n%s\r\n\r\n%s", header, `{"order":1}`)
	require.NoError(r.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(r.t, err)
	require.NoError(r.t, raw.Read(func(fd uintptr) bool {
		for {
			if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0); err == nil {
				return readyCount > 0
			}
		}
	}))
	return conn
}

func (r *socketRun) readAnswer(conn net.Conn) string {
	defer conn.Close()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(r.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return string(body)
}

func (r *socketRun) completeCall(header string) string { return r.readAnswer(r.sendUnreadCall(header)) }

func (r *socketRun) abandonCall(header string) {
	require.NoError(r.t, r.sendUnreadCall(header).Close())
}

func TestRetryWithoutAnIDGetsTheUnreadAnswer(t *testing.T) {
	const header = javaScriptV2Header
	runWithSockets(t, func(r *socketRun) {
		for index, timeoutCount := range []int{1, 0, 0, 3, 0} {
			for range timeoutCount {
				r.abandonCall(header)
			}
			require.Equal(t, fmt.Sprint(r.getIDPrefix(), "0-", index), r.completeCall(header))
			require.Len(t, r.listAcceptedIDs(), index+1)
		}
	})
}

func TestRetriesOfIdenticalEventsClaimOneUnreadAnswerEach(t *testing.T) {
	const header = javaScriptV2Header + "\r\nX-Amz-Invocation-Type: Event"
	runWithSockets(t, func(r *socketRun) {
		first, second, third := r.sendUnreadCall(header), r.sendUnreadCall(header), r.sendUnreadCall(header)
		require.NoError(t, first.Close())
		require.NoError(t, second.Close())
		r.readAnswer(third)
		for _, expectedCount := range []int{3, 3, 4} {
			r.sendUnreadCall(header)
			require.Len(t, r.listAcceptedIDs(), expectedCount)
		}
	})
}

func (r *socketRun) readOnlyStatus(header string) {
	conn := r.sendUnreadCall(header)
	_, err := io.ReadFull(conn, make([]byte, len("HTTP/1.1 200 OK")))
	require.NoError(r.t, err)
	require.NoError(r.t, conn.Close())
}

func TestCallOfALegacySDKAfterAnAbortRuns(t *testing.T) {
	acceptedCounts := countAcceptedAfterASecondCall(t, javaScriptV2Header, (*socketRun).readOnlyStatus)
	knownfailure.Expect(t, "A legacy SDK's call after an abort is taken for a retry", func(t require.TestingT) {
		require.Equal(t, []int{2, 2}, acceptedCounts)
	})
}

func countAcceptedAfterASecondCall(t *testing.T, header string, sendFirstCall func(*socketRun, string)) (acceptedCounts []int) {
	runWithSockets(t, func(r *socketRun) {
		sendFirstCall(r, header)
		r.completeCall(header)
		acceptedCounts = append(acceptedCounts, len(r.listAcceptedIDs()))
	})
	return acceptedCounts
}

func TestDeliberateIdenticalCallWithoutAnIDRuns(t *testing.T) {
	runWithSockets(t, func(r *socketRun) {
		r.readOnlyStatus(plainClientHeader)
		require.Equal(t, r.getIDPrefix()+"0-1", r.completeCall(plainClientHeader))
	})
	runWithSockets(t, func(r *socketRun) {
		r.abandonCall(goV1Header)
		require.Equal(t, r.getIDPrefix()+"0-0", r.completeCall(goV1Header))
		require.Equal(t, r.getIDPrefix()+"0-1", r.completeCall(goV1Header))
	})
}

func TestRetryOfAPlainClientGetsTheUnreadAnswer(t *testing.T) {
	acceptedCounts := countAcceptedAfterASecondCall(t, plainClientHeader, (*socketRun).abandonCall)
	knownfailure.Expect(t, "The retry of a client without an invocation ID can run the callee again", func(t require.TestingT) {
		require.Equal(t, []int{1, 1}, acceptedCounts)
	})
}

func TestConnectionsThatStayOpenHoldBoundedDescriptors(t *testing.T) {
	runWithSockets(t, func(r *socketRun) {
		const callCount = maxWatcherCount + 10
		for range callCount {
			r.sendUnreadCall(javaScriptV2Header)
		}
		require.Len(t, r.listAcceptedIDs(), callCount)
		r.caller.watchers.mu.Lock()
		watchers := r.caller.watchers.watchers
		r.caller.watchers.mu.Unlock()
		require.Len(t, watchers, maxWatcherCount)
		r.caller.Close()
		for _, watcher := range watchers {
			_, isFinal := watcher.PollReset()
			require.True(t, isFinal)
		}
	})
}
