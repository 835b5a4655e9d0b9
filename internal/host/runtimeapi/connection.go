package runtimeapi

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

const (
	pathPrefix = "/2018-06-01/runtime"

	errorTypeHeader  = "Lambda-Runtime-Function-Error-Type"
	enteredHeader    = "Burst-Entered-Unix-Us"
	errorBodyTrailer = "Lambda-Runtime-Function-Error-Body"

	// maxHeaderBytes admits the 1 MiB X-Ray header that aws-lambda-go may send.
	maxHeaderBytes = 1<<20 + 64<<10
	// maxWireBodyBytes bounds what is read of a body, framing included. An
	// oversized body within it is discarded and the connection stays usable.
	maxWireBodyBytes = 64 << 20
	// readBufferBytes also bounds the trailers that net/http accepts. Every
	// live sandbox holds one such buffer.
	readBufferBytes = 2 << 10
)

var (
	replyContinue = []byte("HTTP/1.1 100 Continue\r\n\r\n")
	replyRestored = formatReply(http.StatusOK, nil)
	replyAccepted = formatReply(http.StatusAccepted, []byte(`{"status":"OK"}`))

	replyMalformed    = formatErrorReply(http.StatusBadRequest, "InvalidRequest", "malformed HTTP request")
	replyInvalidID    = formatErrorReply(http.StatusBadRequest, "InvalidRequestID", "no running invocation has this request ID")
	replyInvalidState = formatErrorReply(http.StatusForbidden, "InvalidStateTransition", "the request is not valid in the current state")
	replyNotFound     = formatErrorReply(http.StatusNotFound, "NotFound", "unknown Runtime API route")
	replyTooLarge     = formatErrorReply(http.StatusRequestEntityTooLarge, "RequestEntityTooLarge", tooLargeMessage)

	tooLargeMessage = fmt.Sprintf("Response payload size exceeded maximum allowed payload size (%d bytes).", MaxResultBytes)
	errBodyTooLarge = errors.New("request body too large")
)

func formatReply(status int, body []byte) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		status, http.StatusText(status), len(body), body)
}

func formatErrorReply(status int, errorType, message string) []byte {
	return formatReply(status, encodeError(errorType, message))
}

// serveConnection uses net/http's parser without its server, which cannot
// adopt a connection whose request was read by another process. A poll does not
// block this goroutine: whoever has the answer writes it.
func (s *Session) serveConnection(conn net.Conn) {
	defer s.removeConnection(conn)
	limited := &requestReader{LimitedReader: io.LimitedReader{R: conn}, largeRequest: &s.largeRequest}
	defer limited.endRequest()
	// lastReceipt belongs to the connection's latest call.
	var lastReceipt *receipt.Answer
	defer func() { lastReceipt.Finish() }()
	reader := bufio.NewReaderSize(limited, readBufferBytes)
	for isOpen, heldReply := true, []byte(nil); isOpen; {
		// Waiting in Peek, not in the parser, keeps an idle goroutine's stack small.
		limited.N = maxHeaderBytes
		_, err := reader.Peek(1)
		if lastReceipt.Finish(); err != nil {
			return
		} else if startsWithCall(reader) {
			lastReceipt = receipt.NewAnswer(conn, s.network)
			limited.R, isOpen = s.serveCalls(conn, reader, lastReceipt)
		} else {
			heldReply, isOpen = s.serveRequest(conn, reader, limited, heldReply)
		}
		limited.endRequest()
	}
}

// pipelinedPoll is what our own bootstraps send behind a result.
const pipelinedPoll = "GET " + pathPrefix + string(InvocationNext) + " HTTP/1.1\r\n\r\n"

