package gateway

import (
	"io"
	"net/http"
	"time"
)

// uploadIdleTimeout ends a deploy whose client has stopped sending, so that it leaves the deploy queue.
const uploadIdleTimeout = time.Minute

// idleTimeoutBody is a request body of which each Read fails after timeout without data.
type idleTimeoutBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
}

func (b idleTimeoutBody) Read(buffer []byte) (int, error) {
	if err := b.controller.SetReadDeadline(time.Now().Add(b.timeout)); err != nil {
		return 0, err
	}
	// A deadline that remained would cancel the request while the server works on it.
	defer b.controller.SetReadDeadline(time.Time{}) //nolint:errcheck // the same call has just succeeded
	return b.ReadCloser.Read(buffer)
}
