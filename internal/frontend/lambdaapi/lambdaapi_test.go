package lambdaapi_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	adminToken  = "admin/token+1"
	invokeToken = "invoke-token"
)

// fakeShard is a router and a ledger whose functions return their event at once.
// The function's name selects any other behaviour.
type fakeShard struct {
	invoker.ShardRouter
	mu       sync.Mutex
	accepted map[string]*wire.SubmitRequest
}

func (*fakeShard) ShardCount() int                { return 1 }
func (*fakeShard) ShardFor(string, string) uint32 { return 1 }

func (s *fakeShard) getAccepted(id string) *wire.SubmitRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accepted[id]
}

func (s *fakeShard) StartCall(_ uint32, _ transport.Class, call *wire.LedgerCall, replies chan<- *wire.InvocationState) (cancel func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	request, state := proto.CloneOf(call.Submit), &wire.InvocationState{}
	switch known := s.accepted[request.InvocationId]; {
	case request.Function == "leaderless":
		return nil
	case request.Function == "missing":
		state.Status = wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION
	case request.Function == "busy":
		state.Status, state.RetryAfterMs, state.RefusalReason = wire.InvocationStatus_INVOCATION_STATUS_REFUSED, 1200, "no free slot"
	case known != nil && !bytes.Equal(known.RequestHash, request.RequestHash):
		state.Status = wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH
	default:
		s.accepted[request.InvocationId] = request
		replies <- &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED}
		state.Status = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
		state.Result = &wire.Result{Body: request.Event, LogTail: []byte(strings.Repeat("x", 5000) + request.ClientContext)}
		if request.Function == "raising" {
			state.Result.FunctionError = "ValueError"
		}
	}
	replies <- state
	return func() {}
}

func startAPI(t *testing.T) (*lambda.Client, *fakeShard) {
	shard, mux := &fakeShard{accepted: map[string]*wire.SubmitRequest{}}, http.NewServeMux()
	lambdaapi.Mount(mux, lambdaapi.Config{
		Invoker: invoker.New(invoker.Config{Router: shard, Ledger: shard}),
		Tokens:  auth.Tokens{Admin: []string{adminToken}, Invoke: []string{"", invokeToken}},
		Catalog: fakeCatalog{},
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	options := lambda.Options{Region: "eu-west-1", BaseEndpoint: &server.URL, Retryer: aws.NopRetryer{}}
	return lambda.New(options, withToken(adminToken)), shard
}

func withToken(token string) func(*lambda.Options) {
	return func(options *lambda.Options) {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			// The SDK caches its signing key by access key ID, so each token needs its own.
			return aws.Credentials{AccessKeyID: "id-" + token, SecretAccessKey: token, SessionToken: "ignored  text"}, nil
		})
	}
}

// withChange alters each request after it has been signed.
func withChange(change func(*http.Request)) func(*lambda.Options) {
	return func(options *lambda.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			change(request)
			return http.DefaultClient.Do(request)
		})
	}
}

func encodeBase64(text string) *string { return new(base64.StdEncoding.EncodeToString([]byte(text))) }

func TestEveryFormOfFunctionNameIsSignedAndResolved(t *testing.T) {
	client, shard := startAPI(t)
	for _, name := range []string{
		"echo", "echo:$LATEST", "123456789012:function:echo", "arn:aws:lambda:eu-west-1:123456789012:function:echo:$LATEST",
	} {
		output, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: &name, Qualifier: new("$LATEST"), Payload: []byte(`"é"`)}, withToken(invokeToken))
		require.NoError(t, err, name)
		require.Equal(t, `"é"`, string(output.Payload))
		require.Equal(t, "$LATEST", *output.ExecutedVersion)
		require.Nil(t, output.FunctionError)
		require.Nil(t, output.LogResult)
	}
	for _, request := range shard.accepted {
		require.Equal(t, "echo", request.Function)
	}
}

