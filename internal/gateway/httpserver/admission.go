package httpserver

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/burst-runtime/burst/internal/gateway/admission"
)

// maxRefusalDelay lets a refusal share its system call and its packet with other responses.
const maxRefusalDelay = 4 * time.Millisecond

// Shedder decides on a request before it has a handler.
type Shedder interface {
	// Admit returns a refusal, or else the request's ticket, which may be nil. While it blocks, the connection is not read.
	Admit(method, path string, getHeader func(lowerCaseName string) string, isMultiplexed bool) (*admission.Ticket, *Refusal)
}

// Refusal is a response whose body fits one frame.
type Refusal struct {
	Status         int
	NamesAndValues []string
	Body           []byte
}

func (s *service) serveHTTP1(w http.ResponseWriter, r *http.Request) {
	ticket, refusal := s.shedder.Admit(r.Method, r.RequestURI, r.Header.Get, false)
	if refusal == nil {
		defer ticket.Release()
		s.handler.ServeHTTP(w, r.WithContext(admission.WithTicket(r.Context(), ticket)))
		return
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
	ticket, refusal := c.shedder.Admit(request.PseudoValue("method"), request.PseudoValue("path"), func(name string) string { return getHeader(request, name) }, true)
	c.mu.Lock()
	if refusal != nil {
		c.writeRefusalLocked(request, *refusal)
		return
	}
	s := c.newStream(request, ticket)
	c.streams[s.id] = s
	go s.serve(request.Fields, request.Truncated)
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
