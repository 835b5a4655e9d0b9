// Package httpserver gives an http.Server an HTTP/2 server that can refuse a request before it has a handler, and asks
// the same Shedder about HTTP/1 requests.
//
// net/http passes every HTTP/2 frame through three goroutines, and writes a response's headers and body with separate
// system calls. Here one goroutine reads a connection, and each handler appends its frames to the connection's
// output, which one write takes whole. Frames and the decoding of headers are those of golang.org/x/net/http2.
// journal/gateway-http2.md has the figures.
//
// There is no server push, no prioritization, no CONNECT, and no trailer reaches or leaves a handler.
package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// prefaceHead is the part of a client's preface that net/http reads as a request.
const prefaceHead = "PRI * HTTP/2.0\r\n\r\n"

const (
	shutdownPollInterval = 20 * time.Millisecond
	// goAwayTimeout is how long a connection without a stream waits for those that its client sent before it saw GOAWAY.
	goAwayTimeout = time.Second
)

// service is what a server's connections share.
type service struct {
	server  *http.Server
	handler http.Handler
	shedder Shedder
	limiter *httplimit.Limiter
	// shutdownCtx ends when connections should end after their open requests.
	shutdownCtx context.Context
}

type connKey struct{}

// Configure adds admission to server and takes over its HTTP/2, with TLS and in cleartext with prior knowledge, until ctx ends. It follows
// server's Handler, ReadTimeout, IdleTimeout, MaxHeaderBytes and ErrorLog, and the MaxConcurrentStreams and
// WriteByteTimeout of server.HTTP2. All must be set. The server's listener should be limiter's.
//
// Once that listener is closed, shutDown ends each connection after its requests, and returns when none is left or its context ends. Unlike
// http.Server.Shutdown, it covers HTTP/2, and serves a request that has just arrived.
func Configure(ctx context.Context, server *http.Server, shedder Shedder, limiter *httplimit.Limiter) (shutDown func(context.Context)) {
	shutdownCtx, beginShutdown := context.WithCancel(ctx)
	s := &service{server: server, handler: server.Handler, shedder: shedder, limiter: limiter, shutdownCtx: shutdownCtx}
	server.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, httplimit.GetConn(socket))
	}
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateIdle { // net/http has discarded the rest of a body.
			httplimit.GetConn(socket).EndHeader()
		}
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
			s.newConnection(socket, socket).serve(ctx)
		},
	}
	if server.TLSConfig != nil {
		server.TLSConfig.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != "PRI" || r.ProtoMajor != 2 || r.TLS != nil {
			s.serveHTTP1(w, r)
		} else if socket, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			unread, _ := buffered.Peek(buffered.Reader.Buffered()) // reads nothing, so it cannot fail
			input := io.MultiReader(bytes.NewReader(append([]byte(prefaceHead), unread...)), socket)
			s.newConnection(socket, input).serve(ctx)
		}
	})
	return func(ctx context.Context) {
		beginShutdown()
		for limiter.CountConnections() > 0 && clock.Sleep(ctx, shutdownPollInterval) {
			server.SetKeepAlivesEnabled(false) // Each call closes the HTTP/1 connections that are idle.
		}
	}
}
