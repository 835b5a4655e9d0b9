// Package httpadapter lets an ordinary HTTP server be a function. It is a Runtime API client in the host, which turns each
// event into a request to the server, and the response into the result.
package httpadapter

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const (
	pathPrefix      = "/2018-06-01/runtime"
	requestIDHeader = "Lambda-Runtime-Aws-Request-Id"
	// errorTypeExchange is the error of a server that sends no complete response, and goes on running.
	errorTypeExchange = "HTTP.InvalidResponse"
	// maxHeadBytes bounds all heads of one response, and its framing.
	maxHeadBytes = 1 << 20
	// closeTimeout bounds waitForClose.
	closeTimeout = 2 * time.Second
)

// ServerConn is a TCP connection to the server.
type ServerConn interface {
	io.ReadWriteCloser
	CloseWrite() error
	SetReadDeadline(time.Time) error
}

// Server is the function's process.
type Server struct {
	// Connect opens a connection to its port.
	Connect func() (ServerConn, error)
	// IsExiting reports whether the process has begun to exit. The session then decides whose fault that is.
	IsExiting func() bool
	// WatchBacklog returns a function that reports whether the server may have got other work since this call.
	WatchBacklog func() (hasBacklog func() bool)
	// UsesKeepAlive omits "Connection: close", so that the server does not reset its own response by closing with the request's
	// body unread. That is not safe in general: without the header, Go's net/http discards the rest of the body once a
	// handler writes, and Python's http.server parses an unread body as a request. See journal/server-connection-close.md.
	UsesKeepAlive bool
}

// Conn is the session's end of an adapter's connection.
type Conn struct{ net.Conn }

// noAddress is that of no socket, so a checkpoint takes none of the process's for the Runtime API's.
var noAddress = &net.TCPAddr{Port: -1}

// LocalAddr implements net.Conn.
func (Conn) LocalAddr() net.Addr { return noAddress }

// RemoteAddr implements net.Conn.
func (Conn) RemoteAddr() net.Addr { return noAddress }

// Run serves the session's events until the session ends or the server exits.
func (s Server) Run(session *runtimeapi.Session) {
	conn, sessionConn := net.Pipe()
	defer conn.Close()
	session.ReportAdapterStarted()
	session.Serve(Conn{sessionConn})
	replies := bufio.NewReader(conn)
	call := func(method, path string, body []byte) (http.Header, []byte, error) {
		head := fmt.Appendf(nil, "%s %s%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n", method, pathPrefix, path, len(body))
		if _, err := conn.Write(append(head, body...)); err != nil {
			return nil, nil, err
		}
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return nil, nil, err
		}
		defer reply.Body.Close()
		content, err := io.ReadAll(reply.Body)
		if err == nil && method == http.MethodGet && reply.StatusCode != http.StatusOK {
			err = errors.New("another client polls for events")
		}
		return reply.Header, content, err
	}
	postResult := func(id string, result []byte, failure *functionError) (isUsable bool) {
		action := "/response"
		if failure != nil && failure.Type == runtimeapi.ErrorTypeExit {
			return false
		} else if failure != nil {
			action = "/error"
			result, _ = json.Marshal(failure) // strings always encode
		}
		_, _, err := call(http.MethodPost, "/invocation/"+url.PathEscape(id)+action, result)
		if err == nil && failure != nil && failure.Type == errorTypeExchange { // The server may be a subprocess that has exited.
			session.Fail(errors.New(failure.Message))
			return false
		}
		return err == nil
	}
	for hasBacklog := s.WatchBacklog(); ; {
		header, event, err := call(http.MethodGet, string(runtimeapi.InvocationNext), nil)
		if err != nil {
			return
		}
		serverConn, err := s.connectForEvent(hasBacklog())
		var result []byte
		var failure *functionError
		if err != nil {
			failure = s.describeExchangeError(err)
		} else if requestReceipt := session.BeginServerRequest(serverConn); requestReceipt != nil {
			result, failure = s.handleEvent(receiptConn{serverConn, requestReceipt}, header, event)
			requestReceipt.Finish()
		} else {
			failure = &functionError{Type: runtimeapi.ErrorTypeExit}
		}
		hasBacklog = s.WatchBacklog()
		isUsable := postResult(header.Get(requestIDHeader), result, failure)
		if err == nil {
			if isUsable { // The run keeps the server's output until the next poll.
				waitForClose(serverConn)
			}
			serverConn.Close()
		}
		if !isUsable {
			return
		}
	}
}

