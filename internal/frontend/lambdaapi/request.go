package lambdaapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"regexp"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// Values of X-Amz-Invocation-Type.
const (
	typeRequestResponse = "RequestResponse"
	typeEvent           = "Event"
	typeDryRun          = "DryRun"
)

const maxClientContextBytes = 3583

var (
	// functionPattern matches a name, a partial ARN or a full ARN, and captures name and qualifier.
	functionPattern      = regexp.MustCompile(`^(?:(?:arn:[a-z-]+:lambda:[a-z0-9-]+:)?[0-9]{12}:function:)?([^:]+)(?::([^:]+))?$`)
	executionNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)
)

// invokeRequest holds the parameters of one Invoke call.
type invokeRequest struct {
	function  string
	qualifier string
	id        string
	// isNamed is set if the caller chose id.
	isNamed        bool
	invocationType string
	includeLogTail bool
	clientContext  string
	payloadHash    [sha256.Size]byte
	callDepth      uint32
}

func (request *invokeRequest) buildSubmission(event *invoker.Event) invoker.Request {
	submission := invoker.Request{
		Function: request.function, Qualifier: request.qualifier, ID: request.id, Event: event, ClientContext: request.clientContext, IsAsync: request.invocationType == typeEvent,
		CallDepth: request.callDepth, IsQueued: request.invocationType == typeEvent,
	}
	if request.invocationType == typeRequestResponse {
		submission.Wait = api.MaxWait
	}
	return submission
}

// parseRequest reads everything but the body. Like Lambda, it ignores the log type and the client
// context unless the invocation is synchronous.
func parseRequest(r *http.Request) (request *invokeRequest, err error) {
	if err := problem.CheckQuery(r); err != nil {
		return nil, classifyManagementError(err)
	}
	request = &invokeRequest{invocationType: cmp.Or(r.Header.Get("X-Amz-Invocation-Type"), typeRequestResponse)}
	if request.function, request.qualifier, err = parseFunction(r.PathValue("name"), r.URL.Query().Get("Qualifier")); err != nil {
		return nil, err
	}
	if request.id, request.isNamed, err = parseInvocationID(r.Header); err != nil {
		return nil, err
	}
	switch request.invocationType {
	case typeEvent, typeDryRun:
		return request, nil
	case typeRequestResponse:
	default:
		return nil, newError(kindInvalidParameter, "InvocationType %.40q must be RequestResponse, Event or DryRun", request.invocationType)
	}
	logType := cmp.Or(r.Header.Get("X-Amz-Log-Type"), "None")
	if request.includeLogTail = logType == "Tail"; !request.includeLogTail && logType != "None" {
		return nil, newError(kindInvalidParameter, "LogType %.40q must be None or Tail", logType)
	}
	request.clientContext, err = decodeClientContext(r.Header.Get("X-Amz-Client-Context"))
	return request, err
}

// parseFunction takes the qualifier from reference or from the parameter, and drops $LATEST.
func parseFunction(reference, parameter string) (function, qualifier string, _ error) {
	match := functionPattern.FindStringSubmatch(reference)
	if match == nil {
		return "", "", newError(kindInvalidParameter, "FunctionName %.200q must be a name, a partial ARN or a function's ARN", reference)
	}
	if qualifier = cmp.Or(match[2], parameter); parameter != "" && parameter != qualifier {
		return "", "", newError(kindInvalidParameter, "The derived qualifier from the function name does not match the specified qualifier")
	}
	if err := api.ValidateFunctionName(match[1]); err != nil {
		return "", "", newError(kindInvalidParameter, "%v", err)
	}
	function, qualifier, err := api.SplitQualifier(match[1] + ":" + cmp.Or(qualifier, api.LatestQualifier))
	if err != nil {
		return "", "", newError(kindNotFound, "Function not found: %v", err)
	}
	return function, qualifier, nil
}

func parseInvocationID(header http.Header) (id string, isNamed bool, err error) {
	if name := header.Get(headerExecutionName); name != "" {
		if !executionNamePattern.MatchString(name) {
			return "", false, newError(kindInvalidParameter, "DurableExecutionName %.80q must be 1 to 64 letters, digits, hyphens or underscores", name)
		}
		return name, true, nil
	}
	id = getSDKInvocationID(header)
	if id == "" {
		return uuid.NewString(), false, nil
	}
	if err := api.ValidateInvocationID(id); err != nil {
		return "", false, newError(kindInvalidParameter, "amz-sdk-invocation-id or aws-sdk-invocation-id: %v", err)
	}
	return id, false, nil
}

func getSDKInvocationID(header http.Header) string {
	// The PHP and Android SDKs send the second name.
	return cmp.Or(header.Get("Amz-Sdk-Invocation-Id"), header.Get("Aws-Sdk-Invocation-Id"))
}

// decodeClientContext returns JSON on one line, because the Runtime API passes it in a header.
func decodeClientContext(encoded string) (string, error) {
	if encoded == "" {
		return "", nil
	}
	if len(encoded) > maxClientContextBytes {
		return "", newError(kindInvalidContent, "ClientContext has %d bytes, above the limit of %d", len(encoded), maxClientContextBytes)
	}
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	var compact bytes.Buffer
	if err != nil || !utf8.Valid(decoded) || json.Compact(&compact, decoded) != nil || compact.Bytes()[0] != '{' {
		return "", newError(kindInvalidContent, "Client context must be a valid Base64-encoded JSON object")
	}
	return compact.String(), nil
}

// validatePayload accepts JSON, or nothing.
func validatePayload(payload []byte) error {
	if len(payload) == 0 || json.Valid(payload) {
		return nil
	}
	const prefix = "Could not parse request body into json"
	for _, mark := range []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(payload, []byte(mark)) {
			return newError(kindInvalidContent, "%s: the payload starts with a byte order mark; save it as UTF-8 without one", prefix)
		}
	}
	return newError(kindInvalidContent, "%s: %v", prefix, json.Unmarshal(payload, new(json.RawMessage)))
}
