package invoker

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
)

// maxTraceHeaderBytes is twice the 512 characters of tracestate that W3C Trace Context asks to keep. It
// keeps the headers far below the size that Runtime API clients accept.
const maxTraceHeaderBytes = 1024

// traceContext holds a request's trace headers. Tracing never fails a request, so a value that is
// too long or contains a token is left out. So is one that is not ASCII, which ends AWS's Rust runtime.
type traceContext struct {
	amazonTraceID string
	w3c           w3cFields
}

type w3cFields struct {
	TraceParent string `json:"traceparent"`
	TraceState  string `json:"tracestate,omitempty"`
	Baggage     string `json:"baggage,omitempty"`
}

func readTraceContext(header http.Header, containsToken func(string) bool) traceContext {
	readValue := func(canonicalName string) string {
		value := strings.Join(header[canonicalName], ",")
		isNonASCII := func(character rune) bool { return character > '~' }
		if value == "" || len(value) > maxTraceHeaderBytes || strings.ContainsFunc(value, isNonASCII) || containsToken(value) {
			return ""
		}
		return value
	}
	return traceContext{readValue("X-Amzn-Trace-Id"), w3cFields{readValue("Traceparent"), readValue("Tracestate"), readValue("Baggage")}}
}

// extendClientContext adds the member "w3c", which is where Lambda's runtime clients read the W3C
// headers. clientContext is empty or a JSON object, and a "w3c" of its own takes precedence.
func (t traceContext) extendClientContext(clientContext string) string {
	if t.w3c.TraceParent == "" {
		return clientContext
	}
	var members map[string]json.RawMessage
	if json.Unmarshal([]byte(cmp.Or(clientContext, "{}")), &members) != nil || members == nil || members["w3c"] != nil {
		return clientContext
	}
	members["w3c"], _ = json.Marshal(t.w3c) // strings always encode
	extended, _ := json.Marshal(members)    // every member is valid JSON
	return string(extended)
}