// receiptConn writes a request through its receipt.
type receiptConn struct {
	conn io.Reader
	*receipt.Request
}

func (c receiptConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.conn.Read(buffer)
	if byteCount > 0 {
		c.MarkRead()
	}
	return byteCount, err
}

// connectForEvent opens a new connection, because the server's timeout for an idle one would be overdue after a freeze.
//
// The kernel accepts connections for a process that is crashing, and nothing tells later whether it has read a request. So a
// server with a backlog, such as a database's reset, must first show on an empty connection that it has survived that.
func (s Server) connectForEvent(hasBacklog bool) (ServerConn, error) {
	if hasBacklog {
		probe, err := s.Connect()
		if err != nil {
			return nil, err
		}
		waitForClose(probe)
		if probe.Close(); s.IsExiting() {
			return nil, io.ErrUnexpectedEOF
		}
	}
	return s.Connect()
}

// waitForClose ends the server's input, and waits until it closes conn. It does that after the work that it has in hand,
// which includes logging a request that it has answered.
func waitForClose(conn ServerConn) {
	if conn.CloseWrite() == nil && conn.SetReadDeadline(time.Now().Add(closeTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, conn, maxHeadBytes) // A reset is a close too.
	}
}

// functionError is a Lambda error object.
type functionError struct {
	Type    string `json:"errorType"`
	Message string `json:"errorMessage"`
}

func (s Server) describeExchangeError(err error) *functionError {
	if s.IsExiting() {
		return &functionError{Type: runtimeapi.ErrorTypeExit}
	}
	return &functionError{Type: errorTypeExchange, Message: fmt.Sprintf("the server sent no complete response: %.500v", err)}
}

// handleEvent returns runtimeapi.ErrorTypeExit if the outcome is left to the session.
func (s Server) handleEvent(conn io.ReadWriter, eventHeader http.Header, event []byte) ([]byte, *functionError) {
	request, err := decodeEvent(event)
	if err != nil {
		return nil, &functionError{Type: "Runtime.UnmarshalError", Message: err.Error()}
	}
	if request.header.Del("Connection"); !s.UsesKeepAlive {
		request.header.Set("Connection", "close")
	}
	response, body, err := exchange(conn, request.method, request.encode(eventHeader)) //nolint:bodyclose // The caller closes conn.
	switch {
	case err != nil:
		return nil, s.describeExchangeError(err)
	case response.ContentLength < 0 && len(response.TransferEncoding) == 0 && s.IsExiting(): // An exit also ends a body that has no length.
		return nil, &functionError{Type: runtimeapi.ErrorTypeExit}
	case len(body) > runtimeapi.MaxResultBytes:
		return nil, &functionError{Type: runtimeapi.ErrorTypeResponseTooLarge, Message: fmt.Sprintf("the response exceeds %d bytes", runtimeapi.MaxResultBytes)}
	case request.isFromURL:
		return encodeResponse(response, body), nil
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, &functionError{Type: "HTTP." + strconv.Itoa(response.StatusCode), Message: fmt.Sprintf("POST %s: %s: %.4000s", eventPath, response.Status, bytes.TrimSpace(body))}
	}
	return body, nil
}

// exchange reads one byte more of the body than a result may have.
func exchange(conn io.ReadWriter, method string, request []byte) (*http.Response, []byte, error) {
	go conn.Write(request) //nolint:errcheck // A server may answer without reading the body, and any other failure ends the read too.
	limited := &io.LimitedReader{R: conn, N: maxHeadBytes}
	for reader := bufio.NewReader(limited); ; {
		response, err := http.ReadResponse(reader, &http.Request{Method: method}) //nolint:bodyclose // Close would read the rest, and the caller closes conn.
		switch {
		case err != nil:
			return nil, nil, err
		case response.StatusCode == http.StatusSwitchingProtocols:
			return nil, nil, errors.New("it switches protocols")
		case response.StatusCode >= http.StatusOK:
			limited.N = 8 * runtimeapi.MaxResultBytes // A chunk of one byte takes six.
			body, err := io.ReadAll(io.LimitReader(response.Body, runtimeapi.MaxResultBytes+1))
			return response, body, err
		}
	}
}
