package httpadapter

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

func TestServerThatShutsDownByItselfHasNotRunAnUnreadRequest(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.AcceptTCP(); err == nil {
			raw, _ := conn.SyscallConn() // fails only for a nil connection
			_ = raw.Read(func(fd uintptr) bool {
				_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
				return !errors.Is(err, unix.EAGAIN)
			})
			conn.Close()
		}
	}()
	session := runtimeapi.NewSession()
	defer session.Fail(errors.New("the test has ended"))
	go Server{
		Connect:      func() (ServerConn, error) { return net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)) },
		IsExiting:    func() bool { return false },
		WatchBacklog: func() func() bool { return func() bool { return false } },
	}.Run(session)
	result, err := session.Invoke(t.Context(), runtimeapi.Invocation{ID: "id", Timeout: time.Minute})
	require.NoError(t, err)
	require.Equal(t, errorTypeExchange, result.FunctionError)
	knownfailure.Expect(t, "a server that shuts down by itself can fail a request that it has not read", func(t require.TestingT) {
		require.True(t, result.FailedBeforeHandler)
	})
}
