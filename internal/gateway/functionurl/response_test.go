package functionurl

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/urlresponse"
)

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
