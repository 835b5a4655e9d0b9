package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/transport"
)

func TestOneWayIsolationLeavesTheOtherDirectionOpen(t *testing.T) {
	first, _ := startServer(t, "first")
	second, _ := startServer(t, "second")
	requireOpen := func(caller, server *transport.Endpoint) {
		_, err := getName(t.Context(), caller, server.Address(), grpc.WaitForReady(true))
		require.NoError(t, err)
	}
	for _, setIsolated := range []func(bool){
		first.SetOutgoingIsolated,
		func(isolated bool) { require.NoError(t, second.SetIncomingIsolated(isolated)) },
	} {
		setIsolated(false)
		requireOpen(first, second)
		setIsolated(true)
		probeCtx, cancelProbe := context.WithTimeout(t.Context(), 100*time.Millisecond)
		require.Error(t, first.ProbeConnection(probeCtx, second.Address()))
		cancelProbe()
		callCtx, cancelCall := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := getName(callCtx, first, second.Address())
		cancelCall()
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		requireOpen(second, first)

		setIsolated(false)
		requireOpen(first, second)
		require.NoError(t, first.ProbeConnection(t.Context(), second.Address()))
	}
}
