package calls

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestTriesOfOneCallKeepItsIndex(t *testing.T) {
	run := newSeries()
	begin := func(callID string, expectedIndex int) *try {
		try, _ := run.beginTry(t.Context(), callRequest{callID: callID}, false, nil)
		require.Equal(t, expectedIndex, try.index, callID)
		return try
	}
	first, second := begin("a", 0), begin("a", 0)
	first.end(false)
	second.markAnswered()
	begin("b", 1).end(false)
	second.end(false)
	begin("a", 0).end(false)

	aborted := begin("c", 1)
	aborted.markAnswered()
	aborted.end(true)
	begin("d", 1)
}

func connectSockets(t *testing.T) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

// closeAndWait returns once server has got the FIN of client.
func closeAndWait(t *testing.T, client, server net.Conn) {
	require.NoError(t, client.Close())
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// newReceipt returns the receipt of a request, and a function that closes its client's connection.
func newReceipt(t *testing.T) (_ *receipt.Answer, closeClient func()) {
	client, server := connectSockets(t)
	return receipt.NewAnswer(server, nil), func() { closeAndWait(t, client, server) }
}

func newClosedReceipt(t *testing.T) *receipt.Answer {
	closed, closeClient := newReceipt(t)
	closeClient()
	return closed
}

// The handler's timeout expires with the answer in its socket, and it releases the seat.
func TestRerunWithholdsAnAnswerThatTheFirstRunHasNotRead(t *testing.T) {
	answerReceipt, closeClient := newReceipt(t)
	runWithCallContext(t, &wire.CallContext{}, func(t *testing.T, f *fakeCluster) {
		f.server.getClusterVersion = func() uint32 { return clusterversion.V8 }
		first := f.startRun(t, 0, nil)
		require.NotEmpty(t, invoke(receipt.NewContext(t.Context(), answerReceipt), first))
		closeClient()
		require.NoError(t, first.BeforeNetworkWrite(releaseWrite))

		run := f.startRun(t, 0, nil)
		ctx, cancel := context.WithTimeout(t.Context(), calleeTime)
		defer cancel()
		invoke(ctx, run)
		require.Error(t, ctx.Err(), "the answer has come before the timeout")
		require.NoError(t, run.BeforeNetworkWrite(releaseWrite))
		require.Nil(t, run.Restart())
		require.Nil(t, finishRun(t, run, nil))
	})
}

// A paused host finds several tries of a handler's retry loop in its backlog, and serves them in any order.
func TestClosedRequestThatItsRetryHasOvertakenStartsNoCall(t *testing.T) {
	closedCtx := receipt.NewContext(context.Background(), newClosedReceipt(t))
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		id := invoke(t.Context(), run)
		invoke(closedCtx, run)
		require.Equal(t, []string{id}, f.listAcceptedIDs())
	})
}

func TestRunWhoseClientHasClosedJustBeforeTheAnswerMaySendARetry(t *testing.T) {
	closedCtx := receipt.NewContext(context.Background(), newClosedReceipt(t))
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		run := f.startRun(t, 0, nil)
		invoke(closedCtx, run)
		require.True(t, run.MaySendRetry())
	})
}

// The host has not noticed that the first try's client is gone, so the retry looks like a parallel call.
func TestRetryThatOverlapsAnUnreadAnswerIsNotRefused(t *testing.T) {
	closedReceipt := newClosedReceipt(t)
	synctest.Test(t, func(t *testing.T) {
		run := newSeries()
		first, _ := run.beginTry(t.Context(), callRequest{callID: "a"}, false, closedReceipt)
		time.AfterFunc(time.Second, first.markAnswered)
		retry, err := run.beginTry(t.Context(), callRequest{callID: "b"}, false, nil)
		require.NoError(t, err)
		require.Zero(t, retry.index)
	})
}
