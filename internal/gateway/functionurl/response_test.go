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
	"github.com/burst-runtime/burst/internal/urlresponse"
)

func relativize(qualifier, requestPath, location string) string {
	x := &exchange{r: httptest.NewRequest(http.MethodGet, "/fn/"+api.JoinQualifier("shop", qualifier)+requestPath, nil), function: "shop", qualifier: qualifier, rawPath: "/" + strings.TrimPrefix(requestPath, "/")}
	return x.relativizeLocation(location)
}

func TestRedirectStaysInTheApplicationWithAndWithoutAProxy(t *testing.T) {
	paths := rapid.StringMatching(`(/(a|b:c|d%2Fe)){0,3}/?`)
	rapid.Check(t, func(t *rapid.T) {
		requestPath, target := paths.Draw(t, "request"), "/"+strings.TrimPrefix(paths.Draw(t, "target"), "/")+"?next=/x"
		qualifier := rapid.SampledFrom([]string{"", "live"}).Draw(t, "qualifier")
		location := relativize(qualifier, requestPath, rapid.SampledFrom([]string{"", "http://example.com"}).Draw(t, "origin")+target)
		for _, root := range []string{"http://example.com/fn/" + api.JoinQualifier("shop", qualifier), "https://shop.example"} {
			if requestPath == "" && !strings.Contains(root, "/fn/") {
				continue // A browser sends no empty path.
			}
			base, err := url.Parse(root + requestPath)
			require.NoError(t, err)
			resolved, err := base.Parse(location)
			require.NoError(t, err)
			require.Equal(t, root+target, resolved.String())
		}
	})
}

func TestOtherRedirectsAreUnchanged(t *testing.T) {
	for _, location := range []string{"new", "?a=1", "/fn/shop/a", "//other.example/a", "https://example.com/a", "http://example.com.other/a"} {
		require.Equal(t, location, relativize("", "/a/b", location))
	}
}

func getResponseHeader(method string, response urlresponse.Response) http.Header {
	x := &exchange{r: httptest.NewRequest(method, "/fn/shop/", nil), w: httptest.NewRecorder()}
	x.setHeaders(&response)
	return x.w.Header()
}

func TestResponseWithoutABodyGetsNoDefaultContentType(t *testing.T) {
	for _, test := range []struct {
		method, body, expectedType string
		status                     int
	}{
		{http.MethodGet, "{}", "application/json", http.StatusOK},
		{http.MethodHead, "{}", "application/json", http.StatusOK},
		{http.MethodHead, "", "", http.StatusOK},
		{http.MethodGet, "", "", http.StatusNoContent},
		{http.MethodGet, "", "", http.StatusNotModified},
	} {
		header := getResponseHeader(test.method, urlresponse.Response{Status: test.status, Body: []byte(test.body)})
		require.Equal(t, test.expectedType, header.Get("Content-Type"), "%+v", test)
	}
}

func TestDateIsLeftToTheGateway(t *testing.T) {
	header := getResponseHeader(http.MethodGet, urlresponse.Response{Status: http.StatusOK, Header: http.Header{"Date": {"Fri, 01 Jan 2027 00:00:00 GMT"}}})
	require.NotContains(t, header, "Date")
}
