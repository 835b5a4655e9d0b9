package httpserver

import (
	"context"
	"net/http"
)

// keepAliveWriter closes an HTTP/1 connection whose request's context has ended before the response begins. After any failed read,
// including a timeout or an abort, net/http cancels the context of the connection, and with it that of every later request.
type keepAliveWriter struct {
	http.ResponseWriter
	ctx           context.Context
	isHeaderFinal bool
}

func (w *keepAliveWriter) finalizeHeader() {
	if !w.isHeaderFinal && w.ctx.Err() != nil {
		w.Header().Set("Connection", "close")
	}
	w.isHeaderFinal = true
}

func (w *keepAliveWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *keepAliveWriter) WriteHeader(status int) {
	w.finalizeHeader()
	w.ResponseWriter.WriteHeader(status)
}

func (w *keepAliveWriter) Write(data []byte) (int, error) {
	w.finalizeHeader()
	return w.ResponseWriter.Write(data)
}

// FlushError implements http.ResponseController.Flush.
func (w *keepAliveWriter) FlushError() error {
	w.finalizeHeader()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
