// Package problem writes errors as application/problem+json.
package problem

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
)

const (
	maxDiscardedBytes = 64 << 20
	discardTimeout    = 5 * time.Second
)

// New returns an error that Write sends with an HTTP status.
func New(httpStatus int, format string, arguments ...any) *api.Problem {
	return &api.Problem{Title: http.StatusText(httpStatus), Status: httpStatus, Detail: fmt.Sprintf(format, arguments...)}
}

var httpStatusByCode = map[codes.Code]int{
	codes.InvalidArgument:    http.StatusBadRequest,
	codes.NotFound:           http.StatusNotFound,
	codes.FailedPrecondition: http.StatusConflict,
	codes.Aborted:            http.StatusConflict,
}

// From classifies err. An error that is neither a problem nor another node's refusal of the request
// means that a node failed, so the client may try again.
func From(err error) *api.Problem {
	if known, ok := errors.AsType[*api.Problem](err); ok {
		return known
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return New(http.StatusRequestEntityTooLarge, "the request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	rpcStatus := status.Convert(err)
	if httpStatus, ok := httpStatusByCode[rpcStatus.Code()]; ok {
		return New(httpStatus, "%s", rpcStatus.Message())
	}
	return New(http.StatusServiceUnavailable, "%s", rpcStatus.Message())
}

// Write sends err as the response.
func Write(w http.ResponseWriter, err error) {
	document := From(err)
	header := w.Header()
	header.Set("Content-Type", api.ProblemContentType)
	if document.Status == http.StatusServiceUnavailable && header.Get("Retry-After") == "" {
		SetRetryAfter(header, time.Second)
	}
	if document.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	w.WriteHeader(document.Status)
	_ = json.NewEncoder(w).Encode(document) // fails only when the client has gone
}

// SetRetryAfter gives delay in milliseconds, and rounded up to seconds.
func SetRetryAfter(header http.Header, delay time.Duration) {
	milliseconds := max(delay.Milliseconds(), 1)
	header.Set("Retry-After", strconv.FormatInt((milliseconds+999)/1000, 10))
	header.Set(api.HeaderRetryAfterMs, strconv.FormatInt(milliseconds, 10))
}

// HandlerFunc is an HTTP handler that returns its error instead of writing it.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

func (handle HandlerFunc) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := handle(w, r); err != nil {
		DiscardBody(w, r)
		Write(w, err)
	}
}

// DiscardBody reads the rest of a refused request, within limits. Many HTTP/1 clients send the whole
// body before they read the response, and would otherwise see a connection reset in place of the error.
func DiscardBody(w http.ResponseWriter, r *http.Request) {
	isBodyComing := r.ProtoMajor == 1 && r.ContentLength != 0 && r.Header.Get("Expect") == ""
	if isBodyComing && r.ContentLength <= maxDiscardedBytes && http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		// Unless the connection closes, net/http reads the rest of the body before it sends the response, and the connection
		// counts as idle meanwhile.
		if _, err := io.CopyN(io.Discard, r.Body, maxDiscardedBytes); err != nil && !errors.Is(err, io.EOF) {
			w.Header().Set("Connection", "close")
		}
	}
}
