package functionurl

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"github.com/burst-runtime/burst/api"
)

var (
	// referencePattern splits a URL into its scheme, "//" and authority, path, and the rest, as RFC 3986 does. url.Parse would refuse
	// or encode again bytes that browsers accept.
	referencePattern = regexp.MustCompile(`(?s)^(?:([A-Za-z][A-Za-z0-9+.-]*):)?(//[^/?#]*)?([^?#]*)(.*)$`)
	defaultPorts     = map[string]string{"http": ":80", "https": ":443"}
)

// getPrefix returns the path at which the client sees the function's root, without a final slash. A proxy's header counts only if
// it is "/", because any other path may be the function's root or the whole gateway's.
func (x *exchange) getPrefix() (prefix string, isFromProxy bool) {
	if x.r.Header.Get("X-Forwarded-Prefix") == "/" {
		return "", true
	}
	return api.URLPathPrefix + api.JoinQualifier(x.function, x.qualifier), false
}

// relativizeLocation keeps a redirect to one of the application's own paths below the function's root. The result is relative to
// the request, so it is also right behind a proxy that does not name its prefix.
func (x *exchange) relativizeLocation(location string) string {
	parts := referencePattern.FindStringSubmatch(location)
	scheme, authority, path, rest := strings.ToLower(parts[1]), parts[2], parts[3], parts[4]
	prefix, isFromProxy := x.getPrefix()
	lacksSlash := x.rawPath == "/" && !strings.HasSuffix(getRequestPath(x.r), "/")
	switch isAbsolute := scheme != "" || authority != ""; {
	case isAbsolute && !x.isOwnAuthority(cmp.Or(scheme, x.getScheme()), authority):
		return location
	case !isAbsolute && strings.HasPrefix(path, `/\`): // A browser reads this as the start of a host name.
		return location
	case !isAbsolute && !strings.HasPrefix(path, "/"):
		if path == "" || !lacksSlash && !strings.Contains(path, "..") {
			return location
		}
	case strings.HasPrefix(path+"/", prefix+"/"): // The application has added the prefix itself.
		path = cmp.Or(path[len(prefix):], "/")
	case strings.HasPrefix(path, api.URLPathPrefix):
		return location
	default:
		path = cmp.Or(path, "/")
	}
	path = (&url.URL{Path: x.rawPath}).ResolveReference(&url.URL{Path: path}).Path
	switch {
	case scheme == "https" && x.getScheme() == "http": // A relative URL cannot change the scheme, and a proxy may hide the prefix.
		return location
	case lacksSlash && !isFromProxy:
		return "./" + api.JoinQualifier(x.function, x.qualifier) + path + rest // NAME:ALIAS alone begins like a scheme.
	default:
		return cmp.Or(strings.Repeat("../", strings.Count(x.rawPath, "/")-1), "./") + path[1:] + rest
	}
}

// isOwnAuthority accepts both schemes, because a server that is reached over plain HTTP names that one behind TLS too.
func (x *exchange) isOwnAuthority(scheme, authority string) bool {
	port, isHTTP := defaultPorts[scheme]
	return isHTTP && (strings.EqualFold(authority, "//"+x.r.Host) ||
		strings.EqualFold(strings.TrimSuffix(authority, port), "//"+strings.TrimSuffix(x.r.Host, defaultPorts[x.getScheme()])))
}
