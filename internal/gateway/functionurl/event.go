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
	"github.com/burst-runtime/burst/internal/gateway/invoker"
)

const (
	defaultRoute = "$default"
	timeLayout   = "02/Jan/2006:15:04:05 -0700"
)

// hopByHopHeaders describe one connection, so they cross the gateway in neither direction.
var hopByHopHeaders = []string{"Connection", "Expect", "Http2-Settings", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade"}

// event adds the placeholders that the library's types lack.
type event struct {
	events.LambdaFunctionURLRequest
	RouteKey       string         `json:"routeKey"`
	RequestContext requestContext `json:"requestContext"`
}

type requestContext struct {
	events.LambdaFunctionURLRequestContext
	RouteKey string `json:"routeKey"`
	Stage    string `json:"stage"`
}

func (x *exchange) readEvent(id string) (*invoker.Event, error) {
	body, err := x.Invoker.ReadEvent(x.w, x.r, x.function)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err = encoder.Encode(x.buildEvent(id, body.Bytes())); err == nil {
		err = body.Replace(encoded.Bytes(), hashRequest(x.r, body.Bytes()))
	}
	if err != nil {
		body.Release()
		return nil, err
	}
	return body, nil
}

func (x *exchange) buildEvent(id string, body []byte) *event {
	r, now := x.r, time.Now().UTC()
	sourceIP, _, _ := net.SplitHostPort(r.RemoteAddr) // the server has set it
	domainName := (&url.URL{Host: r.Host}).Hostname()
	domainPrefix, _, _ := strings.Cut(domainName, ".")

	e := &event{RouteKey: defaultRoute, RequestContext: requestContext{RouteKey: defaultRoute, Stage: defaultRoute}}
	e.Version, e.RawPath, e.RawQueryString = "2.0", getRawPath(r), r.URL.RawQuery
	e.Headers, e.QueryStringParameters = x.buildHeaders(sourceIP), parseQuery(r.URL.RawQuery)
	e.Cookies = splitCookies([]string{e.Headers["cookie"]})
	e.RequestContext.LambdaFunctionURLRequestContext = events.LambdaFunctionURLRequestContext{
		AccountID: "anonymous", RequestID: id, APIID: x.function, DomainName: domainName, DomainPrefix: domainPrefix,
		Time: now.Format(timeLayout), TimeEpoch: now.UnixMilli(),
		HTTP: events.LambdaFunctionURLRequestContextHTTPDescription{
			Method: r.Method, Path: unescape(e.RawPath, url.PathUnescape), Protocol: r.Proto, SourceIP: sourceIP, UserAgent: e.Headers["user-agent"],
		},
	}
	if e.IsBase64Encoded = len(body) > 0 && (!isTextType(r.Header.Get("Content-Type")) || !utf8.Valid(body)); e.IsBase64Encoded {
		e.Body = base64.StdEncoding.EncodeToString(body)
	} else {
		e.Body = string(body)
	}
	return e
}

// getRawPath returns the escaped path below the function's name.
func getRawPath(r *http.Request) string {
	const prefixSegmentCount = 3 // "", "fn" and the name
	segments := strings.SplitN(r.URL.EscapedPath(), "/", prefixSegmentCount+1)
	return "/" + strings.Join(segments[prefixSegmentCount:], "")
}

// buildHeaders leaves out every value that holds one of the cluster's tokens.
func (x *exchange) buildHeaders(sourceIP string) map[string]string {
	headers := make(map[string]string, len(x.r.Header))
	for name, values := range x.r.Header {
		values = slices.DeleteFunc(slices.Clone(values), x.containsToken)
		if len(values) == 0 || slices.Contains(hopByHopHeaders, name) {
			continue
		}
		separator := ","
		if name == "Cookie" {
			separator = "; "
		}
		headers[strings.ToLower(name)] = strings.Join(values, separator)
	}
	scheme := "http"
	if x.r.TLS != nil {
		scheme = "https"
	}
	headers["host"] = x.r.Host
	headers["x-forwarded-for"] = strings.TrimPrefix(headers["x-forwarded-for"]+", "+sourceIP, ", ")
	headers["x-forwarded-proto"] = cmp.Or(headers["x-forwarded-proto"], scheme)
	headers["x-forwarded-prefix"] = api.URLPathPrefix + x.function
	return headers
}

// containsToken finds a token that is a word of value, the value of a cookie or parameter, or part of Basic credentials.
func (x *exchange) containsToken(value string) bool {
	if user, password, isBasic := (&http.Request{Header: http.Header{"Authorization": {value}}}).BasicAuth(); isBasic {
		return x.Tokens.IsToken(user) || x.Tokens.IsToken(password)
	}
	for word := range strings.FieldsFuncSeq(value, func(character rune) bool { return strings.ContainsRune(" \t,;\"", character) }) {
		if _, assigned, _ := strings.Cut(word, "="); x.Tokens.IsToken(word) || x.Tokens.IsToken(assigned) {
			return true
		}
	}
	return false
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
