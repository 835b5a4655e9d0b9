// Package client calls a burst cluster through its gateways.
//
//	c, err := client.New(client.Config{Endpoints: []string{"https://burst.example"}, Token: token})
//	invocation, err := c.Invoke(ctx, client.Request{Function: "payment", ID: orderID, Event: event})
//
// An error response is an *api.Problem. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// A quiet connection is pinged, and a gateway that stays silent counts as failed.
	pingInterval   = time.Second
	silenceTimeout = 2 * time.Second
	// uploadSilenceTimeout replaces silenceTimeout where a ping waits behind the 1 MiB that an upload has in flight.
	uploadSilenceTimeout = 30 * time.Second
)

// Config configures a Client.
type Config struct {
	// Endpoints are gateway URLs. Requests rotate over them.
	Endpoints []string
	Token     string
	// HTTPClient defaults to NewHTTPClient(). Its CheckRedirect is ignored: a redirect is always an error.
	HTTPClient *http.Client
	// ReportOutage, if set, receives the last error every 10 s while Invoke or Enqueue retries without any answer.
	ReportOutage func(error)
}

// Client is a connection to a cluster.
type Client struct {
	bundles       bundle.Cache
	endpoints     []string
	authorization string
	httpClient    *http.Client
	reportOutage  func(error)
	callCount     atomic.Uint64
}

// New checks config and returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no gateway endpoint is configured")
	}
	c := &Client{authorization: "Bearer " + strings.TrimSpace(config.Token), reportOutage: config.ReportOutage}
	if !httpguts.ValidHeaderFieldValue(c.authorization) {
		return nil, errors.New("the token contains a line break or another control character")
	}
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(strings.TrimSpace(endpoint))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, fmt.Errorf("endpoint %q must be an http:// or https:// URL", endpoint)
		}
		c.endpoints = append(c.endpoints, strings.TrimSuffix(parsed.String(), "/"))
	}
	c.httpClient = new(*cmp.Or(config.HTTPClient, NewHTTPClient()))
	// After 301, 302 and 303, net/http repeats a request as a GET, whose 200 acknowledges nothing.
	c.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return c, nil
}

// NewHTTPClient returns a client that multiplexes requests over HTTP/2, with prior knowledge on
// cleartext connections.
func NewHTTPClient() *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols:           protocols,
		DisableCompression:  true,
		DialContext:         (&net.Dialer{Timeout: silenceTimeout}).DialContext,
		TLSHandshakeTimeout: silenceTimeout,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: silenceTimeout},
	}}
}

// Close closes idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// newRotation returns the endpoints for the tries of one call. Calls start at successive endpoints,
// and each call visits them all before it repeats one.
func (c *Client) newRotation() (next func() string) {
	index := c.callCount.Add(1) - 1
	return func() string {
		endpoint := c.endpoints[index%uint64(len(c.endpoints))]
		index++
		return endpoint
	}
}

// sizedBody is a request body whose length net/http cannot infer.
type sizedBody struct {
	io.Reader
	byteCount int64
}

// withOwnConnection returns a client for uploads. It shares no connection between requests, and waits longer for a ping.
func (c *Client) withOwnConnection() *Client {
	httpClient := *c.httpClient
	if shared, ok := httpClient.Transport.(*http.Transport); ok {
		transport := shared.Clone()
		transport.DisableKeepAlives = true
		if transport.HTTP2 != nil {
			transport.HTTP2.PingTimeout = max(transport.HTTP2.PingTimeout, uploadSilenceTimeout)
		}
		httpClient.Transport = transport
	}
	return &Client{authorization: c.authorization, httpClient: &httpClient}
}

func (c *Client) send(ctx context.Context, method, endpoint, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, endpoint+path, body)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	if sized, isSized := body.(sizedBody); isSized {
		request.ContentLength = sized.byteCount
	}
	request.Header.Set("Authorization", c.authorization)
	response, err := c.httpClient.Do(request)
	if err == nil && response.Header.Get(api.HeaderFunctionURL) != "" {
		defer response.Body.Close()
		return nil, newForeignResponseError(response, "a function URL sent it")
	}
	return response, err
}

