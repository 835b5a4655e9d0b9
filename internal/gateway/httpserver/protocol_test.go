package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

// rawClient sends frames that net/http's client would not. It ignores write errors, which the next read reports.
type rawClient struct {
	*http2.Framer
	socket net.Conn
}

func dialRaw(t interface {
	require.TestingT
	Cleanup(func())
}, server *httptest.Server,
) rawClient {
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(socket, http2.ClientPreface)
	c := rawClient{http2.NewFramer(socket, socket), socket}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(headerTableBytes, nil), true
	_ = c.WriteSettings()
	return c
}

func (c rawClient) sendHeaders(id uint32, endsStream bool, namesAndValues ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	namesAndValues = append([]string{":method", "POST", ":scheme", "http", ":authority", "a", ":path", "/"}, namesAndValues...)
	for index := 0; index < len(namesAndValues); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true})
}

// readVerdict describes the next reset, GOAWAY, or status other than 200.
func (c rawClient) readVerdict() string {
	for {
		switch frame, err := c.ReadFrame(); frame := frame.(type) {
		case *http2.RSTStreamFrame:
			return fmt.Sprintf("RST_STREAM %d %v", frame.StreamID, frame.ErrCode)
		case *http2.GoAwayFrame:
			return "GOAWAY " + frame.ErrCode.String()
		case *http2.MetaHeadersFrame:
			if status := frame.PseudoValue("status"); status != "200" {
				return status
			}
		case nil:
			return err.Error()
		}
	}
}