func TestFunctionErrorWithLogTailAndClientContext(t *testing.T) {
	client, _ := startAPI(t)
	output, err := client.Invoke(t.Context(), &lambda.InvokeInput{
		FunctionName: new("raising"), LogType: types.LogTypeTail, ClientContext: encodeBase64("{\r\n \"custom\": {}\n}"),
	})
	require.NoError(t, err)
	require.Equal(t, "Unhandled", *output.FunctionError)
	require.Equal(t, "{}", string(output.Payload), "an empty payload is an empty object")
	const compactContext = `{"custom":{}}`
	require.Equal(t, encodeBase64(strings.Repeat("x", 4096-len(compactContext))+compactContext), output.LogResult)
}

func TestEventIsAcceptedAndDryRunIsNot(t *testing.T) {
	client, shard := startAPI(t)
	for invocationType, expected := range map[types.InvocationType]int32{types.InvocationTypeEvent: 202, types.InvocationTypeDryRun: 204} {
		output, err := client.Invoke(t.Context(), &lambda.InvokeInput{
			FunctionName: new("echo"), InvocationType: invocationType, DurableExecutionName: new(string(invocationType)),
		})
		require.NoError(t, err)
		require.Equal(t, expected, output.StatusCode)
		require.Empty(t, output.Payload)
	}
	require.NotNil(t, shard.getAccepted("Event"))
	require.Nil(t, shard.getAccepted("DryRun"))
}

func TestRepeatedSDKIDWithAnotherPayloadIsAnotherInvocation(t *testing.T) {
	client, shard := startAPI(t)
	for _, payload := range []string{"1", "2", "1", "2"} {
		output, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new("echo"), Payload: []byte(payload)},
			lambda.WithAPIOptions(smithyhttp.SetHeaderValue("Amz-Sdk-Invocation-Id", "repeated")))
		require.NoError(t, err)
		require.Equal(t, payload, string(output.Payload))
	}
	require.Len(t, shard.accepted, 2)
	require.Equal(t, "1", string(shard.getAccepted("repeated").Event))
}

func TestRetryWithEitherSDKHeaderJoinsTheFirstCall(t *testing.T) {
	for _, name := range []string{"Amz-Sdk-Invocation-Id", "Aws-Sdk-Invocation-Id"} {
		client, shard := startAPI(t)
		for range 2 {
			_, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new("echo")}, withChange(func(r *http.Request) {
				r.Header.Set("Authorization", "Bearer "+invokeToken)
				r.Header.Del("Amz-Sdk-Invocation-Id")
				r.Header.Set(name, "4858a3486bb69e1d9b0445101d3c2b8c")
			}))
			require.NoError(t, err)
		}
		require.Len(t, shard.accepted, 1, name)
	}
}

func TestRefusalCarriesBothDelayHeaders(t *testing.T) {
	client, _ := startAPI(t)
	_, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new("busy")})
	var refusal *types.TooManyRequestsException
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, "2", *refusal.RetryAfterSeconds)
	require.Equal(t, types.ThrottleReasonConcurrentInvocationLimitExceeded, refusal.Reason)
	require.Contains(t, refusal.ErrorMessage(), "no free slot")
	var response *awshttp.ResponseError
	require.ErrorAs(t, err, &response)
	require.Equal(t, "1200", response.Response.Header.Get("X-Amz-Retry-After"))
}

