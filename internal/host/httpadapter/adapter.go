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

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const (
	pathPrefix = "/2018-06-01/runtime"
	// errorTypeExchange is the error of a server that sends no complete response, and goes on running.
	errorTypeExchange = "HTTP.InvalidResponse"
	// maxHeadBytes bounds all heads of one response, and its framing.
	maxHeadBytes = 1 << 20
)

// Server is the function's process.
type Server struct {
	// Connect opens a connection to its port.
	Connect func() (io.ReadWriteCloser, error)
	// IsExiting reports whether the process has begun to exit. The session then decides whose fault that is.
	IsExiting func() bool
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
	for {
		header, event, err := call(http.MethodGet, string(runtimeapi.InvocationNext), nil)
		if err != nil {
			return
		}
		id := header.Get("Lambda-Runtime-Aws-Request-Id")
		result, failure := s.handleEvent(id, header.Get("Lambda-Runtime-Trace-Id"), event)
		if failure != nil && failure.isUnsent { // The run continues in a new sandbox, if this one has been idle.
			_, _, _ = call(http.MethodPost, "/handler/skipped", nil)
		}
		if failure != nil && failure.Type == runtimeapi.ErrorTypeExit {
			return
		}
		action := "/response"
		if failure != nil {
			action = "/error"
			result, _ = json.Marshal(failure) // strings always encode
		}
		if _, _, err := call(http.MethodPost, "/invocation/"+url.PathEscape(id)+action, result); err != nil {
			return
		} else if failure != nil && failure.Type == errorTypeExchange { // The server may be a subprocess that has exited.
			session.Fail(errors.New(failure.Message))
		}
	}
}

// functionError is a Lambda error object.
type functionError struct {
	Type    string `json:"errorType"`
	Message string `json:"errorMessage"`
	// isUnsent is set if the server has accepted no connection for the event.
	isUnsent bool
}

// handleEvent returns runtimeapi.ErrorTypeExit if the outcome is left to the session.
func (s Server) handleEvent(id, traceID string, event []byte) ([]byte, *functionError) {
	request, err := decodeEvent(event)
	if err != nil {
		return nil, &functionError{Type: "Runtime.UnmarshalError", Message: err.Error()}
	}
	// A connection is not reused, because the server's timeout for an idle one would be overdue after a freeze.
	conn, err := s.Connect()
	isUnsent := err != nil
	var response *http.Response
	var body []byte
	if err == nil {
		response, body, err = exchange(conn, request.method, request.encode(id, traceID)) //nolint:bodyclose // exchange closes the connection
	}
	// The exit of a process also ends a body that has no length.
	mayBeTruncated := err != nil || response.ContentLength < 0 && len(response.TransferEncoding) == 0
	switch {
	case mayBeTruncated && s.IsExiting():
		return nil, &functionError{Type: runtimeapi.ErrorTypeExit, isUnsent: isUnsent}
	case len(body) > runtimeapi.MaxResultBytes:
		return nil, &functionError{Type: runtimeapi.ErrorTypeResponseTooLarge, Message: fmt.Sprintf("the response exceeds %d bytes", runtimeapi.MaxResultBytes)}
	case err != nil:
		return nil, &functionError{Type: errorTypeExchange, Message: fmt.Sprintf("the server sent no complete response: %.500v", err), isUnsent: isUnsent}
	case request.isFromURL:
		return encodeResponse(response, body), nil
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, &functionError{Type: "HTTP." + strconv.Itoa(response.StatusCode), Message: fmt.Sprintf("POST %s: %s: %.4000s", eventPath, response.Status, bytes.TrimSpace(body))}
	}
	return body, nil
}

// exchange closes conn. It reads one byte more of the body than a result may have.
func exchange(conn io.ReadWriteCloser, method string, request []byte) (*http.Response, []byte, error) {
	defer conn.Close()
	go conn.Write(request) //nolint:errcheck // A server may answer without reading the body, and any other failure ends the read too.
	limited := &io.LimitedReader{R: conn, N: maxHeadBytes}
	for reader := bufio.NewReader(limited); ; {
		response, err := http.ReadResponse(reader, &http.Request{Method: method}) //nolint:bodyclose // Close would read the rest, and conn is closed.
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
