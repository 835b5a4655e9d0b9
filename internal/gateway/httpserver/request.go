package httpserver

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// connectionHeaders exist only in HTTP/1.
var connectionHeaders = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// getHeader returns the first value of the header with a lower-case name, or "".
func getHeader(request *http2.MetaHeadersFrame, name string) string {
	for _, field := range request.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// getContentLength returns -1 if the header is absent or malformed. buildRequest rejects the latter.
func getContentLength(request *http2.MetaHeadersFrame) int64 {
	if length, err := strconv.ParseUint(getHeader(request, "content-length"), 10, 63); err == nil {
		return int64(length)
	}
	return -1
}

// buildRequest returns nil for a request that RFC 9113 calls malformed. The framer has checked the fields' syntax.
func (s *stream) buildRequest(fields []hpack.HeaderField) *http.Request {
	c, scheme := s.conn, ""
	r := http.Request{
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(fields)), Body: s, ContentLength: s.declaredBytes,
		RemoteAddr: c.remoteAddress, TLS: c.tlsState,
	}
	for _, field := range fields {
		switch name := field.Name; {
		case name == ":method":
			r.Method = field.Value
		case name == ":path":
			r.RequestURI = field.Value
		case name == ":authority", name == "host" && r.Host == "":
			r.Host = field.Value
		case name == ":scheme":
			scheme = field.Value
		case field.IsPseudo(), slices.Contains(connectionHeaders, name), name == "te" && field.Value != "trailers",
			name == "content-length" && field.Value != strconv.FormatInt(s.declaredBytes, 10), name == "host" && !strings.EqualFold(field.Value, r.Host):
			return nil
		case name != "host":
			r.Header.Add(name, field.Value)
		}
	}
	if cookies := r.Header["Cookie"]; len(cookies) > 1 {
		r.Header.Set("Cookie", strings.Join(cookies, "; "))
	}
	if !s.hasBody {
		r.Body, r.ContentLength = http.NoBody, 0
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if err != nil || r.RequestURI[0] != '/' || scheme == "" || !httpguts.ValidHeaderFieldName(r.Method) || !httpguts.ValidHostHeader(r.Host) ||
		!s.hasBody && s.declaredBytes > 0 {
		return nil
	}
	return r.WithContext(s.ctx)
}
