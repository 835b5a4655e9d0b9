package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/frontend/httplimit"
)

// writeStepBytes is the most that a client must take within one write timeout.
const writeStepBytes = 64 << 10

// unchargedWriteBytes are part of the charge for every request.
const unchargedWriteBytes = 4 << 10

// LimitWriteTime aborts a response of which the client takes no writeStepBytes within timeout. Unlike
// http.Server.WriteTimeout, it does not count the time that next spends between its writes.
func LimitWriteTime(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := &timeoutWriter{ResponseWriter: w, ctx: r.Context(), timeout: timeout}
		// The server flushes its buffer after the handler has returned.
		defer func() { writer.setDeadline(time.Now().Add(timeout)) }()
		next.ServeHTTP(writer, r)
	})
}

type timeoutWriter struct {
	http.ResponseWriter
	ctx     context.Context
	timeout time.Duration
}

func (w *timeoutWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *timeoutWriter) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // fails only on a closed connection
}

func (w *timeoutWriter) Write(data []byte) (total int, err error) {
	if len(data) > unchargedWriteBytes {
		httplimit.Charge(w.ctx, int64(len(data)))
		defer httplimit.Charge(w.ctx, -int64(len(data)))
	}
	defer w.setDeadline(time.Time{})
	for step := range slices.Chunk(data, writeStepBytes) {
		w.setDeadline(time.Now().Add(w.timeout))
		byteCount, err := w.ResponseWriter.Write(step)
		if total += byteCount; err != nil {
			return total, err
		}
	}
	return total, nil
}

// FlushError implements http.ResponseController.Flush.
func (w *timeoutWriter) FlushError() error {
	defer w.setDeadline(time.Time{})
	w.setDeadline(time.Now().Add(w.timeout))
	return http.NewResponseController(w.ResponseWriter).Flush()
}
