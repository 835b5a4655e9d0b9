package runtimeapi

import (
	"fmt"
	"net/url"
	"path"
	"strings"
)

// Clients put the request ID unescaped into the URL of its result. A lenient parser rewrites some of those URLs, and a
// strict one rejects some.

// invalidPathCharacters are those that an invocation ID may have, and a path of RFC 3986 may not.
const invalidPathCharacters = "\"<>[\\]^`{|}"

// escapeRequestID percent-encodes invalidPathCharacters. No ID has a percent sign, so different IDs stay different.
func escapeRequestID(id string) string {
	var escaped []byte
	for _, character := range []byte(id) {
		if strings.IndexByte(invalidPathCharacters, character) >= 0 {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}

// restoreResultPath returns the path for the running invocation's result if receivedPath is a normalized form of it,
// and otherwise receivedPath. Parsers remove dot segments, and some take a backslash for a slash.
func (s *Session) restoreResultPath(receivedPath string) string {
	var id string
	s.mu.Lock()
	if s.run != nil {
		id = s.run.id
	}
	s.mu.Unlock()
	if action := path.Base(receivedPath); strings.ContainsAny(id, `./\`) && (action == "response" || action == "error") {
		resultPath := pathPrefix + "/invocation/" + id + "/" + action
		for _, parsedPath := range []string{resultPath, strings.ReplaceAll(resultPath, `\`, "/")} {
			if path.Clean(receivedPath) == path.Clean(new(url.URL).ResolveReference(&url.URL{Path: parsedPath}).Path) {
				return resultPath
			}
		}
	}
	return receivedPath
}
