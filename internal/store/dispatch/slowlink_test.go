//go:build slow

package dispatch_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/transport"
)

// startSlowProxy returns an address that forwards bytesPerSecond to the host, over all connections together.
func (f *fixture) startSlowProxy(bytesPerSecond int) string {
	const blockBytes = 32 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { _ = listener.Close() })
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), blockBytes)
	forward := func(source net.Conn) {
		defer source.Close()
		target, err := net.Dial("tcp", f.client.Address())
		if err != nil {
			return
		}
		defer target.Close()
		go func() { _, _ = io.Copy(source, target) }()
		for block := make([]byte, blockBytes); err == nil; {
			var count int
			if count, err = source.Read(block); err == nil && limiter.WaitN(f.tb.Context(), count) == nil {
				_, err = target.Write(block[:count])
			}
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forward(source)
		}
	}()
	return listener.Addr().String()
}

// checkRerunsOverSlowLink moves running invocations to an epoch whose host is behind a slow link.
func checkRerunsOverSlowLink(t *testing.T, count, eventBytes, bytesPerSecond int) {
	f, event := startFixture(t, 0, 0), bytes.Repeat([]byte("e"), eventBytes)
	for index := range count {
		require.Eventually(t, func() bool { return f.submit(fmt.Sprint(index), event, false).Status == statusAccepted }, waitTimeout, pollInterval)
	}
	require.Eventually(t, func() bool { return f.runCount.Load() == int64(count) }, waitTimeout, pollInterval)
	f.hostAddress, f.schedulers = f.startSlowProxy(bytesPerSecond), nil
	f.startEpoch()
	require.Eventually(t, func() bool { return f.runCount.Load() == int64(2*count) }, 2*waitTimeout, pollInterval)
}

// It is not parallel, because it lowers the limit of all streams.
func TestRerunsWithMoreEventsThanAStreamHoldsAllStart(t *testing.T) {
	options := transport.RunStreamOptions
	t.Cleanup(func() { transport.RunStreamOptions = options })
	transport.RunStreamOptions.MaxPendingBytes = 24 << 20
	checkRerunsOverSlowLink(t, 24, 6<<20, 20<<20)
}

func TestEventCrossesALinkOnWhichItTakesLongerThanTheTimeout(t *testing.T) {
	t.Parallel()
	checkRerunsOverSlowLink(t, 1, 6<<20, 450<<10)
}
