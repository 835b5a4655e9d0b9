// Package probe sends single invocation requests and returns each response as it came.
//
// It is separate from the public client on purpose: a checker must see every refusal and transport
// error that a client library would retry, and must not share a parsing bug with the product.
package probe

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// streamsPerConnection stays below the 250 concurrent streams that HTTP/2 servers commonly allow.
	streamsPerConnection = 200
	minConnectionCount   = 8
	parallelDialCount    = 32
	clockSampleCount     = 20
	setupTimeout         = 30 * time.Second
)

// Request identifies an invocation.
type Request struct {
	Function string
	ID       string
	// Event is ignored by Get.
	Event []byte
	// Wait is the time for which the gateway may wait for the result.
	Wait time.Duration
	// isEventType is set by SubmitEvent.
	isEventType bool
}

// Response is one HTTP exchange. Durations are zero when their header is absent.
type Response struct {
	// Status is zero when no complete response arrived; Body then holds the transport error.
	Status int
	Body   []byte
	// SentAt is the time at which the request's headers were written, or zero.
	SentAt        time.Time
	Version       string
	Host          string
	FunctionError string
	Attempt       int
	Reused        bool
	HasRetryAfter bool
	RetryAfter    time.Duration
	// Gateway is the URL of the gateway that the request went to.
	Gateway string
	// GatewayDecision is the gateway's Burst-Accept-Latency-Ms.
	GatewayDecision time.Duration
	// Decision is GatewayDecision plus the time for which the request waited to be read. For a 503, and for an immediate
	// response without Burst-Read-Time, it is Elapsed, which includes the network and any delay in this process.
	Decision time.Duration
	// Elapsed is the time from the request's last byte to the response.
	Elapsed         time.Duration
	StartLatency    time.Duration
	HostClockOffset time.Duration

	readTimeHeader string
}

// IsAccepted reports whether the response confirms that the invocation is durable.
func (r Response) IsAccepted() bool {
	return r.Status == http.StatusOK || r.Status == http.StatusAccepted
}

// IsRefused reports whether the response is a 429 or a 503.
func (r Response) IsRefused() bool {
	return r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable
}

type connection struct {
	gateway   string
	transport *http.Transport
	health    *gatewayHealth
}

// Pool holds HTTP/2 connections to every gateway. It is safe for concurrent use.
type Pool struct {
	authorization string
	// Consecutive connections lead to different gateways.
	connections  []connection
	gatewayCount int
	readClocks   readClocks
}

