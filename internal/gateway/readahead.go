package gateway

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// readAheadDelay is longer than a healthy catalog needs, and short beside the time for a decision.
	readAheadDelay = 10 * time.Millisecond
	// continueDelay is just under the second after which clients send a body without 100 Continue.
	continueDelay = 900 * time.Millisecond
)

// readAheadDuring calls wait, and meanwhile spools the body of r, because unread bytes occupy the receive window that all
// requests on an HTTP/2 connection share. It returns the whole body, which the caller must close unless there is an error.
func (d *spoolDirectory) readAheadDuring(w http.ResponseWriter, r *http.Request, wait func() error) (io.ReadCloser, error) {
	isLarge := r.ContentLength > maxPromptBodyBytes || strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/")
	if r.ProtoMajor == 1 || !isLarge {
		return io.NopCloser(r.Body), wait()
	}
	delay := readAheadDelay
	if r.Header.Get("Expect") != "" {
		delay = continueDelay
	}
	var prefix *spool
	var spoolErr error
	source, done := &stoppableReader{Reader: r.Body}, make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		defer close(done)
		prefix, spoolErr = d.create(w.Header(), func(file io.Writer) error {
			_, err := io.Copy(file, source)
			return err
		})
	})
	err := wait()
	if timer.Stop() {
		return io.NopCloser(r.Body), err
	}
	// A stream of httpserver, unlike one of net/http, accepts every deadline and stays readable after one has expired.
	controller := http.NewResponseController(w)
	source.isStopped.Store(true)
	_ = controller.SetReadDeadline(time.Unix(1, 0))
	<-done
	_ = controller.SetReadDeadline(time.Now().Add(uploadIdleTimeout))
	r.Header.Del("Expect") // The first read has sent 100 Continue.
	switch {
	case spoolErr != nil:
		return nil, spoolErr
	case err != nil:
		prefix.close()
		return nil, err
	}
	return prefixedBody{io.MultiReader(prefix.newReader(), r.Body), prefix}, nil
}

// stoppableReader ends when it is stopped or at any error, which an HTTP/2 stream repeats to its next reader.
type stoppableReader struct {
	io.Reader
	isStopped atomic.Bool
}

func (s *stoppableReader) Read(buffer []byte) (int, error) {
	byteCount, err := s.Reader.Read(buffer)
	if err != nil || s.isStopped.Load() {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// prefixedBody is a request body whose first bytes are in a spool.
type prefixedBody struct {
	io.Reader
	prefix *spool
}

func (b prefixedBody) Close() error {
	b.prefix.close()
	return nil
}
