// Package client calls a burst cluster through its gateways.
//
//	c, err := client.New(client.Config{Endpoints: []string{"https://burst.example"}, Token: token})
//	invocation, err := c.Invoke(ctx, client.Request{Function: "payment", ID: orderID, Event: event})
//
// An error response is an *api.Problem. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"context"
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

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
)

const (
	// maxProblemBytes bounds how much of an error response is read.
	maxProblemBytes = 1 << 20

	// A quiet connection is pinged, and a gateway that stays silent counts as failed.
	pingInterval   = time.Second
	silenceTimeout = 2 * time.Second
)

// Config configures a Client.
type Config struct {
	// Endpoints are gateway URLs. Requests rotate over them.
	Endpoints []string
	Token     string
	// HTTPClient defaults to NewHTTPClient().
	HTTPClient *http.Client
}

// Client is a connection to a cluster.
type Client struct {
	bundles       bundle.Cache
	endpoints     []string
	authorization string
	httpClient    *http.Client
	callCount     atomic.Uint64
}

// New checks config and returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no gateway endpoint is configured")
	}
	c := &Client{authorization: "Bearer " + strings.TrimSpace(config.Token), httpClient: config.HTTPClient}
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(strings.TrimSpace(endpoint))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, fmt.Errorf("endpoint %q must be an http:// or https:// URL", endpoint)
		}
		c.endpoints = append(c.endpoints, strings.TrimSuffix(parsed.String(), "/"))
	}
	if c.httpClient == nil {
		c.httpClient = NewHTTPClient()
	}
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

func (c *Client) send(ctx context.Context, method, endpoint, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, endpoint+path, body)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", c.authorization)
	return c.httpClient.Do(request)
}

// sendIdempotent tries each endpoint at most once, until one responds with anything but a temporary
// failure. Every request but a GET is an administrative change.
func (c *Client) sendIdempotent(ctx context.Context, method, path string, body []byte) (response *http.Response, err error) {
	send := c.send
	if method != http.MethodGet {
		send = (&change{client: c}).send
	}
	nextEndpoint := c.newRotation()
	for range c.endpoints {
		if response != nil {
			response.Body.Close()
		}
		response, err = send(ctx, method, nextEndpoint(), path, nil, bytes.NewReader(body))
		isTemporary := isTemporaryError(err) || err == nil && isTemporaryStatus(response.StatusCode)
		if !isTemporary || ctx.Err() != nil {
			break
		}
	}
	return response, err
}

func isNetworkError(err error) bool {
	_, ok := errors.AsType[*url.Error](err)
	return ok
}

// isTemporaryStatus reports whether another try may succeed. A gateway that is cut off from the
// cluster answers 503, and a load balancer whose gateway has failed 502 or 504.
func isTemporaryStatus(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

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

// decodeResponse closes the response's body.
func decodeResponse(response *http.Response, output any) error {
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(response)
	}
	if output == nil {
		return nil
	}
	if err := json.NewDecoder(response.Body).Decode(output); err != nil {
		return fmt.Errorf("decode response of %s: %w", response.Request.URL.Path, err)
	}
	return nil
}

func readProblem(response *http.Response) *api.Problem {
	problem := &api.Problem{Detail: http.StatusText(response.StatusCode)}
	// A proxy's error page is not JSON; the status then stands alone.
	_ = json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem)
	problem.Status = response.StatusCode
	return problem
}

func formatFunctionPath(function string) string { return "/v1/functions/" + url.PathEscape(function) }
