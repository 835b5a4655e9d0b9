package httpadapter

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-lambda-go/events"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/urlresponse"
)

func handleCannedResponse(response string, isExiting bool) ([]byte, *functionError) {
	conn := struct {
		io.Reader
		io.Writer
	}{strings.NewReader(response), io.Discard}
	return Server{IsExiting: func() bool { return isExiting }}.handleEvent(conn, nil, []byte("{}"))
}

func TestOnlyACompleteResponseIsAResult(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\n"
	for _, test := range []struct {
		response     string
		isExiting    bool
		expectedType string
	}{
		{"HTTP/1.1 103 Early Hints\r\n\r\n" + head + "Content-Length: 2\r\n\r\nok", true, ""},
		{head + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", true, ""},
		{head + "\r\nok", false, ""},
		{head + "\r\nok", true, runtimeapi.ErrorTypeExit},
		{head + "Content-Length: 3\r\n\r\nok", false, errorTypeExchange},
		{head + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n", false, errorTypeExchange},
		{head + strings.Repeat("A: b\r\n", maxHeadBytes) + "\r\n", false, errorTypeExchange},
		{"HTTP/1.1 101 Switching Protocols\r\n\r\n", false, errorTypeExchange},
		{head + "\r\n" + strings.Repeat("x", runtimeapi.MaxResultBytes+1), false, runtimeapi.ErrorTypeResponseTooLarge},
		{"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n", false, "HTTP.404"},
	} {
		result, failure := handleCannedResponse(test.response, test.isExiting)
		if test.expectedType == "" {
			assert.Nil(t, failure, "%.80q", test.response)
			assert.Equal(t, "ok", string(result))
		} else if assert.NotNil(t, failure, "%.80q", test.response) {
			assert.Equal(t, test.expectedType, failure.Type, "%.80q", test.response)
		}
	}
}

func TestAnyEventIsOneRequestAndAnyBodyReachesTheCaller(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := rapid.SliceOf(rapid.Byte()).Draw(t, "body")
		payload := events.LambdaFunctionURLRequest{
			Version: "2.0", RawPath: rapid.StringMatching(`/([a-z/]|%2F)*`).Draw(t, "path"), Body: base64.StdEncoding.EncodeToString(body), IsBase64Encoded: true,
			Headers: rapid.MapOf(rapid.SampledFrom([]string{"content-length", "transfer-encoding", "a\r\nb", "accept"}), rapid.StringMatching(`(chunked|7|\r\n)*`)).Draw(t, "headers"),
		}
		payload.RequestContext.HTTP.Method = rapid.SampledFrom([]string{"GET", "PUT"}).Draw(t, "method")
		event, err := json.Marshal(payload)
		require.NoError(t, err)
		decoded, err := decodeEvent(event)
		require.NoError(t, err)
		stream := bufio.NewReader(bytes.NewReader(decoded.encode(nil)))
		received, err := http.ReadRequest(stream)
		require.NoError(t, err)
		receivedBody, err := io.ReadAll(received.Body)
		require.NoError(t, err)
		require.Equal(t, []any{payload.RawPath, string(body), 0}, []any{received.RequestURI, string(receivedBody), stream.Buffered()})

		parsed, err := urlresponse.Parse(encodeResponse(&http.Response{StatusCode: http.StatusOK}, body))
		require.NoError(t, err)
		require.Equal(t, string(body), string(parsed.Body))
	})
}
