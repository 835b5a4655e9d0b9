package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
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
	// An event above largeEventBytes can delay a ping beyond silenceTimeout on a slow link.
	largeEventBytes = 64 << 10

	networkRetryDelay = 50 * time.Millisecond
	// networkRetryWindow is how long a call goes on that has reached no gateway, so that a wrong endpoint is an error.
	networkRetryWindow = 10 * time.Second
)

// Invoke submits request and returns its result. It retries refusals and lost connections under one ID until ctx
// ends, so the invocation completes at most once. If ctx has no deadline and no connection to any gateway succeeds,
// or if every endpoint is an http:// URL of a TLS port, it fails after 10 s.
// The error wraps a 429 only if no try can have been accepted.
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
	_, hasDeadline := ctx.Deadline()
	sender, nextEndpoint := c, c.newRotation()
	var unreachableSince time.Time
	var hasConnected, hasResponse, mayBeAccepted bool
	for {
		invocation, err := sender.submitUntilSilent(ctx, nextEndpoint(), request, wait)
		refused, isRefused := errors.AsType[*RefusedError](err)
		hasConnected = hasConnected || !isConnectError(err)
		hasResponse = hasResponse || !isNetworkError(err)
		if !isRefused || refused.Status != http.StatusTooManyRequests {
			mayBeAccepted = mayBeAccepted || err == nil || isTemporaryError(err) && !isConnectError(err)
		} else if mayBeAccepted {
			err = &RefusedError{ID: request.ID, RetryAfter: refused.RetryAfter, Problem: &api.Problem{
				Title: http.StatusText(http.StatusServiceUnavailable), Status: http.StatusServiceUnavailable,
				Detail: "an earlier try may have been accepted, so retry with the same ID; the last try was refused: " + refused.Detail,
			}}
		}
		if isNetworkError(err) && !isConnectError(err) && len(request.Event) > largeEventBytes {
			sender = c.withOwnConnection()
		}
		var delay time.Duration
		switch {
		case err == nil && (invocation.Completed || wait == 0):
			return invocation, nil
		case err == nil:
			unreachableSince = time.Time{}
			continue
		case isRefused:
			unreachableSince, delay = time.Time{}, refused.RetryAfter
		case !isTemporaryError(err) && mayBeAccepted:
			return nil, fmt.Errorf("an earlier try of invocation %s may have been accepted; the last one failed: %w", request.ID, err)
		case !isTemporaryError(err):
			return nil, err
		case unreachableSince.IsZero():
			unreachableSince = time.Now()
		case time.Since(unreachableSince) <= networkRetryWindow:
			delay = networkRetryDelay
		case !hasConnected && !hasDeadline:
			return nil, fmt.Errorf("invocation %s: %w", request.ID, err)
		case !hasResponse && !slices.ContainsFunc(c.endpoints, func(endpoint string) bool { return !c.isTLSExpected(ctx, endpoint) }):
			return nil, fmt.Errorf("invocation %s: the port of %s expects TLS, so use https://: %w", request.ID, strings.Join(c.endpoints, " and "), err)
		default:
			unreachableSince = time.Now()
			if c.reportOutage != nil {
				c.reportOutage(fmt.Errorf("invocation %s: %w", request.ID, err))
			}
		}
		if !clock.Sleep(ctx, delay) {
			return nil, fmt.Errorf("invocation %s: %w; last error: %w", request.ID, ctx.Err(), err)
		}
	}
}

// submitUntilSilent fails when the gateway stays silent, but lets a large event or result take any time to arrive.
func (c *Client) submitUntilSilent(ctx context.Context, endpoint string, request Request, wait time.Duration) (*Invocation, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(wait+pollSlack, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var event io.Reader = bytes.NewReader(request.Event)
	if len(request.Event) > largeEventBytes {
		// The end of the event is still in socket buffers after its last Read.
		event = sizedBody{timerResettingBody{io.NopCloser(event), timer, wait + uploadSilenceTimeout}, int64(len(request.Event))}
	}
	response, err := c.sendSubmit(ctx, endpoint, request, wait, event) //nolint:bodyclose // readInvocation closes it
	if err != nil {
		return nil, err
	}
	response.Body = timerResettingBody{response.Body, timer, pollSlack}
	return readInvocation(response, request.getExpectedID())
}

// timerResettingBody gives each Read timeout on timer.
type timerResettingBody struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (b timerResettingBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	return b.ReadCloser.Read(buffer)
}
