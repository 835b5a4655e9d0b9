package httpadapter

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-lambda-go/events"
	"golang.org/x/net/http/httpguts"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

// eventPath receives the events that are no HTTP requests, as with AWS's Lambda Web Adapter.
const eventPath = "/events"

// request is an event as the server gets it.
type request struct {
	method, target string
	header         http.Header
	body           []byte
	// isFromURL is set if the event has Lambda's payload format 2.0, which the result then has too.
	isFromURL bool
}

func decodeEvent(event []byte) (r request, err error) {
	var payload struct {
		events.LambdaFunctionURLRequest
		urlresponse.Latin1Headers
	}
	if json.Unmarshal(event, &payload) != nil || payload.Version != "2.0" || payload.RequestContext.HTTP.Method == "" {
		return request{method: http.MethodPost, target: eventPath, header: http.Header{"Content-Type": {"application/json"}}, body: event}, nil
	}
	r = request{method: payload.RequestContext.HTTP.Method, target: cmp.Or(payload.RawPath, "/"), header: http.Header{}, body: []byte(payload.Body), isFromURL: true}
	if payload.RawQueryString != "" {
		r.target += "?" + payload.RawQueryString
	}
	isForbidden := func(character rune) bool { return character <= ' ' || character == 0x7f }
	if !httpguts.ValidHeaderFieldName(r.method) || !strings.HasPrefix(r.target, "/") || strings.ContainsFunc(r.target, isForbidden) {
		return r, fmt.Errorf("the event has the method %.40q and the path %.200q, which no HTTP request can have", r.method, r.target)
	}
	for name, value := range payload.Headers {
		r.header.Add(name, value)
	}
	if r.header.Get("Cookie") == "" && len(payload.Cookies) > 0 {
		r.header.Set("Cookie", strings.Join(payload.Cookies, "; "))
	}
	if payload.IsBase64Encoded {
		if r.body, err = base64.StdEncoding.DecodeString(payload.Body); err != nil {
			return r, fmt.Errorf("the event has isBase64Encoded, but its body has %w", err)
		}
	}
	return r, payload.RestoreBytes(r.header)
}

// encode keeps the target byte for byte, which net/http would escape again.
func (r request) encode(eventHeader http.Header) []byte {
	for _, name := range []string{"Content-Length", "Expect", "Transfer-Encoding", "Upgrade"} {
		r.header.Del(name)
	}
	if len(r.body) > 0 || r.method != http.MethodGet && r.method != http.MethodHead {
		r.header.Set("Content-Length", strconv.Itoa(len(r.body)))
	}
	if traceID := eventHeader.Get("Lambda-Runtime-Trace-Id"); traceID != "" {
		r.header.Set("X-Amzn-Trace-Id", traceID)
	}
	var clientContext struct{ W3C map[string]string }
	_ = json.Unmarshal([]byte(eventHeader.Get("Lambda-Runtime-Client-Context")), &clientContext) // Tracing never fails a request.
	for _, name := range []string{"traceparent", "tracestate", "baggage"} {
		if value := clientContext.W3C[name]; value != "" && httpguts.ValidHeaderFieldValue(value) && r.header.Get(name) == "" {
			r.header.Set(name, value)
		}
	}
	r.header.Set("Host", cmp.Or(r.header.Get("Host"), "localhost"))
	r.header.Set(api.HeaderInvocationID, eventHeader.Get(requestIDHeader))
	var encoded bytes.Buffer
	fmt.Fprintf(&encoded, "%s %s HTTP/1.1\r\n", r.method, r.target)
	_ = r.header.Write(&encoded) // It leaves out invalid names and replaces line breaks, and a buffer cannot fail.
	encoded.WriteString("\r\n")
	encoded.Write(r.body)
	return encoded.Bytes()
}

// responsePayload has Lambda's payload format 2.0.
type responsePayload struct {
	events.LambdaFunctionURLResponse
	urlresponse.Latin1Headers
}

// encodeResponse uses base64 for text too, if its escapes exceed the limit of a result.
func encodeResponse(response *http.Response, body []byte) []byte {
	var payload responsePayload
	payload.StatusCode, payload.Headers = response.StatusCode, map[string]string{}
	for name, values := range response.Header {
		if values = payload.ConvertToUTF8(name, values); name == "Set-Cookie" {
			payload.Cookies = values
		} else {
			payload.Headers[name] = strings.Join(values, ", ")
		}
	}
	// JSON takes six bytes for a control character.
	if utf8.Valid(body) && !bytes.ContainsFunc(body, func(character rune) bool { return character < '\t' }) {
		payload.Body = string(body)
		if encoded := payload.encode(); len(encoded) <= runtimeapi.MaxResultBytes {
			return encoded
		}
	}
	payload.Body, payload.IsBase64Encoded = base64.StdEncoding.EncodeToString(body), true
	return payload.encode()
}

func (p responsePayload) encode() []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(p) // strings always encode
	return encoded.Bytes()
}
