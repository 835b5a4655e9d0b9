package functionurl

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestTextIsBase64OnlyIfItsEscapesExceedTheLimit(t *testing.T) {
	for rowCount, isBase64Expected := range map[int]bool{200_000: false, 300_000: true} {
		body := bytes.Repeat([]byte(`"A","1","0"`+"\r\n"), rowCount)
		encoding, err := encodeEvent(&event{}, body, true)
		require.NoError(t, err)
		require.LessOrEqual(t, encoding.countBytes(), api.MaxEventBytes)
		var decoded event
		require.NoError(t, json.Unmarshal(encoding.appendTo(nil), &decoded))
		require.Equal(t, isBase64Expected, decoded.IsBase64Encoded)
		expected := string(body)
		if isBase64Expected {
			expected = base64.StdEncoding.EncodeToString(body)
		}
		require.True(t, expected == decoded.Body, "the body of %d rows differs", rowCount)
	}
}