func waitForCancellation(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func TestMalformedInputIsRejected(t *testing.T) {
	server := startServer(t, false, waitForCancellation, func(server *http.Server) { server.MaxHeaderBytes = 4096 })
	const malformed = "RST_STREAM 1 PROTOCOL_ERROR"
	for name, test := range map[string]struct {
		send     func(rawClient)
		expected string
	}{
		"even stream":         {func(c rawClient) { c.sendHeaders(2, true) }, "GOAWAY PROTOCOL_ERROR"},
		"decreasing stream":   {func(c rawClient) { c.sendHeaders(3, true); c.sendHeaders(1, true) }, "GOAWAY PROTOCOL_ERROR"},
		"data on idle stream": {func(c rawClient) { _ = c.WriteData(1, true, nil) }, "GOAWAY PROTOCOL_ERROR"},
		"window overflow":     {func(c rawClient) { _ = c.WriteWindowUpdate(0, 1<<31-1) }, "GOAWAY FLOW_CONTROL_ERROR"},
		"HTTP/1 header":       {func(c rawClient) { c.sendHeaders(1, true, "transfer-encoding", "chunked") }, malformed},
		"upper-case name":     {func(c rawClient) { c.sendHeaders(1, true, "A", "b") }, malformed},
		"second host":         {func(c rawClient) { c.sendHeaders(1, true, "host", "b") }, malformed},
		"two lengths":         {func(c rawClient) { c.sendHeaders(1, false, "content-length", "1", "content-length", "2") }, malformed},
		"missing body":        {func(c rawClient) { c.sendHeaders(1, true, "content-length", "1") }, malformed},
		"short body": {func(c rawClient) {
			c.sendHeaders(1, false, "content-length", "2")
			_ = c.WriteData(1, true, []byte("a"))
		}, malformed},
		"long body": {func(c rawClient) {
			c.sendHeaders(1, false, "content-length", "0")
			_ = c.WriteData(1, false, []byte("a"))
		}, malformed},
		"data after the end": {func(c rawClient) { c.sendHeaders(1, true); _ = c.WriteData(1, true, nil) }, "RST_STREAM 1 STREAM_CLOSED"},
		"large headers": {func(c rawClient) {
			c.sendHeaders(1, true, "a", strings.Repeat("a", 3000), "b", strings.Repeat("b", 3000))
		}, "431"},
		"endless headers": {func(c rawClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 2 {
				_ = c.WriteContinuation(1, false, bytes.Repeat([]byte("\x00\x01a\x01b"), 200))
			}
		}, "GOAWAY PROTOCOL_ERROR"},
		"data beyond the window": {func(c rawClient) {
			c.sendHeaders(1, false)
			for range streamWindowBytes/frameBytes + 1 {
				_ = c.WriteData(1, false, make([]byte, frameBytes))
			}
		}, "RST_STREAM 1 FLOW_CONTROL_ERROR"},
	} {
		client := dialRaw(t, server)
		test.send(client)
		require.Equal(t, test.expected, client.readVerdict(), name)
	}
}

func TestResetStreamsCountUntilTheirHandlersReturn(t *testing.T) {
	client := dialRaw(t, startServer(t, false, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	for id := uint32(1); id <= 2*maxStreamCount+1; id += 2 {
		client.sendHeaders(id, true)
		_ = client.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	require.Equal(t, fmt.Sprintf("RST_STREAM %d REFUSED_STREAM", 2*maxStreamCount+1), client.readVerdict())
}

func TestFloodFromAClientThatReadsNothingIsNotRead(t *testing.T) {
	for name, writeFrame := range map[string]func(*http2.Framer) error{
		"PING":     func(framer *http2.Framer) error { return framer.WritePing(false, [8]byte{}) },
		"SETTINGS": func(framer *http2.Framer) error { return framer.WriteSettings() },
	} {
		client := dialRaw(t, startServer(t, false, waitForCancellation))
		var frames bytes.Buffer
		for framer := http2.NewFramer(&frames, nil); frames.Len() < 1<<20; {
			require.NoError(t, writeFrame(framer))
		}
		var err error
		for count := 0; count < 128 && err == nil; count++ { // exceeds the sockets' buffers
			require.NoError(t, client.socket.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err = client.socket.Write(frames.Bytes())
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, name)
	}
}

func TestSlowReaderHoldsOneBufferAndThenLosesItsConnection(t *testing.T) {
	errs := make(chan error)
	client := dialRaw(t, startServer(t, false, func(w http.ResponseWriter, _ *http.Request) {
		var err error
		for count, part := 0, make([]byte, 1<<20); count < 128 && err == nil; count++ { // exceeds the sockets' buffers
			_, err = w.Write(part)
		}
		errs <- err
	}, func(server *http.Server) { server.HTTP2.WriteByteTimeout = 100 * time.Millisecond }))
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	_ = client.WriteWindowUpdate(0, 1<<30)
	client.sendHeaders(1, true)
	require.ErrorIs(t, <-errs, errConnectionClosed)
}

func TestOnlyAConnectionWithoutStreamsTimesOut(t *testing.T) {
	const timeout = 200 * time.Millisecond
	client := dialRaw(t, startServer(t, false, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(3 * timeout)
		w.WriteHeader(http.StatusAccepted)
	}, func(server *http.Server) { server.IdleTimeout = timeout }))
	client.sendHeaders(1, true)
	require.Equal(t, []string{"202", "GOAWAY NO_ERROR", "EOF"}, []string{client.readVerdict(), client.readVerdict(), client.readVerdict()})
}

func TestNoHandlerOutlivesAnyFrames(t *testing.T) { rapid.Check(t, newFrameProperty(t)) }

func FuzzFrames(f *testing.F) { f.Fuzz(rapid.MakeFuzz(newFrameProperty(f))) }

// newFrameProperty requires that any frames leave the server running, and that its handlers end with the connection.
func newFrameProperty(tb testing.TB) func(*rapid.T) {
	var runningCount atomic.Int64
	server := startServer(tb, false, func(w http.ResponseWriter, r *http.Request) {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(make([]byte, 2*defaultWindowBytes))
	})
	return func(t *rapid.T) {
		client := dialRaw(t, server)
		for range rapid.IntRange(1, 30).Draw(t, "count") {
			id, flag, number := rapid.SampledFrom([]uint32{1, 3, 5}).Draw(t, "id"), rapid.Bool().Draw(t, "flag"), rapid.Uint32Range(0, 1<<31-1).Draw(t, "number")
			rapid.SampledFrom([]func(){
				func() { client.sendHeaders(id, flag) },
				func() {
					client.sendHeaders(id, flag, "content-length", fmt.Sprint(number%1000), "expect", "100-continue")
				},
				func() { _ = client.WriteDataPadded(id, flag, make([]byte, number%1000), make([]byte, number%7)) },
				func() { _ = client.WriteWindowUpdate(id*(number%2), number) },
				func() { _ = client.WriteSettings(http2.Setting{ID: http2.SettingID(id + number%2), Val: number}) },
				func() { _ = client.WriteRSTStream(id, http2.ErrCodeCancel) },
				func() {
					_ = client.WriteRawFrame(http2.FrameType(number%12), http2.Flags(number>>8), id, rapid.SliceOf(rapid.Byte()).Draw(t, "payload"))
				},
			}).Draw(t, "send")()
		}
		_ = client.socket.(*net.TCPConn).CloseWrite()
		_, err := io.Copy(io.Discard, client.socket)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		_ = client.socket.(*net.TCPConn).SetLinger(0) // A fuzzer would run out of ports.
		require.Eventually(t, func() bool { return runningCount.Load() == 0 }, time.Minute, time.Millisecond)
	}
}
