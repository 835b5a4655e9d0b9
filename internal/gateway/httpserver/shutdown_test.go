package httpserver

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

func TestShutdownAnswersOpenRequestsOfBothProtocols(t *testing.T) {
	started, release, limiter := make(chan struct{}), make(chan struct{}), httplimit.New(smallLimits)
	server := &http.Server{
		ReadTimeout: time.Hour, IdleTimeout: time.Hour, MaxHeaderBytes: 64 << 10, ErrorLog: log.New(io.Discard, "", 0),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, WriteByteTimeout: time.Minute},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			started <- struct{}{}
			<-release
			_, _ = io.WriteString(w, "paid")
		}),
	}
	shutDown := Configure(t.Context(), server, testShedder{}, limiter)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(limiter.WrapListener(listener)) //nolint:errcheck // It ends with the listener.
	target, bodies := &httptest.Server{Listener: listener}, make(chan string)
	for _, client := range []*http.Client{newClient(target, 1<<20), {Transport: &http.Transport{}}} {
		go func() {
			_, body, _ := send(t.Context(), client, "POST", "http://"+listener.Addr().String(), nil, nil)
			bodies <- string(body)
		}()
		<-started
	}
	idle := dialRaw(t, target)
	idle.waitForPing(t)

	require.NoError(t, listener.Close())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isDone := make(chan bool, 1)
	go func() {
		shutDown(ctx)
		isDone <- ctx.Err() == nil
	}()
	require.Equal(t, []string{"GOAWAY NO_ERROR", "GOAWAY NO_ERROR", "EOF"}, []string{idle.readVerdict(), idle.readVerdict(), idle.readVerdict()})
	require.Empty(t, isDone)
	close(release)
	require.Equal(t, []string{"paid", "paid"}, []string{<-bodies, <-bodies})
	require.True(t, <-isDone)
}
