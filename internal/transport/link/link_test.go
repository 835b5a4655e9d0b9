package link

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConnectionsShareOneCapInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, byteCount = 5, 2_500_000 // one second of 100 Mbit/s
		l := New(100e6, nil)
		start := time.Now()
		var transfers sync.WaitGroup
		for range connectionCount {
			inner, remote := net.Pipe()
			for _, end := range []net.Conn{l.WrapConn(inner, nil), remote} {
				transfers.Go(func() {
					_, err := end.Write(make([]byte, byteCount))
					assert.NoError(t, err)
				})
				transfers.Go(func() {
					_, err := io.ReadFull(end, make([]byte, byteCount))
					assert.NoError(t, err)
				})
			}
		}
		transfers.Wait()
		require.InEpsilon(t, 1.0, time.Since(start).Seconds(), 0.02)
		require.EqualValues(t, connectionCount*byteCount, testutil.ToFloat64(l.send.byteCount))
		require.EqualValues(t, connectionCount*byteCount, testutil.ToFloat64(l.receive.byteCount))
	})
}

func TestCloseUnblocksWriteAtClosedGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		gate.SetClosed(true)
		inner, _ := net.Pipe()
		conn := New(0, nil).WrapConn(inner, &gate)
		time.AfterFunc(time.Second, func() { conn.Close() })
		_, err := conn.Write([]byte("data"))
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
