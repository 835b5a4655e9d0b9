package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// pollWait is how long one request of Invoke waits for the result, and pollSlack how much longer
	// a gateway may stay silent before Invoke tries another.
	pollWait  = 20 * time.Second
	pollSlack = 10 * time.Second

	networkRetryDelay = 50 * time.Millisecond
	// networkRetryWindow is how long Invoke and Enqueue go on while no gateway answers at all.
	networkRetryWindow = 10 * time.Second
)

// Request is an invocation to submit.
type Request struct {
	Function string
	// ID makes the request idempotent. If it is empty, a random one is used.
	ID    string
	Event []byte
	// isReplay makes ID name the failed invocation whose event is submitted.
	isReplay bool
}

// Invocation is a gateway's answer about an accepted invocation.
type Invocation struct {
	ID      string
	Version string
	// AcceptLatency is set in the answer to a submit.
	AcceptLatency time.Duration

	// Completed reports whether the remaining fields are set.
	Completed bool
	Body      []byte
	// FunctionError is the error type if the handler raised, crashed or timed out.
	FunctionError string
	Host          string
	Attempt       int
	// Start is api.StartRestore or api.StartReuse.
	Start        string
	StartLatency time.Duration
	// HostClockOffset is the cluster time minus the wall clock that the handler saw.
	HostClockOffset time.Duration
}

// RefusedError is a 429 or 503 response. After a 429 the request never runs. After a 503 the
// outcome is unknown, and a retry with ID completes once.
type RefusedError struct {
	*api.Problem
	ID         string
	RetryAfter time.Duration
}

func (e *RefusedError) Unwrap() error { return e.Problem }

// Submit sends request once, and waits up to wait for its result.
func (c *Client) Submit(ctx context.Context, request Request, wait time.Duration) (*Invocation, error) {
	return readInvocation(c.sendSubmit(ctx, c.newRotation()(), request, wait))
}

// submitUntilSilent fails when the gateway stays silent, but lets a large result take any time to arrive.
func (c *Client) submitUntilSilent(ctx context.Context, endpoint string, request Request, wait time.Duration) (*Invocation, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(wait+pollSlack, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	response, err := c.sendSubmit(ctx, endpoint, request, wait) //nolint:bodyclose // readInvocation closes it
	if err == nil {
		response.Body = timerResettingBody{response.Body, timer}
	}
	return readInvocation(response, err)
}

// timerResettingBody gives each Read pollSlack on timer.
type timerResettingBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b timerResettingBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(pollSlack)
	return b.ReadCloser.Read(buffer)
}

func (c *Client) sendSubmit(ctx context.Context, endpoint string, request Request, wait time.Duration) (*http.Response, error) {
	header := http.Header{}
	if request.ID != "" {
		if err := api.ValidateInvocationID(request.ID); err != nil {
			return nil, err
		}
		header.Set(api.HeaderIdempotencyKey, request.ID)
	}
	path := formatFunctionPath(request.Function) + "/invocations"
	if request.isReplay {
		path += "/" + url.PathEscape(request.ID) + "/replay"
	}
	return c.send(ctx, http.MethodPost, endpoint, path+formatWait(wait), header, bytes.NewReader(request.Event))
}

// Get reads an invocation's state, and waits up to wait for its result.
func (c *Client) Get(ctx context.Context, function, id string, wait time.Duration) (*Invocation, error) {
	return readInvocation(c.getInvocation(ctx, function, id, formatWait(wait)))
}

// GetLogs returns the end of what a completed invocation wrote to standard output and error.
func (c *Client) GetLogs(ctx context.Context, function, id string) ([]byte, error) {
	return c.readInvocationPart(ctx, function, id, "/logs")
}

func (c *Client) readInvocationPart(ctx context.Context, function, id, suffix string) ([]byte, error) {
	response, err := c.getInvocation(ctx, function, id, suffix)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readProblem(response)
	}
	return io.ReadAll(response.Body)
}