// Open connects to the gateways with enough connections for concurrentRequestCount requests.
func Open(ctx context.Context, gateways []string, token string, concurrentRequestCount int) (*Pool, error) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	pool := &Pool{authorization: "Bearer " + token, readClocks: readClocks{byID: map[string]*readClock{}}}
	healths := make([]gatewayHealth, len(gateways))
	for pool.gatewayCount = len(gateways); len(pool.connections) < max(minConnectionCount, concurrentRequestCount/streamsPerConnection+1); {
		for index, gateway := range gateways {
			transport := &http.Transport{Protocols: &protocols, DisableCompression: true}
			pool.connections = append(pool.connections, connection{strings.TrimSuffix(gateway, "/"), transport, &healths[index]})
		}
	}
	var group errgroup.Group
	group.SetLimit(parallelDialCount)
	for _, connection := range pool.connections {
		group.Go(func() error {
			_, err := connection.getHealth(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

// Close closes the connections that have no request in flight.
func (p *Pool) Close() {
	for _, connection := range p.connections {
		connection.transport.CloseIdleConnections()
	}
}

// EstimateClockOffset returns cluster time minus this machine's wall clock, from the exchange with
// the shortest round trip. The error of the estimate is at most half of that round trip.
func (p *Pool) EstimateClockOffset(ctx context.Context) (offset, roundTrip time.Duration, err error) {
	for index := range clockSampleCount {
		connection := p.connections[index%len(p.connections)]
		sentAt := time.Now()
		response, err := connection.getHealth(ctx)
		elapsed := time.Since(sentAt)
		if err != nil {
			return 0, 0, err
		}
		clusterNs, err := strconv.ParseInt(response.Header.Get("Burst-Time-Ns"), 10, 64)
		if err != nil {
			return 0, 0, fmt.Errorf("read Burst-Time-Ns from %s: %w", connection.gateway, err)
		}
		if index == 0 || elapsed < roundTrip {
			offset, roundTrip = time.Unix(0, clusterNs).Sub(sentAt.Add(elapsed/2)), elapsed
		}
	}
	return offset, roundTrip, nil
}

// getHealth returns a response whose body is closed.
func (c connection) getHealth(ctx context.Context) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.gateway+"/healthz", nil)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("connect to gateway %s: %w", c.gateway, err)
	}
	return response, response.Body.Close()
}

// Submit sends the invocation once. Consecutive values of route select different gateways.
func (p *Pool) Submit(ctx context.Context, route int, request Request) Response {
	return p.send(ctx, route, http.MethodPost, "", request)
}

// SubmitEvent is Submit through Lambda's API with the invocation type Event.
func (p *Pool) SubmitEvent(ctx context.Context, route int, request Request) Response {
	request.isEventType = true
	return p.Submit(ctx, route, request)
}

// Get reads the invocation's state once.
func (p *Pool) Get(ctx context.Context, route int, request Request) Response {
	request.Event = nil
	return p.send(ctx, route, http.MethodGet, "/"+request.ID, request)
}

func (p *Pool) send(ctx context.Context, route int, method, pathSuffix string, request Request) Response {
	connection, ctx, release := p.selectConnection(ctx, route)
	defer release()
	url := connection.gateway + "/v1/functions/" + request.Function + "/invocations" + pathSuffix
	if request.isEventType {
		url = connection.gateway + "/2015-03-31/functions/" + request.Function + "/invocations"
	} else if request.Wait > 0 {
		url += "?wait=" + request.Wait.String()
	}
	var sentAt, lastByteAt atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		WroteHeaders: func() { sentAt.Store(new(time.Now())) },
		WroteRequest: func(httptrace.WroteRequestInfo) { lastByteAt.Store(new(time.Now())) },
	})
	startTime := time.Now()
	response, err := p.exchange(ctx, connection, method, url, request)
	if err != nil {
		response = Response{Body: []byte(err.Error())}
	}
	if at := sentAt.Load(); at != nil {
		response.SentAt = *at
	}
	response.Gateway, response.Decision = connection.gateway, response.GatewayDecision
	at := lastByteAt.Load()
	if at == nil {
		return response
	}
	response.Elapsed = time.Since(*at)
	wait, isMeasured := p.readClocks.measureWait(response.readTimeHeader, startTime, *at)
	response.Decision = max(response.Decision, min(response.Decision+wait, response.Elapsed))
	isImmediate := response.IsRefused() || response.IsAccepted() && request.Wait == 0
	isTimedHere := response.Status == http.StatusServiceUnavailable || isImmediate && !isMeasured
	if method == http.MethodPost && isTimedHere {
		response.Decision = max(response.Decision, response.Elapsed)
	}
	return response
}

func (p *Pool) exchange(ctx context.Context, connection connection, method, url string, request Request) (Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(request.Event))
	if err != nil {
		return Response{}, err
	}
	httpRequest.Header = http.Header{"Authorization": {p.authorization}, "Idempotency-Key": {request.ID}}
	if request.isEventType {
		httpRequest.Header.Set("X-Amz-Invocation-Type", "Event")
		httpRequest.Header.Set("X-Amz-Durable-Execution-Name", request.ID)
	}
	// Without GetBody, the transport cannot repeat a request unnoticed.
	httpRequest.GetBody = nil
	httpResponse, err := connection.transport.RoundTrip(httpRequest)
	if err != nil {
		return Response{}, err
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	header := httpResponse.Header
	attempt, _ := strconv.Atoi(header.Get("Burst-Attempt"))
	return Response{
		Status:          httpResponse.StatusCode,
		Body:            body,
		Version:         header.Get("Burst-Version"),
		Host:            header.Get("Burst-Host"),
		FunctionError:   header.Get("Burst-Function-Error"),
		Attempt:         attempt,
		Reused:          header.Get("Burst-Start") == "reuse",
		HasRetryAfter:   header.Get("Retry-After") != "" && header.Get("Retry-After-Ms") != "",
		RetryAfter:      parseDuration(header.Get("Retry-After-Ms"), time.Millisecond),
		GatewayDecision: parseDuration(header.Get("Burst-Accept-Latency-Ms"), time.Millisecond),
		StartLatency:    parseDuration(header.Get("Burst-Start-Latency-Ms"), time.Millisecond),
		HostClockOffset: parseDuration(header.Get("Burst-Host-Clock-Offset-Ns"), time.Nanosecond),
		readTimeHeader:  header.Get("Burst-Read-Time"),
	}, err
}

func parseDuration(text string, unit time.Duration) time.Duration {
	if text == "" {
		return 0
	}
	count, _ := strconv.ParseFloat(text, 64)
	return time.Duration(count * float64(unit))
}

// Sleep waits for duration and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
