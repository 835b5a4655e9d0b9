package origin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

var errBodyStalled = fmt.Errorf("the bucket sent no further byte of its response for %s", bucketTimeout)

// idleTimeoutTransport fails a response whose body stalls. http.Transport bounds only the wait for the headers.
type idleTimeoutTransport struct{ http.RoundTripper }

func (t idleTimeoutTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = idleTimeoutBody{ReadCloser: response.Body, cancel: cancel}
	return response, nil
}

type idleTimeoutBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b idleTimeoutBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(bucketTimeout, func() { b.cancel(errBodyStalled) }).Stop()
	return b.ReadCloser.Read(buffer)
}

func (b idleTimeoutBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
