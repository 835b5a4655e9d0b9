package functionurl

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
)

// newShopExchange returns a request to example.com. requestPath is below /fn/shop, and may be empty.
func newShopExchange(qualifier, requestPath string, header http.Header) *exchange {
	request := httptest.NewRequest(http.MethodGet, "/fn/"+api.JoinQualifier("shop", qualifier)+requestPath, nil)
	request.Header = header
	return &exchange{handler: &handler{}, r: request, function: "shop", qualifier: qualifier, rawPath: "/" + strings.TrimPrefix(requestPath, "/")}
}

func resolveReference(t require.TestingT, base, reference string) *url.URL {
	parsed, err := url.Parse(base)
	require.NoError(t, err)
	parsed, err = parsed.Parse(reference)
	require.NoError(t, err)
	return parsed
}

// The expected target is the one that the application would reach at the root of its own host.
func TestRedirectStaysInTheApplicationWithAndWithoutAProxy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		qualifier, scheme := rapid.SampledFrom([]string{"", "live"}).Draw(t, "qualifier"), rapid.SampledFrom([]string{"http", "https"}).Draw(t, "scheme")
		gatewayPrefix := "/fn/" + api.JoinQualifier("shop", qualifier)
		site := rapid.SampledFrom([]struct{ prefix, header string }{{gatewayPrefix, ""}, {"", ""}, {"", "/"}, {"/store/de", "/store/de/"}}).Draw(t, "site")
		requestPath := rapid.StringMatching(`(/(a|b:c|d%2Fe)){0,3}/?`).Draw(t, "request")
		if site.prefix != gatewayPrefix && requestPath == "" {
			requestPath = "/" // Such a proxy maps a directory to /fn/NAME/.
		}
		x := newShopExchange(qualifier, requestPath, http.Header{"X-Forwarded-Proto": {scheme}, "X-Forwarded-Prefix": {site.header}})
		target := rapid.StringMatching(`(/(a|d%2Fe|\.|\.\.)){0,4}/?`).Draw(t, "target")
		var start string
		if rapid.Bool().Draw(t, "isRelative") {
			target = strings.TrimPrefix(target, "/")
		} else {
			target = "/" + strings.TrimPrefix(target, "/")
			start = rapid.SampledFrom([]string{"", "//example.com", "http://example.com", "HTTP://Example.com:80", scheme + "://example.com"}).Draw(t, "origin")
			if rapid.Bool().Draw(t, "addsPrefix") {
				start += x.buildEvent("id").Headers["x-forwarded-prefix"]
			}
		}
		if target == "" {
			target = "a"
		}
		target += "?next=/x/../y#z"
		origin := scheme + "://example.com"
		expected := origin + site.prefix + strings.TrimPrefix(resolveReference(t, origin+x.rawPath, target).String(), origin)
		require.Equal(t, expected, resolveReference(t, origin+site.prefix+requestPath, x.relativizeLocation(start+target)).String())
	})
}

func TestOtherRedirectsAreUnchanged(t *testing.T) {
	for _, location := range []string{
		"new", "?a=1", "#a", "/fn/other/a", "/fn/shop:live/a", "/fn/shopping", "//other.example/a", `/\other.example`, "https://example.com/a",
		"http://example.com.other/a", "http://example.com:8080/a", "http://example.com@other.example/a", "ftp://example.com/a", "mailto:a@example.com", "app:/a",
	} {
		require.Equal(t, location, newShopExchange("", "/a/b", http.Header{}).relativizeLocation(location))
	}
}

func TestRedirectKeepsItsBytes(t *testing.T) {
	for location, expected := range map[string]string{
		"/100%|\xe9 x?%": "../100%|\xe9 x?%", "http://example.com": "../", "http://example.com?a": "../?a", "http://example.com//a": "..//a", "/fn/shop": "../",
	} {
		require.Equal(t, expected, newShopExchange("", "/a/b", http.Header{}).relativizeLocation(location))
	}
}

func TestRedirectToHTTPSIsUnchangedAtTheRootOfAHost(t *testing.T) {
	x := newShopExchange("", "/a", http.Header{"X-Forwarded-Prefix": {"/"}})
	require.Equal(t, "https://example.com/a?b", x.relativizeLocation("https://example.com/a?b"))
}

func TestPrefixThatAProxyHasStrippedMisdirectsNoRedirect(t *testing.T) {
	for _, test := range []struct{ header, browserPath, requestPath, location, expected string }{
		{"/burst", "/burst/fn/shop", "", "/login", "/burst/fn/shop/login"},
		{"/burst", "/burst/fn/shop/cart", "/cart", "/login", "/burst/fn/shop/login"},
		{"/admin", "/admin/admin/", "/admin/", "/admin/login/", "/admin/admin/login/"},
	} {
		location := newShopExchange("", test.requestPath, http.Header{"X-Forwarded-Prefix": {test.header}}).relativizeLocation(test.location)
		require.Equal(t, test.expected, resolveReference(t, "http://example.com"+test.browserPath, location).Path)
	}
}

func TestHandlerGetsTheProxysPrefixOnlyIfItIsTheRoot(t *testing.T) {
	for header, expected := range map[string]string{
		"/": "", "/store/": "/fn/shop", "": "/fn/shop", "store": "/fn/shop", "//other.example": "/fn/shop", `/\other.example`: "/fn/shop",
		"https://other.example": "/fn/shop", "/a,/b": "/fn/shop", "/..": "/fn/shop", `/"><script>`: "/fn/shop",
	} {
		require.Equal(t, expected, newShopExchange("", "/", http.Header{"X-Forwarded-Prefix": {header}}).buildEvent("id").Headers["x-forwarded-prefix"], header)
	}
}