// Invoke submits request and returns its result. It retries refusals and lost connections under
// one ID until ctx ends, so the invocation completes at most once.
func (c *Client) Invoke(ctx context.Context, request Request) (*Invocation, error) {
	return c.submitWithRetries(ctx, request, pollWait)
}

// Enqueue is like Invoke but returns as soon as the invocation is accepted.
func (c *Client) Enqueue(ctx context.Context, request Request) (*Invocation, error) {
	return c.submitWithRetries(ctx, request, 0)
}

func (c *Client) submitWithRetries(ctx context.Context, request Request, wait time.Duration) (*Invocation, error) {
	if request.ID == "" {
		request.ID = uuid.NewString()
	}
	nextEndpoint := c.newRotation()
	var unreachableSince time.Time
	for {
		invocation, err := c.submitUntilSilent(ctx, nextEndpoint(), request, wait)
		var delay time.Duration
		switch refused, isRefused := errors.AsType[*RefusedError](err); {
		case err == nil && (invocation.Completed || wait == 0):
			return invocation, nil
		case err == nil:
			unreachableSince = time.Time{}
			continue
		case isRefused:
			unreachableSince, delay = time.Time{}, refused.RetryAfter
		case !isTemporaryError(err):
			return nil, err
		case unreachableSince.IsZero():
			unreachableSince = time.Now()
		case time.Since(unreachableSince) > networkRetryWindow:
			return nil, fmt.Errorf("invocation %s: %w", request.ID, err)
		default:
			delay = networkRetryDelay
		}
		if !clock.Sleep(ctx, delay) {
			return nil, fmt.Errorf("invocation %s: %w; last error: %w", request.ID, ctx.Err(), err)
		}
	}
}

// getInvocation requests an invocation's URL followed by suffix.
func (c *Client) getInvocation(ctx context.Context, function, id, suffix string) (*http.Response, error) {
	// An ID such as "." would be redirected to another resource.
	if err := api.ValidateInvocationID(id); err != nil {
		return nil, err
	}
	return c.sendIdempotent(ctx, http.MethodGet, formatFunctionPath(function)+"/invocations/"+url.PathEscape(id)+suffix, nil)
}

func formatWait(wait time.Duration) string {
	if wait <= 0 {
		return ""
	}
	return "?wait=" + url.QueryEscape(wait.String())
}

func readInvocation(response *http.Response, err error) (*Invocation, error) {
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	header := response.Header
	invocation := &Invocation{
		ID:            header.Get(api.HeaderInvocationID),
		Version:       header.Get(api.HeaderVersion),
		AcceptLatency: parseMilliseconds(header.Get(api.HeaderAcceptLatencyMs)),
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusAccepted:
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		// A load balancer's own refusal names no delay in milliseconds.
		retryAfter := cmp.Or(parseMilliseconds(header.Get(api.HeaderRetryAfterMs)), networkRetryDelay)
		return nil, &RefusedError{Problem: readProblem(response), ID: invocation.ID, RetryAfter: retryAfter}
	default:
		return nil, readProblem(response)
	}

	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, &url.Error{Op: "read result from", URL: response.Request.URL.String(), Err: err}
	}
	if response.StatusCode == http.StatusAccepted {
		return invocation, nil
	}
	invocation.Completed, invocation.Body = true, body
	invocation.FunctionError = header.Get(api.HeaderFunctionError)
	invocation.Host = header.Get(api.HeaderHost)
	invocation.Attempt, _ = strconv.Atoi(header.Get(api.HeaderAttempt))
	invocation.Start = header.Get(api.HeaderStart)
	invocation.StartLatency = parseMilliseconds(header.Get(api.HeaderStartLatencyMs))
	offset, _ := strconv.ParseInt(header.Get(api.HeaderHostClockOffsetNs), 10, 64)
	invocation.HostClockOffset = time.Duration(offset)
	return invocation, nil
}

// parseMilliseconds returns zero for a missing header.
func parseMilliseconds(text string) time.Duration {
	milliseconds, _ := strconv.ParseFloat(text, 64)
	return time.Duration(milliseconds * float64(time.Millisecond))
}
