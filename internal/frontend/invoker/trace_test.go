package invoker

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/auth"
)

func TestTraceHeadersExtendTheClientContext(t *testing.T) {
	trace := readTraceContext(http.Header{
		"Traceparent": {`"a\`}, "Tracestate": {"a=1", "b=2"}, "Baggage": {strings.Repeat("x", 1025)}, "X-Amzn-Trace-Id": {"é"},
	}, auth.Tokens{}.ContainsToken)
	require.Empty(t, trace.amazonTraceID)
	const w3c = `"w3c":{"traceparent":"\"a\\","tracestate":"a=1,b=2"}`
	for clientContext, expected := range map[string]string{
		``:                                      `{` + w3c + `}`,
		`{"custom":{"k":12345678901234567890}}`: `{"custom":{"k":12345678901234567890},` + w3c + `}`,
		`{"w3c": {}}`:                           `{"w3c": {}}`,
	} {
		require.Equal(t, expected, trace.extendClientContext(clientContext))
	}
	require.Empty(t, readTraceContext(http.Header{"Baggage": {"a=1"}}, auth.Tokens{}.ContainsToken).extendClientContext(""))
}
