package functionurl

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// preflightMaxAge is in seconds.
const preflightMaxAge = "600"

func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Origin") != "" && r.Header.Get("Access-Control-Request-Method") != ""
}

// handlesCORS reports whether the gateway answers for CORS in place of the function.
func (x *exchange) handlesCORS() bool { return len(x.current.GetUrl().GetCorsOrigins()) > 0 }

// allowOrigin adds the headers that admit the request's origin, and reports whether the settings do.
func (x *exchange) allowOrigin() bool {
	url, header, origin := x.current.Url, x.w.Header(), x.r.Header.Get("Origin")
	header.Add("Vary", "Origin")
	if origin != "" && slices.Contains(url.CorsOrigins, "*") {
		origin = "*"
	} else if !slices.Contains(url.CorsOrigins, origin) {
		return false
	}
	header.Set("Access-Control-Allow-Origin", origin)
	if url.CorsCredentials {
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	return true
}

// answerPreflight allows a listed origin every method and header. It needs no token, because a browser sends none.
func (x *exchange) answerPreflight() {
	header := x.w.Header()
	header.Add("Vary", "Access-Control-Request-Method, Access-Control-Request-Headers")
	if x.allowOrigin() {
		header["Access-Control-Allow-Methods"] = x.r.Header["Access-Control-Request-Method"]
		header["Access-Control-Allow-Headers"] = x.r.Header["Access-Control-Request-Headers"]
		header.Set("Access-Control-Max-Age", preflightMaxAge)
	}
	x.w.WriteHeader(http.StatusOK)
}

// addCORSHeaders exposes the headers that are set by now. It names them, because "*" is no wildcard in a
// response to a request with credentials.
func (x *exchange) addCORSHeaders() {
	names := slices.Sorted(maps.Keys(x.w.Header()))
	if x.handlesCORS() && x.allowOrigin() {
		x.w.Header().Set("Access-Control-Expose-Headers", strings.Join(names, ", "))
	}
}
