package network

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A sandbox that is thawed after the end of a connection must process it first, however late the relay's goroutine runs again.
func TestEndOfAConnectionIsCountedBeforeItIsSent(t *testing.T) {
	for name, endConnection := range map[string]func(*connection){
		"FIN":   func(c *connection) { _ = copyStream(c.innerRelay, c.outerRelay, func() error { return nil }) },
		"reset": (*connection).abort,
	} {
		address, accepted := startPassiveServer(t)
		connect := func() (client, server *net.TCPConn) {
			client, err := net.DialTCP("tcp4", nil, net.TCPAddrFromAddrPort(address))
			require.NoError(t, err)
			t.Cleanup(func() { client.Close() })
			return client, <-accepted
		}
		inner, _ := connect()
		outer, server := connect()
		require.NoError(t, server.Close())
		var states []uint8
		recordState := func() { states = append(states, readTCPInfo(inner).State) }
		endConnection(&connection{
			inner: inner, outer: outer,
			innerRelay: &relaySocket{TCPConn: inner, onWrite: recordState}, outerRelay: &relaySocket{TCPConn: outer},
		})
		require.Contains(t, states, uint8(unix.BPF_TCP_ESTABLISHED), name)
	}
}
