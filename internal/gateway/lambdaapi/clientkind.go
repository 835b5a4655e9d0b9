package lambdaapi

import (
	"net/http"
	"strings"
)

// ClientKind says how a client's retry differs from its next identical call.
type ClientKind int

const (
	// ClientWithID sends one ID with all tries of a call. The other kinds send none.
	ClientWithID ClientKind = iota
	// ClientJavaScriptSDKV2 retries only if it has not read the whole answer, and otherwise returns it.
	ClientJavaScriptSDKV2
	// ClientGoSDKV1 reads in another goroutine, so it may also time out and retry after the whole answer has been read.
	ClientGoSDKV1
	// ClientOther may also leave a part of an answer unread on purpose, as botocore does with Payload.
	ClientOther
)

func classifyClient(r *http.Request) ClientKind {
	switch userAgent := r.UserAgent(); {
	case getSDKInvocationID(r.Header) != "":
		return ClientWithID
	case strings.Contains(userAgent, "aws-sdk-go/"):
		return ClientGoSDKV1
	case strings.Contains(userAgent, "aws-sdk-nodejs/"):
		return ClientJavaScriptSDKV2
	default:
		return ClientOther
	}
}