// sendIdempotent tries each endpoint until one responds with anything but a temporary failure. Every request but a GET is an
// administrative change. An endpoint may be a load balancer, so after a lost response a change is repeated for networkRetryWindow,
// and any other request once.
func (c *Client) sendIdempotent(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	send, tries := c.send, &change{issuer: c, sender: c}
	isDiskLoss := method == http.MethodPost && strings.HasPrefix(path, "/v1/nodes/") && strings.HasSuffix(path, diskLostSuffix)
	if method != http.MethodGet && path != acceptLossPath && path != finalizePath && !isDiskLoss && !isInvocationPath(path) && path != api.JoinTokensPath {
		send = tries.send
	}
	nextEndpoint := c.newRotation()
	var firstLossTime time.Time
	for tryCount := 1; ; tryCount++ {
		response, err := send(ctx, method, nextEndpoint(), path, nil, bytes.NewReader(body))
		if err == nil && response.StatusCode == http.StatusServiceUnavailable && isInvocationPath(path) {
			_, err = readInvocation(response, "") // a *RefusedError
		} else if err == nil && isTemporaryStatus(response.StatusCode) {
			err = decodeResponse(response, nil)
		} else if !isTemporaryError(err) {
			return response, err
		}
		if firstLossTime.IsZero() && isResponseLost(err) {
			firstLossTime = time.Now()
		}
		repeatsLoss := !firstLossTime.IsZero() && (tryCount == 1 || tries.id != 0 && time.Since(firstLossTime) < networkRetryWindow)
		if tryCount < len(c.endpoints) && ctx.Err() == nil || repeatsLoss && clock.Sleep(ctx, networkRetryDelay) {
			continue
		}
		return nil, tries.describeUnanswered(err)
	}
}

// isResponseLost reports whether a temporary error is anything but a gateway's own answer or a failure to connect.
func isResponseLost(err error) bool {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return problem.Status != http.StatusServiceUnavailable
	}
	return !isConnectError(err)
}

func isNetworkError(err error) bool {
	_, ok := errors.AsType[*url.Error](err)
	return ok
}

// isConnectError reports whether a request failed before any of it was sent.
func isConnectError(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	return isOperation && operation.Op == "dial" || isUntrusted || isNotTLS || errors.Is(err, http.ErrSchemeMismatch)
}

// isTLSExpected reports whether endpoint is an http:// URL whose port completes a TLS handshake. Such a port closes a
// cleartext connection just as a gateway that crashes does.
func (c *Client) isTLSExpected(ctx context.Context, endpoint string) bool {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "http" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80"))+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.httpClient.Do(request)
	if err == nil {
		response.Body.Close()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	// An HTTP/2 transport pools connections by host and port, so it may have sent the request over a cleartext one.
	return err == nil && response.TLS != nil || isUntrusted
}

// isTemporaryStatus reports whether another try may succeed. A gateway that is cut off from the
// cluster answers 503, and a load balancer whose gateway has failed 502 or 504.
func isTemporaryStatus(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

// IsTemporaryError reports whether a request that has failed with err, such as during a restart, may succeed if it is repeated.
func IsTemporaryError(err error) bool { return isTemporaryError(err) }

// isTemporaryError reports whether err is a network error or has a temporary status.
func isTemporaryError(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isNetworkError(err) || isProblem && isTemporaryStatus(problem.Status)
}

// callJSON makes an idempotent request. input and output may be nil.
func (c *Client) callJSON(ctx context.Context, method, path string, input, output any) error {
	var body []byte
	if input != nil {
		var err error
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	response, err := c.sendIdempotent(ctx, method, path, body)
	if err != nil {
		return err
	}
	return decodeResponse(response, output)
}

func formatFunctionPath(function string) string { return "/v1/functions/" + url.PathEscape(function) }
