package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

const maxStreamCount = 16

func startServer(t testing.TB, isTLS bool, handle http.HandlerFunc, options ...func(*http.Server)) *httptest.Server {
	return startLimitedServer(t, isTLS, httplimit.ComputeLimits(4<<30, 1<<20), handle, options...)
}

func startLimitedServer(t testing.TB, isTLS bool, limits httplimit.Limits, handle http.HandlerFunc, options ...func(*http.Server)) *httptest.Server {
	server, limiter := httptest.NewUnstartedServer(handle), httplimit.New(limits)
	server.Listener = limiter.WrapListener(server.Listener)
	go limiter.Run(t.Context())
	config := server.Config
	config.ReadTimeout, config.IdleTimeout, config.MaxHeaderBytes, config.ErrorLog = time.Minute, time.Minute, 64<<10, log.New(io.Discard, "", 0)
	config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, WriteByteTimeout: time.Minute}
	for _, option := range options {
		option(config)
	}
	Configure(t.Context(), config, testShedder{admission.NewWindow(1, nil)}, limiter)
	if server.EnableHTTP2 = isTLS; isTLS {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	return server
}

// newClient returns net/http's client, with one connection and the given receive window.
func newClient(server *httptest.Server, windowBytes int) *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols), ExpectContinueTimeout: time.Hour, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes, MaxReceiveBufferPerConnection: 64 << 10, StrictMaxConcurrentRequests: true},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	if server.TLS != nil {
		transport.TLSClientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	}
	return &http.Client{Transport: transport}
}

func send(ctx context.Context, client *http.Client, method, url string, header http.Header, body io.Reader) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response, content, err
}

// Streams that are abandoned by either side share the connection, so any window that they leak stalls the rest.
func TestConcurrentBodiesArriveWhole(t *testing.T) {
	content := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, isTLS := range []bool{false, true} {
		server := startServer(t, isTLS, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/ignore":
			case "/cancel":
				// It sends no data: Go's client never returns the window of data that arrives just as a request is cancelled.
				_, _ = io.Copy(io.Discard, r.Body)
			case "/panic":
				_, _ = w.Write(content[:100])
				panic("test")
			default:
				body, _ := io.ReadAll(r.Body)
				_, _ = w.Write(body)
			}
		})
		sizes := rapid.OneOf(rapid.IntRange(0, 3*frameBytes), rapid.IntRange(0, 3*frameBytes), rapid.IntRange(0, len(content)))
		clients := []*http.Client{newClient(server, 5000), newClient(server, 1<<20)}
		rapid.Check(t, func(r *rapid.T) {
			client := rapid.SampledFrom(clients).Draw(r, "client")
			var requests sync.WaitGroup
			defer requests.Wait()
			for range rapid.IntRange(1, maxStreamCount/2).Draw(r, "count") {
				body, kind := content[:sizes.Draw(r, "size")], rapid.SampledFrom([]string{"echo", "echo", "ignore", "panic", "cancel", "close"}).Draw(r, "kind")
				requests.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{false: time.Minute, true: time.Millisecond}[kind == "cancel"])
					defer cancel()
					if kind == "close" { // resets the stream while its handler writes
						if response, err := client.Post(server.URL+"/echo", "", bytes.NewReader(body)); assert.NoError(t, err) {
							assert.NoError(t, response.Body.Close())
						}
						return
					}
					switch _, actual, err := send(ctx, client, "POST", server.URL+"/"+kind, nil, bytes.NewReader(body)); kind {
					case "echo":
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(body, actual))
					case "ignore":
						assert.NoError(t, err)
					case "panic":
						assert.ErrorContains(t, err, "INTERNAL_ERROR")
					}
				})
			}
		})
	}
}

func TestHandlerAndClientSeeWhatNetHTTPWouldGive(t *testing.T) {
	long := strings.Repeat("\x80", 20_000) // needs CONTINUATION frames
	handle := func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		r.Header.Del("Expect")
		status, _ := strconv.Atoi(r.URL.Query().Get("status"))
		w.Header()["X-Seen"] = []string{fmt.Sprint(r.Method, r.Proto, r.RequestURI, r.URL.Path, r.ContentLength, r.Header, err, r.TLS != nil), long}
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		if status != 0 {
			w.Header().Set("Content-Type", "a/b")
			w.WriteHeader(status)
		}
		_, _ = w.Write(body)
	}
	reference := httptest.NewUnstartedServer(http.HandlerFunc(handle))
	reference.EnableHTTP2 = true
	reference.StartTLS()
	defer reference.Close()
	server := startServer(t, true, handle)
	for _, request := range []struct {
		method, target, body string
		header               http.Header
	}{
		{"GET", "/a//b%2F|?status=204", "", http.Header{"Cookie": {"a=1; b=2"}, "X-A": {"1", "2"}, "X-Long": {long}}},
		{"HEAD", "/?status=200", "", nil},
		{"POST", "/", "<html>", nil},
		{"PUT", "/?status=418", "tea", http.Header{"Expect": {"100-continue"}}},
	} {
		var seen [2]string
		for index, target := range []*httptest.Server{reference, server} {
			response, body, err := send(t.Context(), newClient(target, 1<<20), request.method, target.URL+request.target, request.header, strings.NewReader(request.body))
			require.NoError(t, err)
			require.NotEmpty(t, response.Header.Get("Date"))
			response.Header.Del("Date")
			seen[index] = fmt.Sprint(response.Status, response.Header, string(body))
		}
		require.Equal(t, seen[0], seen[1], request.method)
	}
}

func TestDeadlinesInterruptABlockedHandler(t *testing.T) {
	errs := make(chan error, 2)
	server := startServer(t, false, func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		time.AfterFunc(10*time.Millisecond, func() { _ = controller.SetReadDeadline(time.Unix(1, 0)) })
		_, err := io.ReadAll(r.Body)
		errs <- err
		_ = controller.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		_, err = w.Write(make([]byte, 1<<20))
		errs <- err
	})
	client := dialRaw(t, server)
	client.sendHeaders(1, false)
	require.ErrorIs(t, <-errs, os.ErrDeadlineExceeded)
	require.ErrorIs(t, <-errs, os.ErrDeadlineExceeded)
	require.Equal(t, "RST_STREAM 1 INTERNAL_ERROR", client.readVerdict())
}

// The gateway interrupts its read-ahead of a deploy's body with a deadline, and then reads the rest.
func TestBodyStaysReadableAfterAnExpiredReadDeadline(t *testing.T) {
	errs, bodies := make(chan error, 1), make(chan string, 1)
	server := startServer(t, false, func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		_ = controller.SetReadDeadline(time.Unix(1, 0))
		_, err := r.Body.Read(make([]byte, 1))
		_ = controller.SetReadDeadline(time.Time{})
		errs <- err
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
	})
	client := dialRaw(t, server)
	client.sendHeaders(1, false)
	require.ErrorIs(t, <-errs, os.ErrDeadlineExceeded)
	require.NoError(t, client.WriteData(1, true, []byte("rest")))
	require.Equal(t, "rest", <-bodies)
}
