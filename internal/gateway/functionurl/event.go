package functionurl

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-lambda-go/events"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

const (
	defaultRoute = "$default"
	timeLayout   = "02/Jan/2006:15:04:05 -0700"
)

// hopByHopHeaders describe one connection, so they cross the gateway in neither direction.
var hopByHopHeaders = []string{"Connection", "Expect", "Http2-Settings", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade"}

// deleteHopByHopHeaders also deletes the headers that Connection names.
func deleteHopByHopHeaders(header http.Header) {
	for name := range strings.SplitSeq(strings.Join(header["Connection"], ","), ",") {
		header.Del(strings.TrimSpace(name))
	}
	for _, name := range hopByHopHeaders {
		delete(header, name)
	}
}

// event adds the placeholders that the library's types lack.
type event struct {
	events.LambdaFunctionURLRequest
	urlresponse.Latin1Headers
	RouteKey       string         `json:"routeKey"`
	RequestContext requestContext `json:"requestContext"`
}

type requestContext struct {
	events.LambdaFunctionURLRequestContext
	RouteKey string `json:"routeKey"`
	Stage    string `json:"stage"`
}

func (x *exchange) readEvent(id string) (*invoker.Event, error) {
	body, err := x.Invoker.ReadEvent(x.w, x.r, invoker.EventOptions{Account: x.function, Hasher: x.hashRequestHead()})
	if err != nil || body.IsShed() {
		return body, err
	}
	encoding, err := encodeEvent(x.buildEvent(id), body.Bytes(), isTextType(x.r.Header.Get("Content-Type")))
	if err == nil {
		err = body.Replace(encoding.countBytes(), encoding.appendTo)
	}
	if err != nil {
		body.Release()
		return nil, err
	}
	return body, nil
}

// encodeEvent uses base64 for text too, if only that may fit the limit of an event.
func encodeEvent(e *event, body []byte, isText bool) (eventEncoding, error) {
	e.IsBase64Encoded = len(body) > 0 && (!isText || !utf8.Valid(body))
	var envelope bytes.Buffer
	encoder := json.NewEncoder(&envelope)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(e); err != nil {
		return eventEncoding{}, err
	}
	encoding := eventEncoding{envelope: envelope.Bytes(), body: body, isBase64: e.IsBase64Encoded}
	if byteCount := encoding.countBytes(); !encoding.isBase64 && byteCount > api.MaxEventBytes && byteCount > envelope.Len()+base64.StdEncoding.EncodedLen(len(body)) {
		return encodeEvent(e, body, false)
	}
	return encoding, nil
}

// buildEvent returns the event without its body.
func (x *exchange) buildEvent(id string) *event {
	r, now := x.r, time.Now().UTC()
	sourceIP, _, _ := net.SplitHostPort(r.RemoteAddr) // the server has set it
	domainName := (&url.URL{Host: r.Host}).Hostname()
	domainPrefix, _, _ := strings.Cut(domainName, ".")

	e := &event{RouteKey: defaultRoute, RequestContext: requestContext{RouteKey: defaultRoute, Stage: defaultRoute}}
	e.Version, e.RawPath, e.RawQueryString = "2.0", x.rawPath, r.URL.RawQuery
	e.Headers, e.QueryStringParameters = x.buildHeaders(sourceIP, &e.Latin1Headers), parseQuery(r.URL.RawQuery)
	e.Cookies = splitCookies([]string{e.Headers["cookie"]})
	e.RequestContext.LambdaFunctionURLRequestContext = events.LambdaFunctionURLRequestContext{
		AccountID: "anonymous", RequestID: id, APIID: x.function, DomainName: domainName, DomainPrefix: domainPrefix,
		Time: now.Format(timeLayout), TimeEpoch: now.UnixMilli(),
		HTTP: events.LambdaFunctionURLRequestContextHTTPDescription{
			Method: r.Method, Path: unescape(e.RawPath, url.PathUnescape), Protocol: r.Proto, SourceIP: sourceIP, UserAgent: e.Headers["user-agent"],
		},
	}
	return e
}

// buildHeaders leaves out every value that holds one of the cluster's tokens.
func (x *exchange) buildHeaders(sourceIP string, latin1 *urlresponse.Latin1Headers) map[string]string {
	headers := make(map[string]string, len(x.r.Header))
	for name, values := range x.r.Header {
		values = slices.DeleteFunc(slices.Clone(values), x.Tokens.ContainsToken)
		if len(values) == 0 || x.Tokens.ContainsToken(strings.ToLower(name)) {
			continue
		}
		separator := ","
		if name == "Cookie" {
			separator = "; "
		}
		headers[strings.ToLower(name)] = strings.Join(latin1.ConvertToUTF8(strings.ToLower(name), values), separator)
	}
	headers["host"] = x.r.Host
	headers["x-forwarded-for"] = strings.TrimPrefix(headers["x-forwarded-for"]+", "+sourceIP, ", ")
	headers["x-forwarded-proto"] = cmp.Or(headers["x-forwarded-proto"], x.getScheme())
	headers["x-forwarded-prefix"], _ = x.getPrefix()
	return headers
}

// getScheme returns the scheme that the client used.
func (x *exchange) getScheme() string {
	switch forwarded := x.r.Header.Get("X-Forwarded-Proto"); {
	case forwarded == "http" || forwarded == "https":
		return forwarded
	case x.r.TLS != nil:
		return "https"
	default:
		return "http"
	}
}

// splitCookies keeps the cookies that net/http would drop as invalid, such as those with JSON values.
func splitCookies(values []string) (cookies []string) {
	for cookie := range strings.SplitSeq(strings.Join(values, ";"), ";") {
		if cookie = strings.TrimSpace(cookie); cookie != "" {
			cookies = append(cookies, cookie)
		}
	}
	return cookies
}

// parseQuery keeps the parameters that url.ParseQuery would drop, for a semicolon or a malformed escape.
func parseQuery(rawQuery string) map[string]string {
	values := url.Values{}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if name, value, _ := strings.Cut(parameter, "="); parameter != "" {
			values.Add(unescape(name, url.QueryUnescape), unescape(value, url.QueryUnescape))
		}
	}
	parameters := make(map[string]string, len(values))
	for name, list := range values {
		parameters[name] = strings.Join(list, ",")
	}
	return parameters
}

// unescape returns malformed text as it is.
func unescape(text string, decode func(string) (string, error)) string {
	if decoded, err := decode(text); err == nil {
		return decoded
	}
	return text
}

func isTextType(contentType string) bool {
	mediaType, _, _ := mime.ParseMediaType(contentType) // an invalid type counts as binary
	subtype := mediaType[strings.LastIndexAny(mediaType, "/+")+1:]
	return strings.HasPrefix(mediaType, "text/") || subtype == "json" || subtype == "xml" || subtype == "javascript"
}
