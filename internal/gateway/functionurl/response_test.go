package functionurl

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func relativize(requestPath, location string) string {
	x := &exchange{r: httptest.NewRequest(http.MethodGet, "/fn/shop"+requestPath, nil), function: "shop", rawPath: "/" + strings.TrimPrefix(requestPath, "/")}
	return x.relativizeLocation(location)
}

func TestRedirectStaysInTheApplicationWithAndWithoutAProxy(t *testing.T) {
	paths := rapid.StringMatching(`(/(a|b:c|d%2Fe)){0,3}/?`)
	rapid.Check(t, func(t *rapid.T) {
		requestPath, target := paths.Draw(t, "request"), "/"+strings.TrimPrefix(paths.Draw(t, "target"), "/")+"?next=/x"
		location := relativize(requestPath, rapid.SampledFrom([]string{"", "http://example.com"}).Draw(t, "origin")+target)
		for _, root := range []string{"http://example.com/fn/shop", "https://shop.example"} {
			if requestPath == "" && !strings.HasSuffix(root, "/shop") {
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
		require.Equal(t, location, relativize("/a/b", location))
	}
}
