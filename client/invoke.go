package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
)

// Request is an invocation to submit.
type Request struct {
	Function string
	// ID makes the request idempotent. If it is empty, a random one is used.
	ID    string
	Event []byte
	// IsQueued accepts the invocation without a slot, to run Delay later at the earliest.
	IsQueued bool
	Delay    time.Duration
	// isReplay makes ID name the failed invocation whose event is submitted.
	isReplay bool
}

// Invocation is a gateway's answer about an accepted invocation.
type Invocation struct {
	ID string
	// Version is empty for an invocation that has never left its queue.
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
	response, err := c.sendSubmit(ctx, c.newRotation()(), request, wait, bytes.NewReader(request.Event)) //nolint:bodyclose // readInvocation closes it
	if err != nil {
		return nil, err
	}
	return readInvocation(response, request.getExpectedID())
}

// getExpectedID returns "" if the gateway chooses the ID.
func (r Request) getExpectedID() string {
	if r.isReplay {
		return ""
	}
	return r.ID
}

func (c *Client) sendSubmit(ctx context.Context, endpoint string, request Request, wait time.Duration, event io.Reader) (*http.Response, error) {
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
	return c.send(ctx, http.MethodPost, endpoint, path+request.formatQuery(wait), header, event)
}

// Get reads an invocation's state, and waits up to wait for its result.
func (c *Client) Get(ctx context.Context, function, id string, wait time.Duration) (*Invocation, error) {
	response, err := c.getInvocation(ctx, function, id, formatWait(wait)) //nolint:bodyclose // readInvocation closes it
	if err != nil {
		return nil, err
	}
	return readInvocation(response, id)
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
	if err := checkHeader(response, api.HeaderInvocationID, id); err != nil {
		return nil, err
	}
	return io.ReadAll(response.Body)
}

// getInvocation requests an invocation's URL followed by suffix.
func (c *Client) getInvocation(ctx context.Context, function, id, suffix string) (*http.Response, error) {
	// An ID such as "." would be redirected to another resource.
	if err := api.ValidateInvocationID(id); err != nil {
		return nil, err
	}
	response, err := c.sendIdempotent(ctx, http.MethodGet, formatFunctionPath(function)+"/invocations/"+url.PathEscape(id)+suffix, nil)
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused {
		refused.ID = id // A load balancer's refusal has none.
	}
	return response, err
}

func formatWait(wait time.Duration) string {
	if wait <= 0 {
		return ""
	}
	return "?wait=" + url.QueryEscape(wait.String())
}

func readInvocation(response *http.Response, expectedID string) (*Invocation, error) {
	defer response.Body.Close()
	header := response.Header
	invocation := &Invocation{
		ID:            header.Get(api.HeaderInvocationID),
		Version:       header.Get(api.HeaderVersion),
		AcceptLatency: parseMilliseconds(header.Get(api.HeaderAcceptLatencyMs)),
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusAccepted:
		if err := checkHeader(response, api.HeaderInvocationID, expectedID); err != nil {
			return nil, err
		}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		// A load balancer's own refusal names no delay in milliseconds.
		retryAfter := cmp.Or(parseMilliseconds(header.Get(api.HeaderRetryAfterMs)), networkRetryDelay)
		return nil, &RefusedError{Problem: readProblem(response), ID: cmp.Or(invocation.ID, expectedID), RetryAfter: retryAfter}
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
