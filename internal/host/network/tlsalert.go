package network

import "bytes"

// isTLSAlert reports whether chunk is one record with an alert, which is no request. Go sends close_notify after a timeout.
//
// TLS 1.3 hides the record's type, but an alert has 2 bytes, a type byte and a tag of 16 (RFC 8446, sections 5.2 and 6).
func isTLSAlert(chunk []byte) bool {
	const headerBytes = 5
	hasHeader := bytes.HasPrefix(chunk, []byte{0x15, 3, 3, 0}) || bytes.HasPrefix(chunk, []byte{0x17, 3, 3, 0, 19})
	return hasHeader && len(chunk) > headerBytes && len(chunk) == headerBytes+int(chunk[headerBytes-1])
}
