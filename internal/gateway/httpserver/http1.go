package httpserver

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"
)

// maxHTTP1QueueDelay is long, because net/http has done half of a request's work before it can be refused. With
// clients that retry at once, early refusals would take the CPU from the requests that are admitted.
const maxHTTP1QueueDelay = time.Second

// pollerGate admits a few HTTP/1 requests for each pass of Go's network poller, and parks the others.
//
// The poller serves its sockets in turn. If thousands of clients each had a request ready, a store's reply would wait
// behind them all, and every decision would miss its deadline. A parked request keeps its client from sending another.
type pollerGate struct {
	// The last ticket of a pass is true. Its holder writes to the pipe, whose reader issues the next tickets.
	tickets chan bool
	pipe    *os.File
}

// startPollerGate returns a gate that works until ctx ends.
func startPollerGate(ctx context.Context, ticketCount int) (*pollerGate, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a pipe for HTTP/1 admission: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = writer.Close() })
	g := &pollerGate{tickets: make(chan bool, ticketCount), pipe: writer}
	go func() {
		defer reader.Close()
		for buffer, err := make([]byte, 1), error(nil); err == nil; _, err = reader.Read(buffer) {
			for index := range ticketCount {
				g.tickets <- index == ticketCount-1
			}
		}
	}()
	return g, nil
}

func (g *pollerGate) admit(ctx context.Context) bool {
	var isLast bool
	select {
	case isLast = <-g.tickets:
	default:
		select {
		case isLast = <-g.tickets:
		case <-time.After(maxHTTP1QueueDelay):
			return false
		case <-ctx.Done():
			return false
		}
	}
	if isLast {
		_, _ = g.pipe.Write([]byte{0}) // fails only when the server has stopped
	}
	return true
}

func (s *service) serveHTTP1(w http.ResponseWriter, r *http.Request) {
	startTime := time.Now()
	if account, isRefusable := s.shedder.Classify(r.Method, r.RequestURI, r.Header.Get); account == "" || s.gate.admit(r.Context()) || !isRefusable {
		s.handler.ServeHTTP(w, r)
		return
	}
	refusal := s.shedder.Refuse(r.RequestURI, r.Header.Get, time.Since(startTime))
	for index := 0; index < len(refusal.NamesAndValues); index += 2 {
		w.Header().Set(refusal.NamesAndValues[index], refusal.NamesAndValues[index+1])
	}
	w.WriteHeader(refusal.Status)
	_, _ = w.Write(refusal.Body) // fails only when the client has gone
}