func TestErrorShapes(t *testing.T) {
	client, shard := startAPI(t)
	_, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new("echo"), DurableExecutionName: new("order-1")})
	require.NoError(t, err)
	changeHeader := func(name, value string) func(*lambda.Options) {
		return withChange(func(r *http.Request) { r.Header.Set(name, value) })
	}
	for name, test := range map[string]struct {
		input          lambda.InvokeInput
		option         func(*lambda.Options)
		expectedStatus int
		expectedName   string
	}{
		"unknown function":       {lambda.InvokeInput{FunctionName: new("missing")}, nil, 404, "ResourceNotFound"},
		"dry run of unknown":     {lambda.InvokeInput{FunctionName: new("missing"), InvocationType: "DryRun"}, nil, 404, "ResourceNotFound"},
		"two qualifiers":         {lambda.InvokeInput{FunctionName: new("echo:prod"), Qualifier: new("test")}, nil, 400, "InvalidParameterValue"},
		"malformed qualifier":    {lambda.InvokeInput{Qualifier: new("7.1")}, nil, 404, "ResourceNotFound"},
		"malformed name":         {lambda.InvokeInput{FunctionName: new("a b/c")}, nil, 400, "InvalidParameterValue"},
		"malformed type":         {lambda.InvokeInput{InvocationType: "Later"}, nil, 400, "InvalidParameterValue"},
		"malformed log type":     {lambda.InvokeInput{LogType: "All"}, nil, 400, "InvalidParameterValue"},
		"malformed ID":           {lambda.InvokeInput{DurableExecutionName: new("a b")}, nil, 400, "InvalidParameterValue"},
		"malformed payload":      {lambda.InvokeInput{Payload: []byte("{")}, nil, 400, "InvalidRequestContent"},
		"malformed context":      {lambda.InvokeInput{ClientContext: encodeBase64("[]")}, nil, 400, "InvalidRequestContent"},
		"reused name":            {lambda.InvokeInput{DurableExecutionName: new("order-1"), Payload: []byte("1")}, nil, 409, "DurableExecutionAlreadyStarted"},
		"no leader":              {lambda.InvokeInput{FunctionName: new("leaderless")}, nil, 500, "Service"},
		"wrong token":            {lambda.InvokeInput{}, withToken("other"), 403, "InvalidSignature"},
		"empty token":            {lambda.InvokeInput{}, withToken(""), 403, "InvalidSignature"},
		"logs need admin":        {lambda.InvokeInput{LogType: "Tail"}, withToken(invokeToken), 403, "AccessDenied"},
		"wrong bearer token":     {lambda.InvokeInput{}, changeHeader("Authorization", "Bearer other"), 403, "IncompleteSignature"},
		"logs need admin bearer": {lambda.InvokeInput{LogType: "Tail"}, changeHeader("Authorization", "Bearer "+invokeToken), 403, "AccessDenied"},
		"changed header":         {lambda.InvokeInput{InvocationType: "DryRun"}, changeHeader("X-Amz-Invocation-Type", "Event"), 403, "InvalidSignature"},
		"expired signature":      {lambda.InvokeInput{}, changeHeader("X-Amz-Date", time.Now().UTC().Add(-time.Hour).Format("20060102T150405Z")), 403, "InvalidSignature"},
		"changed payload": {
			lambda.InvokeInput{Payload: []byte("1")},
			withChange(func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader("2")) }), 403, "InvalidSignature",
		},
		"oversized payload": {lambda.InvokeInput{Payload: make([]byte, api.MaxEventBytes+1)}, nil, 413, "RequestTooLarge"},
	} {
		t.Run(name, func(t *testing.T) {
			if test.input.FunctionName == nil {
				test.input.FunctionName = new("echo")
			}
			if test.option == nil {
				test.option = withToken(adminToken)
			}
			_, err := client.Invoke(t.Context(), &test.input, test.option)
			var apiError smithy.APIError
			require.ErrorAs(t, err, &apiError)
			require.Equal(t, test.expectedName+"Exception", apiError.ErrorCode(), apiError.ErrorMessage())
			require.NotEmpty(t, apiError.ErrorMessage())
			var response *awshttp.ResponseError
			require.ErrorAs(t, err, &response)
			require.Equal(t, test.expectedStatus, response.HTTPStatusCode())
		})
	}
	require.Len(t, shard.accepted, 1)
}

func TestBearerTokenReplacesTheSignature(t *testing.T) {
	client, _ := startAPI(t)
	output, err := client.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new("echo"), Payload: []byte("1")},
		withChange(func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+invokeToken) }))
	require.NoError(t, err)
	require.Equal(t, "1", string(output.Payload))
}

func TestOtherOperationsAreUnknown(t *testing.T) {
	client, _ := startAPI(t)
	_, err := client.ListEventSourceMappings(t.Context(), nil)
	require.ErrorContains(t, err, "UnknownOperationException")
	_, err = client.ListLayers(t.Context(), nil) // Its path has another API version.
	require.ErrorContains(t, err, "UnknownOperationException")
}

// fakeCatalog has every function but "missing".
type fakeCatalog struct{ wire.CatalogClient }

func (fakeCatalog) ListVersions(_ context.Context, key *wire.VersionKey, _ ...grpc.CallOption) (*wire.VersionList, error) {
	if key.Function == "missing" {
		return nil, status.Error(codes.NotFound, "no such function")
	}
	return &wire.VersionList{}, nil
}
