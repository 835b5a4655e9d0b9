package lambdaapi

import (
	"net/http"
	"strings"
)

// isLegacySDK reports whether r is from an SDK that sends no invocation ID and returns only answers that it has read in full.
// Other clients may leave a part unread on purpose, as botocore does with Payload.
func isLegacySDK(r *http.Request) bool {
	return getSDKInvocationID(r.Header) == "" && (strings.Contains(r.UserAgent(), "aws-sdk-go/") || strings.Contains(r.UserAgent(), "aws-sdk-nodejs/"))
}
