package functionurl

import (
	"encoding/base64"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEncodedEventHasTheCountedSizeAndItsBody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := rapid.String().Draw(t, "body")
		encoding := eventEncoding{envelope: []byte(`{"a":{}}` + "\n"), body: []byte(body), isBase64: rapid.Bool().Draw(t, "isBase64")}
		encoded := encoding.appendTo(nil)
		require.Len(t, encoded, encoding.countBytes())
		var decoded struct{ Body string }
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		if encoding.isBase64 {
			body = base64.StdEncoding.EncodeToString([]byte(body))
		}
		require.Equal(t, body, decoded.Body)
	})
}
