// Package runtimeapi serves the AWS Lambda Runtime API to one sandbox.
//
// A Session follows one process through these states:
//
//	initializing -> snapshot point -> restoring -> idle <-> running
//
// A process that never calls /restore/next goes from initializing straight to
// idle, and its first /invocation/next is its snapshot point.
//
// For a fresh process, pass every accepted connection to Serve and call
// WaitInitialized. For a restored copy, pass the replacement of the held
// connection to Resume. Every session must end with ReportExit or Fail, which
// release its connections and goroutines. All methods are safe for concurrent
// use, and everything that the process sends is treated as untrusted input.
package runtimeapi

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/internal/host/cpuwait"
)

const (
	// Address is where a sandbox finds the Runtime API. It is not 127.0.0.1,
	// so that an egress rule can name any port of the host's loopback.
	Address = "127.77.0.1:9001"

	// MaxResultBytes is Lambda's limit on a response or error body.
	MaxResultBytes = 6<<20 + 100

	// LogTailBytes is how much of the end of a process's output is kept.
	LogTailBytes = 4 << 10
)

// Error types that the platform, not the function, puts in Result.FunctionError.
const (
	ErrorTypeExit             = "Runtime.ExitError"
	ErrorTypeTimeout          = "Sandbox.Timeout"
	ErrorTypeResponseTooLarge = "Function.ResponseSizeTooLarge"
)

// Invocation is one event for the handler.
type Invocation struct {
	ID            string
	Event         []byte
	Timeout       time.Duration
	FunctionARN   string
	ClientContext string // decoded JSON
	TraceID       string // the caller's X-Amzn-Trace-Id

	// EscapesID percent-encodes the characters of ID that are invalid in a URL's path, for a client that rejects them.
	EscapesID bool

	// Calls, if set, serves the handler's requests to Lambda's Invoke API.
	Calls http.Handler
	// BeforeNetworkWrite, if set, is for network.Network.SetBeforeWrite.
	BeforeNetworkWrite func(destination string, byteCount int, sinceInput time.Duration) error

	// MayReturnEarly lets Invoke return a result while the process goes on working; see Result.BecameIdle.
	MayReturnEarly bool

	// IsDryRun makes our own bootstraps run a stand-in for the handler. Any other
	// client ignores it and runs the handler.
	IsDryRun bool

	// StallTime, if set, returns a cumulative count of the time that the
	// platform has kept the sandbox from running. Its growth during the
	// invocation is added to Timeout.
	StallTime func() time.Duration
	// CallLoss, if set, is like StallTime for the waits of calls, during which the sandbox can run. It may decrease.
	CallLoss func() time.Duration
	// Expiry, if set, makes the invocation time out as soon as it ends.
	Expiry context.Context
	// CPUWait, if set, is the unstarted meter with which a sandbox adds its wait for a CPU to StallTime.
	CPUWait *cpuwait.Meter

	// OnDelivered, if set, is called once the process has read the event, or cannot
	// any more. It must not block.
	OnDelivered func(time.Time)

	// OnOutput, if set, receives the process's output in order, from the end of the
	// previous invocation until Invoke returns. It must not block or keep its argument.
	OnOutput func([]byte)
}

// Result is the outcome of an invocation that the function is responsible for.
type Result struct {
	// Body is the response, or a Lambda error object if FunctionError is set.
	Body []byte
	// FunctionError is the error type, in printable ASCII; empty on success.
	FunctionError string
	// FailedBeforeHandler reports that FunctionError is from initialization, a hook or a pending callback, which ended the process before it called the handler.
	FailedBeforeHandler bool
	// DeliveredAt is when the event was sent to the waiting process.
	DeliveredAt time.Time
	// EnteredAt is when the handler was called, if the client reports that. Otherwise
	// it is when the process read the event.
	EnteredAt time.Time
	// LogTail is the end of the output since the previous invocation ended.
	LogTail []byte
	// Reusable reports that the process waits for another event.
	Reusable bool
	// BecameIdle is nil unless Invoke has returned early. It then tells whether the process has asked for another event
	// within its timeout, and until then the invocation goes on, with its output.
	BecameIdle <-chan bool
}

// Endpoint is a long-poll request in which a process can be checkpointed.
type Endpoint string

// The values are stored in snapshots.
const (
	InvocationNext Endpoint = "/invocation/next"
	RestoreNext    Endpoint = "/restore/next"
)

// Poll is a request that has been read completely and not yet answered.
type Poll struct {
	Endpoint Endpoint
	Conn     net.Conn
	// ClosesConnection reports that the request asked for the connection to be closed after the reply.
	ClosesConnection bool
	// IsFromGoClient reports that the request has the User-Agent of aws-lambda-go.
	IsFromGoClient bool
	// IsFromDotnetClient reports that it has that of Amazon.Lambda.RuntimeSupport.
	IsFromDotnetClient bool

	// heldReply answers the previous request on Conn, and precedes the poll's answer.
	heldReply []byte
}

// FormatFunctionARN returns the value of Invocation.FunctionARN for a function.
func FormatFunctionARN(function string) string {
	return "arn:aws:lambda:us-east-1:000000000000:function:" + function
}

// Environment returns the Lambda variables that do not depend on the runtime.
func Environment(function string, memoryMB int) []string {
	return []string{
		"AWS_LAMBDA_RUNTIME_API=" + Address,
		"AWS_LAMBDA_INITIALIZATION_TYPE=snap-start",
		"AWS_LAMBDA_FUNCTION_NAME=" + function,
		"AWS_LAMBDA_FUNCTION_VERSION=$LATEST",
		"AWS_LAMBDA_FUNCTION_MEMORY_SIZE=" + strconv.Itoa(memoryMB),
		"AWS_LAMBDA_LOG_GROUP_NAME=/aws/lambda/" + function,
		"AWS_LAMBDA_LOG_STREAM_NAME=burst",
		"AWS_XRAY_CONTEXT_MISSING=LOG_ERROR",
		"AWS_REGION=us-east-1",
		"AWS_DEFAULT_REGION=us-east-1",
	}
}
