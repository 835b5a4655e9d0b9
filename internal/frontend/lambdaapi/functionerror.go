package lambdaapi

import (
	"encoding/json"
	"strings"

	"github.com/burst-runtime/burst/internal/wire"
)

// errorObject is the body of a function error that the platform has saved.
type errorObject struct {
	Type    string `json:"errorType"`
	Message string `json:"errorMessage"`
}

// translateFunctionError rewrites result's body where Lambda has another one for the same failure, or
// returns the exception that Lambda raises in its place. Saved results keep the native API's types.
func translateFunctionError(result *wire.Result) error {
	var object errorObject
	if json.Unmarshal(result.Body, &object) != nil {
		return nil //nolint:nilerr // a handler's own error need not be JSON
	}
	isInHooks := strings.HasPrefix(object.Message, "After-restore hooks ")
	exitPrefix, _, isOutOfMemory := strings.Cut(object.Message, "Runtime exited with error: out of memory")
	switch {
	case object.Type == "Sandbox.Timeout" && isInHooks:
		return newError(kindSnapStartTimeout, "%s", object.Message)
	case object.Type == "Runtime.AfterRestoreError", object.Type == "Runtime.ExitError" && isInHooks:
		return newError(kindSnapStart, "%s", object.Message)
	case object.Type == "Sandbox.Timeout":
		object.Type = "Sandbox.Timedout"
	case object.Type == "Runtime.ExitError" && isOutOfMemory:
		object = errorObject{"Runtime.OutOfMemory", exitPrefix + "Runtime exited with error: signal: killed"}
	default:
		return nil
	}
	result.Body, _ = json.Marshal(object) // a struct of strings always encodes
	return nil
}