// serveRequest reports whether the connection can carry another request. The reply to a result that pipelinedPoll
// follows is held until the poll's answer, because the process would wake only to read it and wait again.
func (s *Session) serveRequest(conn net.Conn, reader *bufio.Reader, limited *requestReader, heldReply []byte) (nextHeldReply []byte, isOpen bool) {
	request, err := http.ReadRequest(reader)
	if err != nil {
		_, _ = conn.Write(replyMalformed)
		return nil, false
	}
	if request.Method == http.MethodPost {
		s.recordEventReceived()
	}
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		_, _ = conn.Write(replyContinue)
	}
	limited.N = maxWireBodyBytes
	limited.reserveBytes(request.ContentLength)
	body, err := readBody(request)
	isTooLarge := errors.Is(err, errBodyTooLarge)
	if err != nil && !isTooLarge {
		_, _ = conn.Write(replyMalformed)
		return nil, false
	}

	poll := Poll{
		Conn: conn, ClosesConnection: request.Close, heldReply: heldReply,
		IsFromGoClient:     strings.HasPrefix(request.UserAgent(), "aws-lambda-go/"),
		IsFromDotnetClient: strings.HasPrefix(request.UserAgent(), "aws-lambda-dotnet/"),
	}
	reply := s.route(poll, request, body, isTooLarge)
	if reply == nil {
		return nil, true
	}
	isLast := request.Close || limited.N == 0
	if buffered, _ := reader.Peek(reader.Buffered()); !isLast && request.Header.Get(enteredHeader) != "" && string(buffered) == pipelinedPoll {
		return reply, true
	}
	return nil, writeReply(conn, isLast, heldReply, reply, nil) == nil && !isLast
}

// writeReply sends heldReply, then head, which begins with the status line, and then body. If isLast is set, it
// announces the end of the connection and closes it: such a client may read until the end of the stream.
func writeReply(conn net.Conn, isLast bool, heldReply, head, body []byte) error {
	if isLast {
		head = bytes.Replace(head, []byte("\r\n"), []byte("\r\nConnection: close\r\n"), 1)
		defer conn.Close()
	}
	parts := net.Buffers(slices.DeleteFunc([][]byte{heldReply, head, body}, func(part []byte) bool { return len(part) == 0 }))
	_, err := parts.WriteTo(conn)
	return err
}

// answer ignores a failed write: the connection's reader sees it, and the process exits or times out.
func (p Poll) answer(head, body []byte) {
	_ = writeReply(p.Conn, p.ClosesConnection, p.heldReply, head, body)
}

func readBody(request *http.Request) ([]byte, error) {
	if request.ContentLength == 0 {
		return nil, nil
	}
	var body bytes.Buffer
	if request.ContentLength > 0 {
		body.Grow(int(min(request.ContentLength, MaxResultBytes)) + bytes.MinRead)
	}
	_, err := body.ReadFrom(io.LimitReader(request.Body, MaxResultBytes+1))
	if body.Len() > MaxResultBytes {
		_, _ = io.Copy(io.Discard, request.Body)
		return nil, errBodyTooLarge
	}
	return body.Bytes(), err
}

// route returns the reply, or nil if the request is now pending as poll.
func (s *Session) route(poll Poll, request *http.Request, body []byte, isTooLarge bool) []byte {
	// Clients put the request ID, which may contain slashes, in the path.
	path, ok := strings.CutPrefix(s.restoreResultPath(request.URL.Path), pathPrefix)
	if !ok {
		return replyNotFound
	}
	if reply := s.routePriming(request.Method, path); reply != nil {
		return reply
	}
	switch request.Method + " " + path {
	case "GET " + string(InvocationNext), "GET " + string(RestoreNext):
		poll.Endpoint = Endpoint(path)
		if s.repeatEvent(poll) {
			return nil
		}
		return s.acceptPoll(poll)
	case "POST /restore/hooks":
		s.ReportHooksStarted()
		return replyAccepted
	case "GET /server/listening":
		s.updateServer(func(server *serverState) { server.listeningPoll = poll })
		return nil
	case "POST /server/ready":
		s.updateServer(func(server *serverState) { server.isReady = true })
		return replyAccepted
	case "POST /handler/skipped":
		s.recordSkippedHandler()
		return replyAccepted
	case "POST /init/error", "POST /restore/error":
		return s.acceptStartError(request.Header.Get(errorTypeHeader), body)
	}
	if request.Method == http.MethodPost && strings.HasPrefix(path, "/init/") {
		return s.routeInitialization(path, body)
	}

	path, ok = strings.CutPrefix(path, "/invocation/")
	separator := strings.LastIndexByte(path, '/')
	if !ok || separator < 0 || request.Method != http.MethodPost {
		return replyNotFound
	}
	id, action := path[:separator], path[separator+1:]
	switch {
	case action != "response" && action != "error":
		return replyNotFound
	case isTooLarge:
		return s.acceptResult(id, newErrorResult(ErrorTypeResponseTooLarge, "%s", tooLargeMessage), replyTooLarge)
	default:
		result := parseResult(request, action == "error", body)
		enteredUnixMicro, _ := strconv.ParseInt(request.Header.Get(enteredHeader), 10, 64)
		result.EnteredAt = time.UnixMicro(enteredUnixMicro)
		return s.acceptResult(id, result, replyAccepted)
	}
}

