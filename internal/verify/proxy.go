package verify

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/burst-runtime/burst/client"
)

// The ways in which changeProxy treats an administrative request. Except in modeCopy, the client sees a lost
// connection and the gateway does not.
const (
	// modeDelay holds the first try. The client's next try passes.
	modeDelay = "delay"
	// modeAbandon holds the first try and drops the others, so the call fails.
	modeAbandon = "abandon"
	// modeRepeat delivers the first try, drops its response, and holds a copy.
	modeRepeat = "repeat"
	// modeCopy passes the first try, and holds a copy.
	modeCopy = "copy"
	// modeStall delivers the first try except for the last stalledBytes of its body.
	modeStall = "stall"

	stalledBytes = 1024
)

var errConnectionDropped = errors.New("the verifier's proxy has dropped the connection")

// changeProxy stands between one sequential client and the gateways.
type changeProxy struct {
	next http.RoundTripper
	// ctx bounds the held request, which outlives its client's call.
	ctx context.Context
	// mode is empty while requests pass unchanged.
	mode string
	// deliver completes the held request and returns its status. It is nil until one is held.
	deliver func() (int, error)
}

func newChangeProxy(ctx context.Context) *changeProxy {
	return &changeProxy{next: client.NewHTTPClient().Transport, ctx: ctx}
}

// CloseIdleConnections lets client.Client.Close reach the connections.
func (p *changeProxy) CloseIdleConnections() {
	(&http.Client{Transport: p.next}).CloseIdleConnections()
}

func (p *changeProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	isChange := request.Method != http.MethodGet && !strings.HasSuffix(request.URL.Path, "/v1/changes")
	if p.mode == "" || !isChange || p.deliver != nil && p.mode != modeAbandon {
		return p.next.RoundTrip(request)
	}
	var body []byte
	if request.Body != nil {
		defer request.Body.Close()
		var err error
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	if p.deliver == nil {
		p.holdRequest(request.Clone(p.ctx), body)
	}
	if p.mode == modeCopy {
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
		return p.next.RoundTrip(request)
	}
	return nil, errConnectionDropped
}

func (p *changeProxy) holdRequest(request *http.Request, body []byte) {
	send := func(body io.Reader) (int, error) {
		request := request.Clone(p.ctx)
		request.Body, request.GetBody = io.NopCloser(body), nil
		response, err := p.next.RoundTrip(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	p.deliver = func() (int, error) { return send(bytes.NewReader(body)) }
	switch p.mode {
	case modeRepeat:
		_, _ = p.deliver() // The client retries whatever the outcome.
	case modeStall:
		reader, writer := io.Pipe()
		context.AfterFunc(p.ctx, func() { writer.CloseWithError(p.ctx.Err()) })
		var status int
		var err error
		done := make(chan struct{})
		go func() {
			defer close(done)
			defer reader.Close()
			status, err = send(reader)
		}()
		// A write fails only if the gateway has answered or failed, which send reports.
		headBytes := max(0, len(body)-stalledBytes)
		_, _ = writer.Write(body[:headBytes])
		p.deliver = func() (int, error) {
			_, _ = writer.Write(body[headBytes:])
			writer.Close()
			<-done
			return status, err
		}
	}
}
