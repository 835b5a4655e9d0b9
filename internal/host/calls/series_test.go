package calls

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

func TestTriesOfOneCallKeepItsIndex(t *testing.T) {
	run := newSeries()
	begin := func(callID string, expectedIndex int) *try {
		try, _ := run.beginTry(t.Context(), callID, false, nil)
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

// The host has not noticed that the first try's client is gone, so the retry looks like a parallel call.
func TestRetryThatOverlapsAnUnreadAnswerIsNotRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, client.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	synctest.Test(t, func(t *testing.T) {
		run := newSeries()
		first, _ := run.beginTry(t.Context(), "a", false, receipt.New(server))
		time.AfterFunc(time.Second, first.markAnswered)
		retry, isParallel := run.beginTry(t.Context(), "b", false, nil)
		require.False(t, isParallel)
		require.Zero(t, retry.index)
	})
}
