package functionurl

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/gateway/invoker"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const maxResponseHeaderBytes = 64 << 10

// originWideHeaders would change how a browser treats the dashboard and every other function.
var originWideHeaders = []string{"Alt-Svc", "Clear-Site-Data", "Nel", "Report-To", "Service-Worker-Allowed", "Strict-Transport-Security"}

type response struct {
	status int
	header http.Header
	body   []byte
}

func (x *exchange) writeResponse(id string, state *wire.InvocationState) error {
	header := x.w.Header()
	header.Set(api.HeaderInvocationID, id)
	header.Set(api.HeaderVersion, hex.EncodeToString(state.Manifest))
	if state.Result == nil {
		return problem.New(http.StatusGatewayTimeout, "the invocation has not finished; repeat the request with its ID as the %s", api.HeaderIdempotencyKey)
	}
	maps.Copy(header, invoker.DescribeResult(state))
	if state.Result.FunctionError != "" {
		// The error object has a message and a stack trace, which are not for an anonymous caller.
		return problem.New(http.StatusBadGateway, "the function failed")
	}
	result, err := x.Invoker.LoadResult(x.r.Context(), x.w, x.function, id, state)
	if err != nil {
		return err
	}
	defer result.Release()
	parsed, err := parseResponse(result.Body)
	if err != nil {
		return problem.New(http.StatusBadGateway, "the function's response is malformed: %v", err)
	}
	deleteHopByHopHeaders(parsed.header)
	for name, values := range parsed.header {
		if !x.isReservedHeader(name) {
			header[name] = append(header[name], values...)
		}
	}
	header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), "application/json"))
	if parsed.status == http.StatusNoContent || parsed.status == http.StatusNotModified {
		parsed.body = nil
	}
	if _, err := strconv.ParseUint(header.Get("Content-Length"), 10, 63); err != nil || x.r.Method != http.MethodHead {
		header.Set("Content-Length", strconv.Itoa(len(parsed.body)))
	}
	x.addCORSHeaders()
	x.w.WriteHeader(parsed.status)
	result.Send(parsed.body)
	return nil
}

func (x *exchange) isReservedHeader(name string) bool {
	return slices.Contains(originWideHeaders, name) || strings.HasPrefix(name, "Burst-") ||
		x.handlesCORS() && strings.HasPrefix(name, "Access-Control-")
}

// parseResponse follows Lambda's inference rule: JSON without a statusCode is the body of a 200.
func parseResponse(result []byte) (*response, error) {
	// A struct would also match "StatusCode" and "Body" in the function's own data.
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(result, &fields); err != nil && !json.Valid(result) {
		return nil, errors.New("it is not JSON")
	}
	if isAbsent(fields["statusCode"]) {
		return &response{status: http.StatusOK, body: result}, nil
	}
	parsed := &response{body: []byte(formatValue(fields["body"]))}
	var err error
	if parsed.status, err = strconv.Atoi(formatValue(fields["statusCode"])); err != nil || parsed.status < 200 || parsed.status > 599 {
		return nil, errors.New("statusCode must be an integer from 200 to 599")
	}
	if formatValue(fields["isBase64Encoded"]) == "true" {
		if parsed.body, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(parsed.body, "=\r\n")); err != nil {
			return nil, fmt.Errorf("isBase64Encoded is set, but body has %w", err)
		}
	}
	parsed.header, err = parseHeaders(fields["headers"], fields["cookies"])
	return parsed, err
}

func parseHeaders(headers, cookies json.RawMessage) (http.Header, error) {
	if byteCount := len(headers) + len(cookies); byteCount > maxResponseHeaderBytes {
		return nil, fmt.Errorf("headers and cookies have %d bytes, above the limit of %d", byteCount, maxResponseHeaderBytes)
	}
	var fields map[string]json.RawMessage
	if !isAbsent(headers) && json.Unmarshal(headers, &fields) != nil {
		return nil, errors.New("headers must be an object")
	}
	header := http.Header{}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if err := addHeader(header, name, fields[name]); err != nil {
			return nil, err
		}
	}
	return header, addHeader(header, "Set-Cookie", cookies)
}

// addHeader takes one value or an array of them.
func addHeader(header http.Header, name string, encoded json.RawMessage) error {
	var values []json.RawMessage
	if json.Unmarshal(encoded, &values) != nil {
		values = []json.RawMessage{encoded}
	}
	for _, value := range slices.DeleteFunc(values, isAbsent) {
		text := formatValue(value)
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(text) {
			return fmt.Errorf("header %.80q has an invalid name or a control character in its value", name)
		}
		header.Add(name, text)
	}
	return nil
}

func isAbsent(value json.RawMessage) bool { return len(value) == 0 || string(value) == "null" }

// formatValue returns a string's content, nothing for null, and any other value as JSON.
func formatValue(value json.RawMessage) (text string) {
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return text
}
