package gateway

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// uploadIdleTimeout ends a deploy whose client has stopped sending, so that it leaves the deploy queue.
const uploadIdleTimeout = time.Minute

// uploadBody is a request body of which each Read fails after timeout without data.
type uploadBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
	// isBroken tells a connection that failed from a request that is malformed.
	isBroken atomic.Bool
}

func (b *uploadBody) Read(buffer []byte) (byteCount int, err error) {
	if err = b.controller.SetReadDeadline(time.Now().Add(b.timeout)); err == nil {
		// A deadline that remained would cancel the request while the server works on it.
		defer b.controller.SetReadDeadline(time.Time{}) //nolint:errcheck // the same call has just succeeded
		byteCount, err = b.ReadCloser.Read(buffer)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		b.isBroken.Store(true)
	}
	return byteCount, err
}
