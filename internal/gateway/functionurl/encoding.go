package functionurl

import (
	"bytes"
	"encoding/base64"
	"fmt"
)

const bodyPrefix, bodySuffix = `,"body":"`, `"}`

// jsonEscapes has the replacement of each byte that a JSON string cannot contain.
var jsonEscapes = func() (escapes [256]string) {
	for character := range ' ' {
		escapes[character] = fmt.Sprintf(`\u%04x`, character)
	}
	escapes['"'], escapes['\\'], escapes['\n'], escapes['\r'], escapes['\t'] = `\"`, `\\`, `\n`, `\r`, `\t`
	escapes['\b'], escapes['\f'] = `\b`, `\f`
	return escapes
}()

// eventEncoding adds the member "body" to a JSON object. Escaping can make a body six times as large, and
// encoding/json tells the size only after it has allocated several times that.
type eventEncoding struct {
	// envelope is a JSON object with at least one member. body is valid UTF-8 unless isBase64 is set.
	envelope, body []byte
	isBase64       bool
}

func (e eventEncoding) trimEnvelope() []byte {
	return e.envelope[:bytes.LastIndexByte(e.envelope, '}')]
}

// countBytes returns the number of bytes that appendTo appends.
func (e eventEncoding) countBytes() int {
	if len(e.body) == 0 {
		return len(e.envelope)
	}
	byteCount := len(e.trimEnvelope()) + len(bodyPrefix) + len(bodySuffix)
	if e.isBase64 {
		return byteCount + base64.StdEncoding.EncodedLen(len(e.body))
	}
	for _, character := range e.body {
		byteCount += max(len(jsonEscapes[character]), 1)
	}
	return byteCount
}

func (e eventEncoding) appendTo(buffer []byte) []byte {
	if len(e.body) == 0 {
		return append(buffer, e.envelope...)
	}
	buffer = append(append(buffer, e.trimEnvelope()...), bodyPrefix...)
	if e.isBase64 {
		return append(base64.StdEncoding.AppendEncode(buffer, e.body), bodySuffix...)
	}
	for _, character := range e.body {
		if escape := jsonEscapes[character]; escape != "" {
			buffer = append(buffer, escape...)
		} else {
			buffer = append(buffer, character)
		}
	}
	return append(buffer, bodySuffix...)
}
