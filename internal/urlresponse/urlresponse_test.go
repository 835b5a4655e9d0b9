package urlresponse

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONWithoutStatusCodeIsTheBody(t *testing.T) {
	for _, result := range []string{`"Hello"`, `null`, `[1]`, `{"body": "x", "headers": {"A": "b"}}`, `{"StatusCode": 404}`, `{"statusCode": null}`} {
		parsed, err := Parse([]byte(result))
		require.NoError(t, err)
		require.Equal(t, &Response{Status: http.StatusOK, Body: []byte(result)}, parsed)
	}
}

func TestStructuredResponses(t *testing.T) {
	for result, expected := range map[string]Response{
		`{"statusCode": "201", "body": null, "headers": null, "cookies": null}`:     {201, http.Header{}, []byte{}},
		`{"statusCode": 200, "body": {"a": 1}, "headers": {"a": [1, true, null]}}`:  {200, http.Header{"A": {"1", "true"}}, []byte(`{"a": 1}`)},
		`{"statusCode": 200, "body": "/w\n==\n", "isBase64Encoded": true}`:          {200, http.Header{}, []byte{0xff}},
		`{"statusCode": 302, "headers": {"set-cookie": "a=1"}, "cookies": ["b=2"]}`: {302, http.Header{"Set-Cookie": {"a=1", "b=2"}}, []byte{}},
		`{"headers": {"a": "1"}}` + string(streamSeparator) + "\x00raw":             {200, http.Header{"A": {"1"}}, []byte("\x00raw")},
	} {
		parsed, err := Parse([]byte(result))
		require.NoError(t, err, result)
		require.Equal(t, expected, *parsed, result)
	}
}

func TestMalformedResponsesNameTheCause(t *testing.T) {
	for result, expected := range map[string]string{
		`<html>`: "neither JSON", "x" + string(streamSeparator): "prelude", `{"statusCode": 600}`: "statusCode", `{"statusCode": "OK"}`: "statusCode", `{"statusCode": 200, "headers": []}`: "headers must be",
		`{"statusCode": 200, "body": "*", "isBase64Encoded": true}`: "base64", `{"statusCode": 200, "headers": {"a b": "1"}}`: `"a b"`,
		`{"statusCode": 200, "cookies": ["a=1\r\nB: 2"]}`: "Set-Cookie", `{"statusCode": 200, "cookies": ["` + strings.Repeat("x", maxHeaderBytes) + `"]}`: "limit",
	} {
		_, err := Parse([]byte(result))
		require.ErrorContains(t, err, expected)
	}
}