func parseResult(request *http.Request, isError bool, body []byte) Result {
	errorType := request.Header.Get(errorTypeHeader)
	// A response that fails while it is streamed reports the error in trailers.
	if trailerType := request.Trailer.Get(errorTypeHeader); trailerType != "" {
		isError, errorType = true, trailerType
		body, _ = base64.StdEncoding.DecodeString(request.Trailer.Get(errorBodyTrailer))
	}
	if !isError {
		return Result{Body: body}
	}
	return Result{Body: body, FunctionError: parseErrorObject(errorType, body).Type}
}

// recordEventReceived disables repeatEvent for the current run. A call or a result, even a refused one, shows that
// the handler has started.
func (s *Session) recordEventReceived() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run != nil {
		s.run.eventConn = nil
	}
}

// recordSkippedHandler records that the process is about to exit without calling the handler for the current run.
func (s *Session) recordSkippedHandler() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.run != nil && s.run.result == nil {
		s.run.isHandlerSkipped = true
	}
}

// repeatEvent answers the poll of a client that has abandoned the one that got the event. A client's timeout is overdue
// in a copy that has just been restored or thawed, and races with the event. Lambda repeats the event too.
func (s *Session) repeatEvent(poll Poll) (isRepeated bool) {
	s.mu.Lock()
	current := s.run
	isRepeated = s.cause == nil && s.state == stateRunning && poll.Endpoint == InvocationNext && current.eventConn != nil && receipt.IsClosed(current.eventConn)
	if isRepeated {
		current.eventConn = nil
	}
	s.mu.Unlock()
	if isRepeated {
		poll.answer(current.header, current.event)
	}
	return isRepeated
}

func (s *Session) acceptPoll(poll Poll) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.cause != nil || s.poll.Conn != nil && (s.poll.Conn == poll.Conn || !receipt.IsClosed(s.poll.Conn)) || s.state == stateRunning:
		return replyInvalidState
	case poll.Endpoint == InvocationNext:
		s.setStateLocked(stateIdle)
	case s.state == stateInitializing || s.state == stateSnapshotPoint:
		s.setStateLocked(stateSnapshotPoint)
	case s.isInDeferredInitializationLocked():
		return replyRestored
	default:
		return replyInvalidState
	}
	s.poll = poll
	return nil
}

func (s *Session) acceptStartError(headerType string, body []byte) []byte {
	s.mu.Lock()
	isStarting := s.state == stateInitializing || s.state == stateRestoring
	onRestorePollTimeout := s.onRestorePollTimeout
	s.mu.Unlock()
	if !isStarting {
		return replyInvalidState
	}
	object := parseErrorObject(headerType, body)
	if onRestorePollTimeout != nil && headerType == errorTypeBeforeSnapshot {
		onRestorePollTimeout()
		s.end(fmt.Errorf("%w: %s: %s", ErrRestorePollTimeout, object.Type, object.Message))
		return nil
	}
	// Ending the session closes the connection instead of replying. The process
	// exits only after that, so its own error, not its exit status, is the cause.
	s.end(&startError{object})
	return nil
}

// acceptResult returns reply if id names the running invocation.
func (s *Session) acceptResult(id string, result Result, reply []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause != nil || s.state != stateRunning {
		return replyInvalidState
	}
	if id != s.run.id {
		return replyInvalidID
	}
	current := s.run
	current.result = &result
	// Our own bootstraps, which report their entry time, poll at once.
	if current.mayReturnEarly && result.EnteredAt.UnixMicro() <= 0 {
		time.AfterFunc(pollWait, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			current.isPollOverdue = true
			s.notifyLocked()
		})
	}
	s.state = stateResponded // nobody waits for this state
	return reply
}
