package httpserver

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/burst-runtime/burst/internal/frontend/admission"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// maxRefusalDelay lets a refusal share its system call and its packet with other responses.
const maxRefusalDelay = 4 * time.Millisecond

// Shedder decides on a request before it has a handler.
type Shedder interface {
	// Admit returns a refusal, or else the request's ticket, which may be nil. While it blocks, the connection is not read.
	Admit(method, path string, getHeader func(lowerCaseName string) string, isMultiplexed bool) (*admission.Ticket, *Refusal)
	// GetAccount returns what a request's memory is charged to, and RefuseForMemory the response if it does not fit.
	GetAccount(path string, getHeader func(lowerCaseName string) string) httplimit.Account
	RefuseForMemory(method, path string, getHeader func(lowerCaseName string) string) *Refusal
}

// Refusal is a response whose body fits one frame.
type Refusal struct {
	Status         int
	NamesAndValues []string
	Body           []byte
}

func (s *service) serveHTTP1(response http.ResponseWriter, r *http.Request) {
	w := &keepAliveWriter{ResponseWriter: response, ctx: r.Context()}
	defer w.finalizeHeader() // The handler may write nothing.
	conn, _ := r.Context().Value(connKey{}).(*httplimit.Conn)
	headerBytes := httplimit.GetFieldBytes(r.Host, r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			headerBytes += httplimit.GetFieldBytes(name, value)
		}
	}
	conn.EndHeader()
	var ticket *admission.Ticket
	var refusal *Refusal
	// The reservation comes first, because the shedder may make the request wait.
	reservation := s.limiter.Admit(s.shedder.GetAccount(r.RequestURI, r.Header.Get), conn, headerBytes)
	defer reservation.Release()
	if reservation == nil {
		refusal = s.shedder.RefuseForMemory(r.Method, r.RequestURI, r.Header.Get)
	} else if ticket, refusal = s.shedder.Admit(r.Method, r.RequestURI, r.Header.Get, false); refusal == nil {
		defer ticket.Release()
		reservation.Serve(s.handler, w, r.WithContext(admission.WithTicket(r.Context(), ticket)))
		return
	}
	if reservation == nil { // The connection would hold the header while its body is discarded.
		w.Header().Set("Connection", "close")
	}
	for index := 0; index < len(refusal.NamesAndValues); index += 2 {
		w.Header().Set(refusal.NamesAndValues[index], refusal.NamesAndValues[index+1])
	}
	w.WriteHeader(refusal.Status)
	_, _ = w.Write(refusal.Body) // fails only when the client has gone
}

// startStreamLocked starts the request's handler, or refuses it. It releases mu while the shedder decides.
func (c *connection) startStreamLocked(request *http2.MetaHeadersFrame) {
	c.mu.Unlock()
	ticket, reservation, refusal := c.admitStream(request)
	c.mu.Lock()
	if refusal != nil {
		c.writeRefusalLocked(request, *refusal)
		return
	}
	s := c.newStream(request, ticket)
	s.reservation, c.streams[s.id] = reservation, s
	go s.serve(request.Fields, request.Truncated)
}

// admitStream asks the shedder first, so that its refusals stay cheap.
func (c *connection) admitStream(request *http2.MetaHeadersFrame) (*admission.Ticket, *httplimit.Reservation, *Refusal) {
	method, path := request.PseudoValue("method"), request.PseudoValue("path")
	getRequestHeader := func(name string) string { return getHeader(request, name) }
	ticket, refusal := c.shedder.Admit(method, path, getRequestHeader, true)
	if refusal != nil {
		return nil, nil, refusal
	}
	var headerBytes int64
	for _, field := range request.Fields {
		headerBytes += httplimit.GetFieldBytes(field.Name, field.Value)
	}
	reservation := c.limiter.Admit(c.shedder.GetAccount(path, getRequestHeader), c.counted, headerBytes)
	if reservation == nil {
		ticket.Release()
		return nil, nil, c.shedder.RefuseForMemory(method, path, getRequestHeader)
	}
	return ticket, reservation, nil
}

// writeRefusalLocked needs no stream. Without a window for the body, it sends the headers alone.
func (c *connection) writeRefusalLocked(request *http2.MetaHeadersFrame, refusal Refusal) {
	c.startHeaderBlock(refusal.Status)
	for index := 0; index < len(refusal.NamesAndValues); index += 2 {
		c.encodeField(refusal.NamesAndValues[index], refusal.NamesAndValues[index+1])
	}
	c.writeHeaderBlock(request.StreamID)
	if int64(len(refusal.Body)) > min(c.sendWindow, c.initialSendWindow) || request.PseudoValue("method") == "HEAD" {
		refusal.Body = nil
	}
	c.sendWindow -= int64(len(refusal.Body))
	_ = c.writer.WriteData(request.StreamID, true, refusal.Body)
	// A small body is already under way.
	if length := getContentLength(request); !request.StreamEnded() && (length < 0 || length > frameBytes) {
		_ = c.writer.WriteRSTStream(request.StreamID, http2.ErrCodeNo)
	}
	if !c.isFlushScheduled {
		c.isFlushScheduled = true
		time.AfterFunc(maxRefusalDelay, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.isFlushScheduled = false
			c.flushLocked()
		})
	}
}
