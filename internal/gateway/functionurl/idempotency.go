package functionurl

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/urlresponse"
	"github.com/burst-runtime/burst/internal/wire"
)

// legacyIDPrefix starts the IDs that release 2f3ee6b saved for callers with a token. All callers now share
// urlresponse.IDPrefix, so an ID does not depend on whether a token is still valid.
const legacyIDPrefix = "url-token:"

var (
	plainKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_.:-]{1,200}$`)

	// variableHeaders may differ between the tries of one request. Any other header may identify the caller.
	variableHeaders = []string{
		// Set by clients.
		api.HeaderIdempotencyKey, "Accept", "Accept-Encoding", "Accept-Language", "Cache-Control", "Content-Length", "Content-Type",
		"Date", "Pragma", "Priority", "User-Agent", "Amz-Sdk-Request", "X-Retry-Count", "X-Stainless-Retry-Count",
		// Set by proxies.
		"Via", "X-Forwarded-For", "X-Forwarded-Port", "X-Forwarded-Proto", "X-Forwarded-Server", "X-Real-Ip", "X-Request-Id", "X-Request-Start",
		"Cf-Connecting-Ip", "Cf-Ray", "X-Amz-Cf-Id", "X-Azure-Ref", "X-Envoy-Attempt-Count", "X-Envoy-Expected-Rq-Timeout-Ms", "X-Envoy-External-Address",
		// Set by tracers.
		"B3", "Baggage", "Sentry-Trace", "Traceparent", "Tracestate", "Uber-Trace-Id", "X-Amzn-Trace-Id", "X-Cloud-Trace-Context", "X-Correlation-Id",
	}
	variableHeaderPrefixes = []string{"Sec-Ch-", "Sec-Fetch-", "X-B3-", "X-Datadog-"}
	// forwardedAddressPattern matches the parameters of Forwarded that correspond to X-Forwarded-For.
	forwardedAddressPattern = regexp.MustCompile(`(?i)\b(for|by)=[^;,]*`)
)

// getKey returns "" for a request without a key. An ID that chooseInvocationID returned is a key for that same ID.
func (x *exchange) getKey() string {
	return strings.TrimPrefix(strings.TrimPrefix(x.r.Header.Get(api.HeaderIdempotencyKey), urlresponse.IDPrefix), legacyIDPrefix)
}

func (x *exchange) chooseInvocationID() (string, error) {
	key := x.getKey()
	if key == "" {
		return urlresponse.IDPrefix + uuid.NewString(), nil
	}
	if !plainKeyPattern.MatchString(key) || x.Tokens.ContainsToken(key) {
		key = fmt.Sprintf("%x", sha256.Sum256([]byte(key)))
	}
	if x.getCallerKind() == wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL {
		// No such ID is created any more, so the read cannot race with a submit.
		state, err := x.Invoker.Get(x.r.Context(), x.function, legacyIDPrefix+key, 0)
		if err != nil || state.Status != wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_INVOCATION {
			return legacyIDPrefix + key, err
		}
	}
	return urlresponse.IDPrefix + key, nil
}

// hashRequestHead covers what must be equal in a retry, but for the body. The caller's identity is part of it and not of the ID, so a
// retry with other credentials is refused: it neither reads the first result nor runs a second time. Saved
// results hold this hash, so its format must not change.
func (x *exchange) hashRequestHead() hash.Hash {
	hasher, r := sha256.New(), x.r
	fmt.Fprintf(hasher, "function URL %q %q %q\n", r.Method, x.rawPath, r.URL.RawQuery)
	if site := x.getSiteName(); site != "" {
		fmt.Fprintf(hasher, "Host %q\n", site)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		switch values := r.Header[name]; {
		case name == "Cookie":
			fmt.Fprintf(hasher, "%s %q\n", name, slices.Sorted(slices.Values(splitCookies(values))))
		case name == "Forwarded":
			fmt.Fprintf(hasher, "%s %q\n", name, forwardedAddressPattern.ReplaceAllString(strings.Join(values, ","), ""))
		case !isVariableHeader(name):
			fmt.Fprintf(hasher, "%s %q\n", name, values)
		}
	}
	fmt.Fprintln(hasher)
	return hasher
}

func isVariableHeader(name string) bool {
	return slices.Contains(variableHeaders, name) ||
		slices.ContainsFunc(variableHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// getSiteName returns Host without what only selects this gateway, because a retry may go to another one.
func (x *exchange) getSiteName() string {
	host, localAddress := strings.ToLower(x.r.Host), fmt.Sprint(x.r.Context().Value(http.LocalAddrContextKey))
	if host == localAddress || host == x.Address {
		return ""
	}
	_, localPort, _ := net.SplitHostPort(localAddress) // the server has set it
	return strings.TrimSuffix(host, ":"+localPort)
}
