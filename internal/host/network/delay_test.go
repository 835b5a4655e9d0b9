package network

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// pausedRelay is a connection whose relay forwards nothing until resume.
type pausedRelay struct {
	network *Network
	client  int // the sandbox's socket
	server  *net.TCPConn
	resume  func()
}

func openPausedRelay(t *testing.T) *pausedRelay {
	accepted := make(chan *net.TCPConn, 1)
	address := startServer(t, func(conn *net.TCPConn) { accepted <- conn; <-t.Context().Done() })
	private := openNetwork(t, openPool(t), address.String())
	client, err := private.OpenSocket(unix.AF_INET, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // a bare errno
		err = unix.Connect(client, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	require.NoError(t, err)
	relay := &pausedRelay{network: private, client: client, server: <-accepted}
	require.Eventually(t, func() bool {
		private.forwarder.mu.Lock()
		defer private.forwarder.mu.Unlock()
		for c := range private.forwarder.connections {
			if c.delays.mu.Lock(); len(c.delays.waitingSince) == 2 {
				relay.resume = c.delays.mu.Unlock
				return true
			}
			c.delays.mu.Unlock()
		}
		return false
	}, time.Minute, time.Millisecond)
	return relay
}

func TestConnectionThatIsAbandonedWhileTheRelayDelaysItIsReported(t *testing.T) {
	type step func(*pausedRelay) error
	var (
		request step = func(r *pausedRelay) error { _, err := unix.Write(r.client, []byte("request")); return err }
		reply   step = func(r *pausedRelay) error { _, err := r.server.Write([]byte("reply")); return err }
		wait    step = func(*pausedRelay) error { time.Sleep(3 * minRelayDelay); return nil }
		resume  step = func(r *pausedRelay) error { r.resume(); return nil }
		giveUp  step = func(r *pausedRelay) error { return unix.Close(r.client) }
		arrive  step = func(r *pausedRelay) error {
			for pollDescriptor(r.client) == 0 {
				time.Sleep(time.Millisecond)
			}
			return nil
		}
		read      step = func(r *pausedRelay) error { _, err := unix.Read(r.client, make([]byte, 16)); return err }
		readToEnd step = func(r *pausedRelay) error { _, _ = io.Copy(io.Discard, r.server); return nil } // a reset ends it too
	)
	for name, test := range map[string]struct {
		steps      []step
		isReported bool
	}{
		"request":                         {[]step{request, wait, giveUp, resume}, true},
		"reply":                           {[]step{reply, wait, giveUp, resume}, true},
		"reply that arrives too late":     {[]step{reply, wait, resume, arrive, giveUp}, true},
		"connection that has ended since": {[]step{reply, wait, resume, arrive, giveUp, readToEnd}, true},
		"reply that is read":              {[]step{reply, wait, resume, arrive, read, giveUp, readToEnd}, false},
		"silent server":                   {[]step{wait, giveUp, wait, resume, readToEnd}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startedAt, relay := time.Now(), openPausedRelay(t)
			for _, run := range test.steps {
				require.NoError(t, run(relay))
			}
			hasAbandoned := func() bool { return relay.network.HasAbandonedDelayedBytes(startedAt) }
			if test.isReported {
				require.Eventually(t, hasAbandoned, time.Minute, time.Millisecond) // the kernel may defer a packet
			}
			require.Equal(t, test.isReported, hasAbandoned())
			require.False(t, relay.network.HasAbandonedDelayedBytes(time.Now().Add(time.Minute)))
		})
	}
}
