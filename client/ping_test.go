package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// pipeListener accepts the connections in conns.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.conns)
	return nil
}

// delayedConn delivers nothing that it reads before resumeTime, as a link does whose queue is full.
type delayedConn struct {
	net.Conn
	resumeTime *atomic.Pointer[time.Time]
}

func (c delayedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(time.Until(*c.resumeTime.Load()))
	return byteCount, err
}

func TestUploadOutlastsALatePing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Second
		var resumeTime atomic.Pointer[time.Time]
		var tryCount atomic.Int64
		resumeTime.Store(new(time.Now()))
		listener := pipeListener{conns: make(chan net.Conn)}
		server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPatch {
				tryCount.Add(1)
				resumeTime.Store(new(time.Now().Add(delay)))
				time.Sleep(delay)
			}
			w.Header().Set(api.HeaderChangeID, "1")
			_, _ = io.WriteString(w, `{"id": 1, "version": "v1"}`)
		})}
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(listener) //nolint:errcheck // It ends with Close.
		defer time.Sleep(time.Minute)
		defer server.Close()

		httpClient := client.NewHTTPClient()
		httpClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			listener.conns <- delayedConn{far, &resumeTime}
			return near, nil
		}
		c, err := client.New(client.Config{Endpoints: []string{"http://gateway"}, HTTPClient: httpClient})
		require.NoError(t, err)
		_, err = c.Update(t.Context(), "f", api.UpdateRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 1, tryCount.Load())
	})
}
