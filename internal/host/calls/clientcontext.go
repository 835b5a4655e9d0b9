package calls

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"regexp"
	"strings"
)

// tracingMember matches the names under which tracing libraries put their IDs into a client context.
var tracingMember = regexp.MustCompile(`(?i)trace|baggage|datadog|instana|newrelic|^(w3c|b3)$|^x-b3-`)

// hashClientContext takes a JSON object or the empty string. It leaves out what tracing changes in a handler's retry.
func hashClientContext(clientContext string) (hash [sha256.Size]byte) {
	if clientContext == "" {
		return hash
	}
	decoder := json.NewDecoder(strings.NewReader(clientContext))
	decoder.UseNumber()
	var members map[string]any
	_ = decoder.Decode(&members) // the request's parser has validated it
	if removeTracingMembers(members); len(members) == 0 {
		return hash
	}
	encoded, _ := json.Marshal(members) // decoded values always encode
	return sha256.Sum256(encoded)
}

// removeTracingMembers also removes the objects that are then empty.
func removeTracingMembers(members map[string]any) {
	maps.DeleteFunc(members, func(name string, value any) bool {
		object, isObject := value.(map[string]any)
		removeTracingMembers(object)
		return tracingMember.MatchString(name) || isObject && len(object) == 0
	})
}
