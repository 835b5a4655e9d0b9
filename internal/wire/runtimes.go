package wire

import "strings"

// runtimePrefix contains a character that no function's name has.
const runtimePrefix = "runtime/"

// FormatRuntimeKey returns the name under which a runtime is deployed, deleted and stored, as a Version without a snapshot.
func FormatRuntimeKey(name string) string { return runtimePrefix + name }

// ParseRuntimeKey returns the name of the runtime that key stands for, unless key is a function's name.
func ParseRuntimeKey(key string) (name string, isRuntime bool) {
	return strings.CutPrefix(key, runtimePrefix)
}
