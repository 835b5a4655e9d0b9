// Package urlresponse reads a function's result as the response of a function URL, in Lambda's payload format 2.0.
package urlresponse

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// IDPrefix starts the ID of every invocation that a function URL submits.
const IDPrefix = "url:"

const maxHeaderBytes = 64 << 10

// streamSeparator follows the prelude of a streamed response. JSON cannot contain it.
var streamSeparator = make([]byte, 8)

// Response is an HTTP response. Body may alias the result.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// IsURLEvent reports whether a function URL has made event. An ID cannot tell, because other clients may choose one with IDPrefix.
func IsURLEvent(event []byte) bool {
	var decoded struct{ RequestContext struct{ RequestID string } }
	return json.Unmarshal(event, &decoded) == nil && strings.HasPrefix(decoded.RequestContext.RequestID, IDPrefix)
}

// DescribeFailure returns an error type if the invocation is a function URL's request or its replay, and result is a
// server error. Otherwise it returns "". It calls getEvent only if the ID and result leave that possible.
func DescribeFailure(invocationID string, result []byte, getEvent func() []byte) string {
	if !strings.HasPrefix(invocationID, IDPrefix) {
		return ""
	}
	if errorType := describeServerError(result); errorType != "" && IsURLEvent(getEvent()) {
		return errorType
	}
	return ""
}

func describeServerError(result []byte) string {
	switch response, err := Parse(result); {
	case err != nil:
		return "HTTP.MalformedResponse"
	case response.Status >= http.StatusInternalServerError:
		return "HTTP." + strconv.Itoa(response.Status)
	default:
		return ""
	}
}

// Parse follows Lambda's inference rule: JSON without a statusCode is the body of a 200.
func Parse(result []byte) (*Response, error) {
	if prelude, body, isStream := bytes.Cut(result, streamSeparator); isStream {
		return parseStream(prelude, body)
	}
	// A struct would also match "StatusCode" and "Body" in the function's own data.
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(result, &fields); err != nil && !json.Valid(result) {
		return nil, errors.New("it is neither JSON nor a stream with a JSON prelude")
	}
	if isAbsent(fields["statusCode"]) {
		return &Response{Status: http.StatusOK, Body: result}, nil
	}
	parsed, err := parseHead(fields)
	if err != nil {
		return nil, err
	}
	parsed.Body = []byte(formatValue(fields["body"]))
	if formatValue(fields["isBase64Encoded"]) == "true" {
		if parsed.Body, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(parsed.Body, "=\r\n")); err != nil {
			return nil, fmt.Errorf("isBase64Encoded is set, but body has %w", err)
		}
	}
	return parsed, nil
}

// parseStream reads what a runtime sends in Lambda's streaming mode.
func parseStream(prelude, body []byte) (*Response, error) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(prelude, &fields) != nil {
		return nil, errors.New("it is a stream whose prelude is not a JSON object")
	}
	parsed, err := parseHead(fields)
	if err == nil {
		parsed.Body = body
	}
	return parsed, err
}

// parseHead reads the status, headers and cookies.
func parseHead(fields map[string]json.RawMessage) (*Response, error) {
	status, err := strconv.Atoi(cmp.Or(formatValue(fields["statusCode"]), "200"))
	if err != nil || status < 200 || status > 599 {
		return nil, errors.New("statusCode must be an integer from 200 to 599")
	}
	header, err := parseHeaders(fields["headers"], fields["cookies"])
	if err != nil {
		return nil, err
	}
	var latin1 Latin1Headers
	if names := fields["latin1Headers"]; len(names) > maxHeaderBytes || !isAbsent(names) && json.Unmarshal(names, &latin1.Names) != nil {
		return nil, fmt.Errorf("latin1Headers must be an array of header names, of at most %d bytes", maxHeaderBytes)
	}
	return &Response{Status: status, Header: header}, latin1.RestoreBytes(header)
}

func parseHeaders(headers, cookies json.RawMessage) (http.Header, error) {
	if byteCount := len(headers) + len(cookies); byteCount > maxHeaderBytes {
		return nil, fmt.Errorf("headers and cookies have %d bytes, above the limit of %d", byteCount, maxHeaderBytes)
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
