package httpadapter

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

func TestResponseHeadersKeepTheirBytes(t *testing.T) {
	values := rapid.Map(rapid.SliceOf(rapid.SampledFrom([]string{"a", "é", "日", "\xe9", "\x80", "\x9f", "\xff"})), func(parts []string) string { return "x=" + strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		header := http.Header{"Location": {values.Draw(t, "location")}, "Set-Cookie": rapid.SliceOfN(values, 1, 3).Draw(t, "cookies")}
		parsed, err := urlresponse.Parse(encodeResponse(&http.Response{StatusCode: http.StatusOK, Header: header.Clone()}, nil))
		require.NoError(t, err)
		require.Equal(t, header, parsed.Header)
	})
}

func TestTextResponseFitsWheneverItsBase64Does(t *testing.T) {
	body := bytes.Repeat([]byte(`"A","1","0"`+"\r\n"), 300_000)
	encoded := encodeResponse(&http.Response{StatusCode: http.StatusOK}, body)
	require.LessOrEqual(t, len(encoded), runtimeapi.MaxResultBytes)
	parsed, err := urlresponse.Parse(encoded)
	require.NoError(t, err)
	require.True(t, bytes.Equal(body, parsed.Body))
}

func TestEventCarriesTheW3CTraceHeaders(t *testing.T) {
	decoded, err := decodeEvent([]byte("{}"))
	require.NoError(t, err)
	const clientContext = `{"custom": {"a": 1}, "w3c": {"traceparent": "00-1-2-01", "tracestate": "a=1", "baggage": "b=2", "authorization": "forged"}}`
	received, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(decoded.encode(http.Header{"Lambda-Runtime-Client-Context": {clientContext}}))))
	require.NoError(t, err)
	for name, expected := range map[string]string{"Traceparent": "00-1-2-01", "Tracestate": "a=1", "Baggage": "b=2", "Authorization": ""} {
		require.Equal(t, expected, received.Header.Get(name), name)
	}
}
