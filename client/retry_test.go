package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/clock"
)

var errConnectionRefused = &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newFakeClient returns a client of the gateways "first" and "second". They issue change IDs, and pass all else to respond.
func newFakeClient(t *testing.T, respond roundTripFunc) *client.Client {
	transport := roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Path == "/v1/changes" {
			return newResponse(request, http.StatusCreated, `{"id": 1}`), nil
		}
		return respond(request)
	})
	c, err := client.New(client.Config{Endpoints: []string{"http://first", "http://second"}, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	return c
}

// newAcknowledgement returns the headers by which a gateway names the request that it answers.
func newAcknowledgement(request *http.Request) http.Header {
	return http.Header{
		api.HeaderInvocationID: {request.Header.Get(api.HeaderIdempotencyKey)}, api.HeaderVersion: {"v1"}, api.HeaderChangeID: {request.Header.Get(api.HeaderChangeID)},
	}
}

func newResponse(request *http.Request, status int, body string) *http.Response {
	return &http.Response{StatusCode: status, Header: newAcknowledgement(request), Body: io.NopCloser(strings.NewReader(body)), Request: request}
}

func TestInvokeOutlastsAnOutageUnlessItNeverConnected(t *testing.T) {
	for name, test := range map[string]struct {
		firstErr                  error
		hasDeadline, isSuccessful bool
	}{
		"the first try was sent":   {io.ErrUnexpectedEOF, false, true},
		"the caller has a timeout": {errConnectionRefused, true, true},
		"the endpoint is wrong":    {errConnectionRefused, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, outageEnd, nextErr := t.Context(), time.Now().Add(time.Minute), test.firstErr
			if test.hasDeadline {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, time.Hour)
				defer cancel()
			}
			_, err := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
				if time.Now().After(outageEnd) {
					return newResponse(request, http.StatusOK, "1"), nil
				}
				defer func() { nextErr = errConnectionRefused }()
				return nil, nextErr
			}).Invoke(ctx, client.Request{Function: "f"})
			require.Equal(t, test.isSuccessful, err == nil, "%s: %v", name, err)
		})
	}
}

func TestTokenWithALineBreakIsRefused(t *testing.T) {
	_, err := client.New(client.Config{Endpoints: []string{"http://first"}, Token: "first-half\nsecond-half"})
	require.ErrorContains(t, err, "line break")
	require.NotContains(t, err.Error(), "half")
}

func TestInvokeFailsIfEveryCleartextEndpointExpectsTLS(t *testing.T) {
	errCleartextReused := errors.New("the transport answers over its pooled cleartext connection")
	untrustedErr := &tls.CertificateVerificationError{Err: errors.New("unknown authority")}
	for name, test := range map[string]struct {
		tlsErrors    map[string]error
		isSuccessful bool
	}{
		"both expect TLS":      {map[string]error{"second": untrustedErr}, false},
		"one expects TLS":      {map[string]error{"second": io.ErrUnexpectedEOF}, true},
		"cleartext connection": {map[string]error{"first": errCleartextReused, "second": errCleartextReused}, true},
		"neither expects TLS":  {map[string]error{"first": tls.RecordHeaderError{}, "second": errConnectionRefused}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			outageEnd := time.Now().Add(time.Minute)
			_, err := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
				if request.URL.Scheme == "https" {
					require.Empty(t, request.Header.Get("Authorization"))
					if err := test.tlsErrors[request.URL.Hostname()]; err == nil {
						response := newResponse(request, http.StatusOK, "")
						response.TLS = &tls.ConnectionState{HandshakeComplete: true}
						return response, nil
					} else if !errors.Is(err, errCleartextReused) {
						return nil, err
					}
				} else if time.Now().Before(outageEnd) {
					return nil, io.ErrUnexpectedEOF
				}
				return newResponse(request, http.StatusOK, "1"), nil
			}).Invoke(t.Context(), client.Request{Function: "f"})
			if test.isSuccessful {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, "use https://", name)
			}
		})
	}
}

func TestInvokeReports429OnlyIfNoTryCanRun(t *testing.T) {
	for _, test := range []struct {
		firstStatus    int
		firstErr       error
		expectedStatus int
	}{{429, nil, 429}, {0, errConnectionRefused, 429}, {503, nil, 503}, {504, nil, 503}, {202, nil, 503}, {0, io.ErrUnexpectedEOF, 503}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Millisecond)
			defer cancel()
			tryCount := 0
			_, err := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
				if tryCount++; tryCount > 1 {
					return newResponse(request, http.StatusTooManyRequests, ""), nil
				} else if test.firstErr != nil {
					return nil, test.firstErr
				}
				return newResponse(request, test.firstStatus, ""), nil
			}).Invoke(ctx, client.Request{Function: "f", ID: "order-1"})
			refused, isRefused := errors.AsType[*client.RefusedError](err)
			require.True(t, isRefused, "%v", err)
			require.Equal(t, []any{test.expectedStatus, "order-1"}, []any{refused.Status, refused.ID}, "%+v", test)
		})
	}
}

func TestEnqueueWaitsForASlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tryCount := 0
		_, err := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
			tryCount++
			require.Equal(t, 1, tryCount)
			require.EqualValues(t, 5<<20, request.ContentLength)
			for clock.Sleep(request.Context(), time.Second) {
				if _, err := io.CopyN(io.Discard, request.Body, 64<<10); err != nil {
					return newResponse(request, http.StatusAccepted, ""), nil
				}
			}
			return nil, request.Context().Err()
		}).Enqueue(t.Context(), client.Request{Function: "f", Event: make([]byte, 5<<20)})
		require.NoError(t, err)
	})
}

func TestUpdateOutlastsAFullQueueAndGatewaysThatAreDown(t *testing.T) {
	for name, test := range map[string]struct {
		duration time.Duration
		downHost string
	}{"one is down and one is full": {time.Minute, "first"}, "both restart": {5 * time.Second, ""}} {
		synctest.Test(t, func(t *testing.T) {
			faultEnd := time.Now().Add(test.duration)
			_, err := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
				switch isFaulty := time.Now().Before(faultEnd); {
				case request.URL.Host == test.downHost || isFaulty && test.downHost == "":
					return nil, errConnectionRefused
				case isFaulty:
					return newResponse(request, http.StatusTooManyRequests, ""), nil
				}
				return newResponse(request, http.StatusCreated, `{"version": "v1"}`), nil
			}).Update(t.Context(), "f", api.UpdateRequest{})
			require.NoError(t, err, name)
		})
	}
}
